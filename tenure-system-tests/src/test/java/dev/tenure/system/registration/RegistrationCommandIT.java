package dev.tenure.system.registration;

import static dev.tenure.system.Commands.REGISTRATION_JAR;
import static dev.tenure.system.Commands.runRegistration;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(300)
class RegistrationCommandIT {

  @TempDir Path directory;

  private final StringWriter output = new StringWriter();
  private LocalCluster cluster;

  @BeforeEach
  void importCatalog() throws IOException {
    cluster =
        LocalCluster.start(directory.resolve("cluster"), LaunchSettings.of(3, REGISTRATION_JAR));
    runRegistration(
        output,
        "generate",
        "--students=500",
        "--rate=200",
        "--seconds=4",
        "--warmup-seconds=0",
        directory);
    runOnCluster("import", directory.resolve("catalog"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void historyHasTheResultOfEachKindOfOperation() throws IOException {
    // No row depends on another, since the replay does not order them.
    Files.writeString(
        directory.resolve("trace.csv"),
        """
        time_us,operation,arg1,arg2,arg3
        0,enroll,s0,x0,
        0,drop,missing,x0,
        0,join_department,s2,d0,
        0,set_capacity,x1,7,
        0,get_roster,x2,,
        0,get_seats,x2,,
        0,get_schedule,s1,,
        0,audit_department,d1,,
        """);
    replayTrace();

    List<String> history = Files.readAllLines(directory.resolve("history.jsonl"));
    assertThat(history.stream().map(line -> line.replace('"', '\'')))
        .satisfiesExactly(
            line ->
                assertThat(line)
                    .startsWith(
                        "{'index':0,'operation':'enroll','args':['s0','x0'],'scheduled_us':0,")
                    .endsWith("'outcome':'committed','result':{'version':1}}"),
            line -> assertThat(line).endsWith("'outcome':'rejected','reason':'NOT_FOUND'}"),
            line -> assertThat(line).endsWith("'reason':'ALREADY_A_MEMBER'}"),
            line -> assertThat(line).contains("'args':['x1',7]").endsWith("'result':{}}"),
            line -> assertThat(line).endsWith("'result':{'students':[]}}"),
            line -> assertThat(line).contains("'result':{'enrolled':0,'capacity':"),
            line ->
                assertThat(line)
                    .endsWith("{'version':0,'sections':[],'departments':['d1','d2','d3']}}"),
            line ->
                assertThat(line).endsWith("{'quota_used':0,'course_total':0,'section_total':0}}"));
  }

  @Test
  void replayResolvesUnknownOutcomesAfterEveryNodeWasKilled() throws Exception {
    CompletableFuture<Void> replay = CompletableFuture.runAsync(this::replayTrace);
    awaitOutput("     1 [", replay);
    cluster.killAllNodes();
    awaitOutput("Resolving", replay);
    cluster.startStoppedNodes();
    replay.join();

    List<JsonNode> history =
        Files.readAllLines(directory.resolve("history.jsonl")).stream()
            .map(JsonMapper.shared()::readTree)
            .toList();
    List<String> outcomes =
        history.stream()
            .map(line -> line.get(line.has("resolved") ? "resolved" : "outcome").asString())
            .toList();
    assertThat(outcomes).isNotEmpty().doesNotContain("unknown");

    runRegistration(
        output,
        "export",
        "--by-events",
        "--cluster",
        cluster.getDescriptorFile(),
        directory.resolve("export"));
    runRegistration(output, "check", directory.resolve("catalog"), directory.resolve("export"));
    int versionTotal =
        Files.readAllLines(directory.resolve("export/students.csv")).stream()
            .skip(1)
            .mapToInt(row -> Integer.parseInt(row.split(",", -1)[1]))
            .sum();
    assertThat(outcomes).filteredOn("committed"::equals).hasSize(versionTotal);
  }

  /** Waits until the output contains {@code text}, or {@code command} has ended. */
  private void awaitOutput(String text, CompletableFuture<Void> command)
      throws InterruptedException {
    while (!output.toString().contains(text) && !command.isDone()) {
      Thread.sleep(20);
    }
  }

  private void replayTrace() {
    runRegistration(
        output,
        "replay",
        "--cluster",
        cluster.getDescriptorFile(),
        directory.resolve("trace.csv"),
        "--history",
        directory.resolve("history.jsonl"));
  }

  private void runOnCluster(String subcommand, Path path) {
    runRegistration(output, subcommand, "--cluster", cluster.getDescriptorFile(), path);
  }
}
