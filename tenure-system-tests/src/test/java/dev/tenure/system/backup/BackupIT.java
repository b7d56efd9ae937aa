package dev.tenure.system.backup;

import static dev.tenure.system.Commands.REGISTRATION_JAR;
import static dev.tenure.system.Commands.runRegistration;
import static dev.tenure.system.Commands.runTenure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs backup, restore and the data commands on real processes under registration load. */
@Timeout(600)
class BackupIT {

  private static final int RATE = Integer.getInteger("backup.rate", 200);

  /** The highest limit keeps the test independent of the machine's speed. */
  private static final String MAX_PAUSE_OPTION =
      "--max-pause-ms=" + Integer.getInteger("backup.pause", 1_000);

  /** The number of committed requests in a progress line of the replay. */
  private static final Pattern COMMITTED_COLUMN = Pattern.compile("\\[[# ]+] +([0-9,]+) ");

  @TempDir Path directory;
  private final StringWriter output = new StringWriter();
  private int committedCountBeforeBackup;

  @Test
  void backupUnderLoadRestoresOntoFewerNodes() throws Exception {
    Path backup = directory.resolve("cluster.backup");
    runRegistration(
        output,
        "generate",
        "--students=" + Integer.getInteger("backup.students", 1_000),
        "--rate=" + RATE,
        "--seconds=8",
        "--warmup-seconds=0",
        directory);
    try (LocalCluster original =
        LocalCluster.start(
            directory.resolve("original"),
            LaunchSettings.of(3, REGISTRATION_JAR).withNodeOption("--shards", "6"))) {
      backUpUnderLoad(original.getDescriptorFile(), backup);
      assertThat(runTenure(1, "backup", "--cluster", original.getDescriptorFile(), backup))
          .contains("already exists");
    }
    assertThat(runTenure(0, "restore", "--verify-only", backup))
        .contains("--shards 6 --placement ownership");

    LaunchSettings settings =
        LaunchSettings.of(2, REGISTRATION_JAR).withNodeOption("--shards", "6");
    try (LocalCluster restored = LocalCluster.start(directory.resolve("restored"), settings)) {
      System.out.print(runTenure(0, "restore", "--cluster", restored.getDescriptorFile(), backup));
      runRegistration(
          output,
          "export",
          "--by-events",
          "--cluster",
          restored.getDescriptorFile(),
          directory.resolve("export"));
      checkDataCommands(restored.getDescriptorFile(), backup);
    }

    runRegistration(output, "check", directory.resolve("catalog"), directory.resolve("export"));
    checkAcknowledgedEvents();
  }

  private void backUpUnderLoad(Path descriptor, Path backup) throws Exception {
    runRegistration(output, "import", "--cluster", descriptor, directory.resolve("catalog"));
    CompletableFuture<Void> replay =
        CompletableFuture.runAsync(() ->
            runRegistration(
                output,
                "replay",
                "--cluster",
                descriptor,
                directory.resolve("trace.csv"),
                "--history",
                directory.resolve("history.jsonl")));
    while (countCommittedRequests() < 2 * RATE && !replay.isDone()) {
      Thread.sleep(20);
    }
    committedCountBeforeBackup = countCommittedRequests();
    System.out.print(runTenure(0, "backup", "--cluster", descriptor, MAX_PAUSE_OPTION, backup));
    Path export = directory.resolve("export-under-load");
    runRegistration(output, "export", "--cluster", descriptor, MAX_PAUSE_OPTION, export);
    runRegistration(output, "check", directory.resolve("catalog"), export);
    replay.join();
  }

  /** Compares the commands that read a cut or a listing with the export by events. */
  private void checkDataCommands(Path descriptor, Path backup) throws Exception {
    runRegistration(
        output, "export", "--cluster", descriptor, MAX_PAUSE_OPTION, directory.resolve("cut"));
    assertThat(directory.resolve("cut").toFile().list())
        .containsOnly(directory.resolve("export").toFile().list());
    for (String name : directory.resolve("export").toFile().list()) {
      assertThat(directory.resolve("cut").resolve(name))
          .hasSameBinaryContentAs(directory.resolve("export").resolve(name));
    }
    List<String> sectionIds =
        Files.readAllLines(directory.resolve("export/sections.csv")).stream()
            .skip(1)
            .map(row -> row.split(",", -1)[0])
            .toList();
    assertThat(runTenure(0, "list", "--cluster", descriptor, "Section").lines())
        .containsExactlyInAnyOrderElementsOf(sectionIds);
    assertThat(listOverHttp(descriptor, "Section")).containsExactlyInAnyOrderElementsOf(sectionIds);

    runTenure(
        0, "export", "--backup", backup, "--class", "Course, Section", directory.resolve("json"));
    String name = "Section/" + sectionIds.getFirst();
    assertThat(runTenure(0, "inspect", "--cluster", descriptor, name, "--json").strip())
        .isEqualTo(Files.readAllLines(directory.resolve("json/Section.jsonl")).getFirst());
    assertThat(runTenure(0, "inspect", "--cluster", descriptor, name))
        .startsWith(name + " on shard ")
        .contains("[\"Course/");
    assertThat(runTenure(0, "migrate", "--cluster", descriptor, "Section.getSeats"))
        .contains("Called Section.getSeats on " + sectionIds.size() + " contexts.");
  }

  private static List<String> listOverHttp(Path descriptor, String className) throws Exception {
    String address =
        JsonMapper.shared().readTree(descriptor).at("/nodes/0/http_address").asString();
    String token = Files.readString(descriptor.resolveSibling("credentials/client.token")).strip();
    List<String> ids = new ArrayList<>();
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (String query = "?limit=7"; query != null; ) {
        HttpRequest request =
            HttpRequest.newBuilder(
                    URI.create("http://" + address + "/v1/contexts/" + className + query))
                .header("Authorization", "Bearer " + token)
                .build();
        JsonNode page =
            JsonMapper.shared()
                .readTree(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
        page.get("ids").forEach(id -> ids.add(id.asString()));
        query =
            page.get("next_cursor").isNull()
                ? null
                : "?limit=7&cursor=" + page.get("next_cursor").asString();
      }
    }
    return ids;
  }

  private int countCommittedRequests() {
    return COMMITTED_COLUMN
        .matcher(output.toString())
        .results()
        .mapToInt(match -> Integer.parseInt(match.group(1).replace(",", "")))
        .sum();
  }

  /** A student's version counts the student's committed events. */
  private void checkAcknowledgedEvents() throws IOException {
    Map<String, Integer> versions = new HashMap<>();
    Files.readAllLines(directory.resolve("export/students.csv")).stream()
        .skip(1)
        .map(row -> row.split(",", -1))
        .forEach(columns -> versions.put(columns[0], Integer.valueOf(columns[1])));
    List<JsonNode> acknowledged =
        Files.readAllLines(directory.resolve("history.jsonl")).stream()
            .map(JsonMapper.shared()::readTree)
            .filter(event -> event.path("result").has("version") && !event.has("resolved"))
            .sorted(Comparator.comparingLong(event -> event.get("completed_us").asLong()))
            .limit(committedCountBeforeBackup)
            .toList();
    assertThat(acknowledged)
        .isNotEmpty()
        .allSatisfy(event ->
            assertThat(versions.get(event.get("args").get(0).asString()))
                .isGreaterThanOrEqualTo(event.get("result").get("version").asInt()));
  }
}
