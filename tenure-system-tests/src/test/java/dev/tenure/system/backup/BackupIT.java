package dev.tenure.system.backup;

import static dev.tenure.system.Commands.REGISTRATION_JAR;
import static dev.tenure.system.Commands.runRegistration;
import static dev.tenure.system.Commands.runTenure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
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

/** Runs {@code bin/tenure backup} and {@code restore} on real processes under registration load. */
@Timeout(600)
class BackupIT {

  private static final int RATE = Integer.getInteger("backup.rate", 200);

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
          output, "export", "--cluster", restored.getDescriptorFile(), directory.resolve("export"));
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
    // The highest limit keeps the test independent of the machine's speed.
    System.out.print(
        runTenure(
            0,
            "backup",
            "--cluster",
            descriptor,
            "--max-pause-ms",
            Integer.getInteger("backup.pause", 1_000),
            backup));
    replay.join();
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
