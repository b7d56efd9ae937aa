package dev.tenure.testkit.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.history.Operation.Status;
import dev.tenure.testkit.history.SerialModel.Transition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SerialModelCheckerTest {
  /** A counter with a limit of 3. A command adds to it and returns the sum. */
  private static final SerialModel<Integer, Integer> COUNTER =
      (count, delta) ->
          count + delta > 3
              ? Transition.reject(count, "full")
              : Transition.commit(count + delta, count + delta);

  private final List<Operation<Integer>> history = new ArrayList<>();

  @Test
  void backtracksOutOfTheOrderOfCompletion() {
    addOperation(1, 0, 10, Status.COMMITTED, 1);
    addOperation(0, 0, 20, Status.COMMITTED, 0);
    addOperation(2, 0, 20, Status.REFUSED, "overloaded");
    addOperation(3, 30, 40, Status.REJECTED, "full");
    SerialModelChecker.checkHistory(history, COUNTER, 0);
  }

  @Test
  void ordersAnOperationLongBeforeItsResolution() {
    addOperation(1, 0, 1000, Status.COMMITTED, 1);
    for (int index = 0; index < 50; index++) {
      addOperation(0, 10L * index, 10L * index + 5, Status.COMMITTED, 1);
    }
    SerialModelChecker.checkHistory(history, COUNTER, 0);
  }

  @Test
  void detectsLostUpdate() {
    addOperation(1, 0, 10, Status.COMMITTED, 1);
    addOperation(1, 0, 10, Status.COMMITTED, 1);
    assertViolation("expected COMMITTED 2");
  }

  @Test
  void detectsStaleRead() {
    addOperation(1, 0, 10, Status.COMMITTED, 1);
    addOperation(0, 11, 20, Status.COMMITTED, 0);
    assertViolation("expected COMMITTED 1");
  }

  @Test
  void detectsRejectionCausedByRefusedRequest() {
    addOperation(3, 0, 10, Status.REFUSED, "deadline");
    addOperation(1, 0, 10, Status.REJECTED, "full");
    assertViolation("REJECTED full, expected COMMITTED 1");
  }

  private void addOperation(int delta, long sentNs, long resolvedNs, Status status, Object result) {
    history.add(new Operation<>(delta, sentNs, resolvedNs, resolvedNs, status, result));
  }

  private void assertViolation(String expectedText) {
    assertThatThrownBy(() -> SerialModelChecker.checkHistory(history, COUNTER, 0))
        .isInstanceOf(Violation.class)
        .hasMessageContaining(expectedText);
  }
}
