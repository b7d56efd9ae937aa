package dev.tenure.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.benchmarks.harness.SystemOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Document;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class BenchmarkCommandIT {
  private static final Subprocess BENCHMARK =
      Subprocess.of(SystemOptions.getOwnHome().resolve("scripts/benchmark"));

  @Test
  void recordsAndPlotsARunOnRealProcesses(@TempDir Path directory) throws Exception {
    Path results = directory.resolve("results.jsonl");
    Path plot = directory.resolve("plot.svg");
    Path data = directory.resolve("data");

    BENCHMARK
        .withArguments("hostile", "binding-limits", "--nodes=3", "--scale=0.001", "--rate=100")
        .withArguments("--seconds=1", "--warmup-seconds=0", "--label=<a&b>")
        .withArguments("--results", results, "--data", data)
        .run();
    BENCHMARK.withArguments("plot", "time", results, plot).run();

    JsonNode result = JsonMapper.shared().readTree(Files.readString(results));
    assertThat(result.requiredAt("/check/passed").asBoolean()).isTrue();
    assertThat(result.requiredAt("/summary/request_count").asInt()).isBetween(50, 150);
    assertThat(data).isEmptyDirectory();
    Document svg = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(plot.toFile());
    assertThat(svg.getDocumentElement().getTextContent()).contains("binding-limits", "<a&b>");
  }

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

  @Test
  void checksAndTimesEveryFeature(@TempDir Path directory) throws Exception {
    String output =
        BENCHMARK
            .withArguments("features", "--duration-ms=0", "--scale=0.01", "--data", directory)
            .run();

    assertThat(output)
        .containsPattern("delete those contexts \\| 1( \\| [0-9.]+){2} \\| 10( \\| [0-9.]+){2}");
  }

  @Test
  void namesAnInvalidOption() throws Exception {
    List<String> output = new ArrayList<>();

    int exitStatus = BENCHMARK.withArguments("scenario", "--rate=0").runForStatus(output::add);

    assertThat(exitStatus).isEqualTo(2);
    assertThat(output.getLast()).startsWith("error: --rate (0)");
  }
}
