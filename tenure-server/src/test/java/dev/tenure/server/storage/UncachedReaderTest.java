package dev.tenure.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UncachedReaderTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0, 4096, 4096", "4095, 2, 2", "7, 299000, 299000", "299990, 50, 11", "300001, 9, 0"})
  void readsAnyRangeUpToTheEndOfTheFile(int offset, int length, int expectedCount)
      throws IOException {
    byte[] contents = new byte[300_001];
    new Random(1).nextBytes(contents);
    Path file = Files.write(directory.resolve("file"), contents);
    byte[] data = new byte[length];

    assertThat(new UncachedReader().readRange(file, offset, data, length)).isEqualTo(expectedCount);
    assertThat(Arrays.copyOf(data, expectedCount))
        .isEqualTo(Arrays.copyOfRange(contents, offset, offset + expectedCount));
  }
}
