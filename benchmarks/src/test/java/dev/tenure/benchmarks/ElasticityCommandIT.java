package dev.tenure.benchmarks;

import static dev.tenure.benchmarks.BenchmarkCommandIT.BENCHMARK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.benchmarks.harness.SystemOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ElasticityCommandIT {
  @Test
  void rejectsAnElasticityRunThatOutlastsItsTrace(@TempDir Path directory) throws Exception {
    Path workload = directory.resolve("workload");
    Subprocess.of(SystemOptions.getOwnHome().resolve("bin/registration"), "generate", workload)
        .withArguments("--students=400", "--rate=50", "--seconds=6", "--warmup-seconds=0")
        .run();
    List<String> output = new ArrayList<>();

    int exitStatus =
        BENCHMARK
            .withArguments("elasticity", workload, "--nodes=3", "--add=1", "--drain=1")
            .withArguments("--data", directory.resolve("data"))
            .runForStatus(output::add);

    assertThat(output).filteredOn(line -> line.startsWith("Restarted ")).hasSize(4);
    assertThat(output).anyMatch(line -> line.startsWith("Drained "));
    assertThat(output.getLast()).startsWith("error: the trace ended before the end of");
    assertThat(exitStatus).isEqualTo(2);
  }
}
