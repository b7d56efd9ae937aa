package dev.tenure.benchmarks.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.benchmarks.scenario.History.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest {
  @Test
  void concurrentRequestsMayTakeNumbersInEitherOrder() {
    checkSequence(new Answer(0, 0, 10, 2L), new Answer(1, 5, 15, 1L));
  }

  @Test
  void duplicateNumberIsAViolation() {
    assertThatThrownBy(() -> checkSequence(new Answer(0, 0, 10, 1L), new Answer(1, 5, 15, 1L)))
        .hasMessageContaining("is 1, expected 2");
  }

  @Test
  void numbersAgainstRealTimeOrderAreAViolation() {
    assertThatThrownBy(() -> checkSequence(new Answer(0, 0, 10, 2L), new Answer(1, 11, 15, 1L)))
        .hasMessageContaining("completed before");
  }

  private static void checkSequence(Answer... answers) {
    History.requireSequence(List.of(answers), answer -> answer.getValue(Long.class));
  }
}
