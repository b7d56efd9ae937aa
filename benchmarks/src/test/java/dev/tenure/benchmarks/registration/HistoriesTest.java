package dev.tenure.benchmarks.registration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoriesTest {
  @Test
  void laterHistoryBeginsAfterTheSlowestEarlierRequest(@TempDir Path directory) throws IOException {
    Path first =
        Files.write(
            directory.resolve("first"), List.of(formatRow(0, -9, -8, 90), formatRow(1, 0, 1, 2)));
    Path second = Files.write(directory.resolve("second"), List.of(formatRow(0, -5, -4, 5)));
    Path combined = directory.resolve("combined");

    Histories.concatenateFiles(List.of(first, second), combined);

    assertThat(Files.readAllLines(combined))
        .containsExactly(
            formatRow(0, 1, 2, 100), formatRow(1, 10, 11, 12), formatRow(2, 101, 102, 111));
  }

  private static String formatRow(int index, int scheduledUs, int sentUs, int completedUs) {
    return "{\"index\":%s,\"scheduled_us\":%s,\"sent_us\":%s,\"completed_us\":%s}"
        .formatted(index, scheduledUs, sentUs, completedUs);
  }
}
