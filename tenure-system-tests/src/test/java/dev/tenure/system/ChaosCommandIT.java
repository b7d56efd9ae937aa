package dev.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Short runs of {@code bin/tenure chaos}, as a user starts them. */
final class ChaosCommandIT {
  private static final String COMMON_ARGUMENTS =
      "--rate 100 --fault-ms 1000 --interval-ms 300 --jvm-option=-XX:TieredStopAtLevel=1";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void registrationSurvivesRandomFaults() throws IOException {
    String output =
        runChaos(
            "--workload registration --nodes 3 --seconds 10 --faults power-loss,kill@Quota/d0,pause@University/gullwing,partition@metadata");

    assertThat(output).containsPattern("No violation: .* none of [1-9][0-9,]* committed writes");
    assertThat(directory.resolve("run/history.jsonl.gz")).isNotEmptyFile();
    assertThat(directory.resolve("run/export/students.csv")).isNotEmptyFile();
    assertThat(Files.readAllLines(directory.resolve("run/faults.txt"))).hasSizeGreaterThan(1);
    assertThat(Files.readAllLines(directory.resolve("run/resources.csv"))).hasSizeGreaterThan(1);
  }

  @Test
  void replicasOfALostNodeAreRebuiltUnderLoad() throws IOException {
    String output =
        runChaos("--nodes 4 --scripted --faults node-loss --node-option failure-timeout-seconds=3");

    assertThat(output)
        .containsPattern("[1-9] replicas were rebuilt on other nodes")
        .contains("No violation");
  }

  private String runChaos(String arguments) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("chaos", "--output=" + directory.resolve("run")));
    command.addAll(List.of((COMMON_ARGUMENTS + " " + arguments).split(" ", -1)));
    return Commands.runTenure(0, command.toArray());
  }
}
