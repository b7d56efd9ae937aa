package dev.tenure.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.benchmarks.harness.SystemOptions;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HotLeaderFaultIT {
  /** The run fails unless its filter has dropped packets. */
  @Test
  void cutsTheHotLeaderOffAndReportsTheRecovery(@TempDir Path directory) throws IOException {
    assumeTrue(
        Subprocess.of("sh", "-c", "unshare --net nft list ruleset").runForStatus(_ -> {}) == 0,
        "a network fault needs root and nft");
    Path workload = directory.resolve("workload");
    Subprocess.of(
            "python3", "-B", SystemOptions.resolveTool("generate_workload.py"), "opening", workload)
        .withArguments("--scale=0.001", "--rate=100", "--seconds=20", "--warmup-seconds=0")
        .run();

    String output =
        Subprocess.of(SystemOptions.getOwnHome().resolve("scripts/benchmark"))
            .withArguments("replay", workload, "--nodes=3", "--fault=cut", "--fault-at=6")
            .withArguments(
                "--results",
                directory.resolve("results.jsonl"),
                "--data",
                directory.resolve("data"))
            .run();

    assertThat(output)
        .containsPattern("cut at [0-9.]+ s: slowest_in_first_3s=[0-9]+ms later_p99=[0-9.]+ms");
    assertThat(output).endsWith("check=passed");
  }
}
