package dev.tenure.examples.registration.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BatchTest {
  @Test
  void batchesRespectTheWeightLimitAndAlternateKeys() {
    List<String> rows = List.of("a1", "a2", "b-heavy", "a3", "b1");

    assertThat(Batch.partitionRows(rows, row -> row.charAt(0), String::length, 4))
        .containsExactly(
            new Batch<>('a', 0, List.of("a1", "a2")),
            new Batch<>('b', 0, List.of("b-heavy")),
            new Batch<>('a', 1, List.of("a3")),
            new Batch<>('b', 1, List.of("b1")));
  }
}
