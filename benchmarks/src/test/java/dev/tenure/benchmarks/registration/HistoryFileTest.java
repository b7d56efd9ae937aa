package dev.tenure.benchmarks.registration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.benchmarks.harness.Measurement;
import dev.tenure.benchmarks.harness.Result;
import dev.tenure.benchmarks.harness.ServerUsage;
import dev.tenure.benchmarks.harness.Verdict;
import dev.tenure.load.Summary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  @TempDir Path directory;

  @Test
  void unknownOutcomeIsSlowEvenIfItCommitted() throws IOException {
    Summary summary =
        summarizeRows(
            createRow(0, "\"outcome\":\"committed\""),
            createRow(1_000_000, "\"outcome\":\"unknown\",\"resolved\":\"committed\""));

    assertThat(summary.seconds().getFirst().latency().p99Ms()).isEqualTo(1);
    assertThat(summary.worstSecondP99Ms()).isGreaterThanOrEqualTo(10_000);
    assertThat(summary.worstSecond()).isEqualTo(1);
  }

  @Test
  void refusalInTheWarmUpIsNotSustained() throws IOException {
    String measuredRow = createRow(0, "\"outcome\":\"rejected\",\"reason\":\"SECTION_FULL\"");
    String refusedRow = createRow(-1, "\"outcome\":\"refused\",\"reason\":\"overloaded\"");

    assertThat(isSustained(summarizeRows(measuredRow))).isTrue();
    assertThat(isSustained(summarizeRows(refusedRow, measuredRow))).isFalse();
  }

  private static boolean isSustained(Summary summary) {
    Measurement measurement =
        new Measurement("run", summary, new ServerUsage(0, null, 0), Map.of());
    return new Result(measurement, new Verdict(true, "")).isSustained();
  }

  private static String createRow(long scheduledUs, String outcomeFields) {
    return "{\"operation\":\"drop\",\"scheduled_us\":%d,\"sent_us\":%d,\"completed_us\":%d,%s}"
        .formatted(scheduledUs, scheduledUs, scheduledUs + 1_000, outcomeFields);
  }

  private Summary summarizeRows(String... rows) throws IOException {
    Path file = Files.writeString(directory.resolve("history.jsonl"), String.join("\n", rows));
    return Summary.of(new HistoryFile(file));
  }
}
