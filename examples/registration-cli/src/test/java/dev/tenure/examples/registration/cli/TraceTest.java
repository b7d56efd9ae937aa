package dev.tenure.examples.registration.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceTest {
  @TempDir Path directory;

  @Test
  void readsAGzippedTrace() throws IOException {
    Path file = directory.resolve("trace.csv.gz");
    CsvTable.writeRows(
        file,
        Trace.COLUMNS,
        IntStream.range(0, 3000).mapToObj(row -> List.of(row - 10, "swap", "s" + row, "x", "y")));
    Trace trace = Trace.readTrace(file);
    assertThat(trace.getRequestCount()).isEqualTo(3000);
    assertThat(trace.getScheduledUs(0)).isEqualTo(-10);
    assertThat(trace.getOperation(2999)).isEqualTo(Operation.SWAP);
    assertThat(trace.getArgument(2999, 0)).isEqualTo("s2999");
    assertThat(trace.getArgument(2999, 2)).isEqualTo("y");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          9,set_capacity,x,-1, | arg2 must be from 0
          9,register,s,x,      | operation must be one of
          9,drop,74311.0,x,    | arg1 '74311.0' looks like a formatted number
          9,swap,s,x,          | arg3 is empty
          9,drop,s,x,y         | arg3 must be empty for drop
          4,drop,s,x,          | time_us 4 is before
          """)
  void reportsAMalformedRow(String row, String expectedError) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("trace.csv"),
            "time_us,operation,arg1,arg2,arg3\n5,enroll,s,x,\n" + row);
    assertThatThrownBy(() -> Trace.readTrace(file))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("trace.csv:3: " + expectedError);
  }
}
