package dev.tenure.benchmarks;

import static dev.tenure.benchmarks.BenchmarkCommandIT.BENCHMARK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.benchmarks.harness.SystemOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadShapesIT {
  @Test
  void saturatesWithReadsBesideReports(@TempDir Path directory) throws IOException {
    Path workload = directory.resolve("workload");
    Subprocess.of(
            "python3", "-B", SystemOptions.resolveTool("generate_workload.py"), "opening", workload)
        .withArguments(
            "--scale=0.001", "--rate=100", "--seconds=4", "--warmup-seconds=0", "--read-share=0.8")
        .run();

    String output =
        BENCHMARK
            .withArguments("replay", workload, "--nodes=3", "--saturate=4", "--report-every=2")
            .withArguments(
                "--results",
                directory.resolve("results.jsonl"),
                "--data",
                directory.resolve("data"))
            .run();

    assertThat(output).containsPattern("saturation: answered=[1-9][0-9]*/s");
    assertThat(output).containsPattern("cores: idle=[0-9.]+ steal=[0-9.]+ .* busiest_loop=[0-9.]+");
    assertThat(output).containsPattern("report at 2 s, after [0-9.]+ s: 400 students");
    assertThat(output).endsWith("check=passed");
  }

  @Test
  void checksTheMarketplace(@TempDir Path directory) throws IOException {
    List<String> output = new ArrayList<>();

    // The exit status also depends on the latency, which is not under test.
    int _ =
        Subprocess.of("env", "TMPDIR=" + directory)
            .withArguments(BENCHMARK.command().toArray())
            .withArguments("marketplace", "steady", "--nodes", 3, "--rate", 100, "--seconds", 1)
            .withArguments("--scale", "0.01", "--timeout", 600)
            .runForStatus(output::add);

    assertThat(output).last().asString().startsWith("steady nodes=3 ").endsWith(" check=pass");
  }
}
