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
  static final Subprocess BENCHMARK =
      Subprocess.of(SystemOptions.getOwnHome().resolve("scripts/benchmark"));

  @Test
  void recordsAndPlotsARunOnRealProcesses(@TempDir Path directory) throws Exception {
    Path results = directory.resolve("results.jsonl");
    Path plot = directory.resolve("plot.svg");
    Path data = directory.resolve("data");

    String output =
        BENCHMARK
            .withArguments("hostile", "binding-limits", "--nodes=3", "--scale=0.001", "--rate=100")
            .withArguments("--seconds=1", "--warmup-seconds=0", "--label=<a&b>", "--attribute")
            .withArguments("--results", results, "--data", data)
            .run();
    BENCHMARK.withArguments("plot", "time", results, plot).run();

    JsonNode result = JsonMapper.shared().readTree(Files.readString(results));
    assertThat(result.requiredAt("/check/passed").asBoolean()).isTrue();
    assertThat(result.requiredAt("/summary/request_count").asInt()).isBetween(50, 150);
    assertThat(result.requiredAt("/check/report").asString()).startsWith("PASS violations=0");
    assertThat(output)
        .containsPattern(
            "p99 by second, in ms: [0-9.]+\\n.* worst=[0-9.]+ms@0s .* refused=0\\+0 .* sync=[0-9.]+ms .* check=passed$");
    assertThat(output).containsPattern("node CPU by thread, us/request: [1-9].* tenure-loop [1-9]");
    assertThat(output).containsPattern("fetches per 100 requests: [0-9.]+;");
    assertThat(data).isEmptyDirectory();
    Document svg = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(plot.toFile());
    assertThat(svg.getDocumentElement().getTextContent()).contains("binding-limits", "<a&b>");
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
