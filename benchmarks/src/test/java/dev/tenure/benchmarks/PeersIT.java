package dev.tenure.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.benchmarks.harness.SystemOptions;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeersIT {
  @Test
  void tarantoolPassesTheCheckerWithReadsRejectionsAndMembershipChanges(@TempDir Path directory)
      throws IOException {
    assumeTrue(
        Subprocess.of("sh", "-c", "command -v tarantool").runForStatus(_ -> {}) == 0,
        "tarantool is not installed");

    String output =
        Subprocess.of(SystemOptions.getOwnHome().resolve("scripts/benchmark"))
            .withArguments(
                "hostile", "binding-limits", "mostly-reads", "reads-and-ownership", "--tarantool")
            .withArguments("--scale=0.002", "--rate=500", "--seconds=1", "--warmup-seconds=1")
            .withArguments(
                "--results",
                directory.resolve("results.jsonl"),
                "--data",
                directory.resolve("data"))
            .run();

    assertThat(output)
        .contains("PASS violations=0", "SECTION_FULL", "get_roster", "join_department");
    assertThat(output)
        .containsPattern("reads-and-ownership, Tarantool: .* refused=0\\+0 .* check=passed$");
    assertThat(directory.resolve("data")).isEmptyDirectory();
  }
}
