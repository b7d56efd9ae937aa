package dev.tenure.benchmarks;

import static dev.tenure.benchmarks.BenchmarkCommandIT.BENCHMARK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.benchmarks.harness.SystemOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class OverloadCommandIT {
  @Test
  void surgeMultipliesTheRateForItsDuration(@TempDir Path directory) throws Exception {
    Path workload = directory.resolve("workload");
    Path results = directory.resolve("results.jsonl");
    Subprocess.of(SystemOptions.getOwnHome().resolve("bin/registration"), "generate", workload)
        .withArguments("--students=400", "--rate=50", "--seconds=10", "--warmup-seconds=0")
        .run();
    Subprocess overload =
        BENCHMARK
            .withArguments("overload", workload, "--nodes=1", "--surge-at=1", "--surge-seconds=1")
            .withArguments("--recovery-seconds=1", "-R=--retries=3", "--results", results)
            .withArguments("--data", directory.resolve("data"));
    List<String> output = new ArrayList<>();

    assertThat(overload.withArguments("--factor=9").runForStatus(output::add)).isEqualTo(2);
    assertThat(output.getLast()).endsWith("must last longer than 11 s for this surge");
    overload.withArguments("--factor=6").run();

    JsonNode seconds =
        JsonMapper.shared().readTree(Files.readString(results)).requiredAt("/summary/seconds");
    assertThat(
            seconds
                .valueStream()
                .map(
                    second -> second.get("outcomes").valueStream().mapToInt(JsonNode::asInt).sum()))
        .satisfiesExactly(
            count -> assertThat(count).isBetween(25, 75),
            count -> assertThat(count).isBetween(240, 360),
            count -> assertThat(count).isBetween(25, 75));
  }
}
