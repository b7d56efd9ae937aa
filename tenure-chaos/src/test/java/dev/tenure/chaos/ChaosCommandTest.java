package dev.tenure.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ChaosCommandTest {
  @ParameterizedTest
  @CsvSource({
    "--faults=flood, unknown fault 'flood'",
    "--faults=pause@quota, expected Class/id or metadata",
    "--faults=shard-majority@metadata, is not a target of shard-majority",
    "--nodes=2, --nodes must be at least 3",
    "--input=opening, --input requires --workload registration",
    "--seed=1, name a new directory",
  })
  void invalidInputIsReportedBeforeAnythingStarts(
      String argument, String message, @TempDir Path directory) {
    StringWriter errors = new StringWriter();

    int exitStatus =
        ChaosCommand.createCommandLine()
            .setErr(new PrintWriter(errors, true))
            .execute("--output=" + directory, argument);

    assertThat(exitStatus).isNotZero();
    assertThat(errors.toString()).contains(message);
    assertThat(directory).isEmptyDirectory();
  }
}
