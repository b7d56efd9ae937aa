package dev.tenure.benchmarks.contention;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.benchmarks.scenario.History.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegisterCheckerTest {
  private final RegisterChecker checker =
      new RegisterChecker(List.of(new Answer(1, 0, 10, null), new Answer(2, 20, 30, null)));

  @Test
  void readDuringAWriteMaySeeEitherValue() {
    checker.checkRead(1, 25, 35);
    checker.checkRead(2, 15, 25);
  }

  @Test
  void staleReadIsAViolation() {
    assertThatThrownBy(() -> checker.checkFinalValue(1)).hasMessageContaining("overwritten");
    assertThatThrownBy(() -> checker.checkRead(Cell.INITIAL_VALUE, 11, 12))
        .hasMessageContaining("overwritten");
  }

  @Test
  void readBeforeItsWriteIsAViolation() {
    assertThatThrownBy(() -> checker.checkRead(2, 11, 19)).hasMessageContaining("not written");
  }
}
