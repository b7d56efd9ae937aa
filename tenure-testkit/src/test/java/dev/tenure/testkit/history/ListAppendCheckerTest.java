package dev.tenure.testkit.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.history.ListTransaction.Append;
import dev.tenure.testkit.history.ListTransaction.Read;
import dev.tenure.testkit.history.ListTransaction.Step;
import dev.tenure.testkit.history.Operation.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ListAppendCheckerTest {
  private static final List<Integer> EMPTY = List.of();
  private final List<Operation<ListTransaction>> history = new ArrayList<>();

  @Test
  void acceptsConcurrentStaleReadAndRolledBackOwnWrites() {
    addOperation(0, 10, Status.COMMITTED, EMPTY, new Append(0, 1), new Append(0, 2));
    addOperation(10, 20, Status.COMMITTED, List.of(EMPTY), new Read(0));
    addOperation(30, 40, Status.REJECTED, List.of(List.of(1, 2, 3)), new Append(0, 3), new Read(0));
    addOperation(30, 40, Status.REFUSED, EMPTY, new Append(0, 4));
    ListAppendChecker.checkHistory(history, Map.of(0, List.of(1, 2)));
  }

  @Test
  void detectsStaleRead() {
    addOperation(0, 10, Status.COMMITTED, EMPTY, new Append(0, 1));
    addOperation(11, 20, Status.REJECTED, List.of(EMPTY), new Read(0));
    assertViolation("real time", List.of(1), EMPTY);
  }

  @Test
  void detectsWriteSkew() {
    addOperation(0, 10, Status.COMMITTED, List.of(EMPTY), new Read(1), new Append(0, 1));
    addOperation(0, 10, Status.COMMITTED, List.of(EMPTY), new Read(0), new Append(1, 2));
    assertViolation("read-write on list 0", List.of(1), List.of(2));
  }

  @Test
  void detectsFracturedRead() {
    addOperation(0, 10, Status.COMMITTED, EMPTY, new Append(0, 1), new Append(1, 2));
    addOperation(0, 10, Status.COMMITTED, List.of(List.of(1), EMPTY), new Read(0), new Read(1));
    assertViolation("write-read on list 0", List.of(1), List.of(2));
  }

  @Test
  void detectsOppositeWriteOrders() {
    addOperation(0, 10, Status.COMMITTED, EMPTY, new Append(0, 1), new Append(1, 2));
    addOperation(0, 10, Status.COMMITTED, EMPTY, new Append(0, 3), new Append(1, 4));
    assertViolation("write-write", List.of(1, 3), List.of(4, 2));
  }

  @Test
  void detectsInterleavedAppends() {
    addOperation(0, 10, Status.COMMITTED, EMPTY, new Append(0, 1), new Append(0, 2));
    addOperation(0, 10, Status.COMMITTED, EMPTY, new Append(0, 3));
    assertViolation("separates or reorders", List.of(1, 3, 2), EMPTY);
  }

  @Test
  void detectsReadOfIntermediateState() {
    addOperation(0, 10, Status.COMMITTED, EMPTY, new Append(0, 1), new Append(0, 2));
    addOperation(0, 10, Status.COMMITTED, List.of(List.of(1)), new Read(0));
    assertViolation("dependency cycle", List.of(1, 2), EMPTY);
  }

  @Test
  void detectsEffectOfRefusedRequest() {
    addOperation(0, 10, Status.REFUSED, EMPTY, new Append(0, 1));
    addOperation(0, 10, Status.COMMITTED, List.of(List.of(1)), new Read(0));
    assertViolation("took effect without a commit", List.of(1), EMPTY);
    assertViolation("is no prefix", EMPTY, EMPTY);
  }

  @Test
  void detectsLostAndRepeatedEffects() {
    addOperation(0, 10, Status.COMMITTED, EMPTY, new Append(0, 1));
    assertViolation("was lost", EMPTY, EMPTY);
    assertViolation("took effect twice", List.of(1, 1), EMPTY);
  }

  private void addOperation(
      long sentNs, long resolvedNs, Status status, List<?> reads, Step... steps) {
    history.add(
        new Operation<>(
            new ListTransaction(List.of(steps), status == Status.REJECTED),
            sentNs,
            resolvedNs,
            resolvedNs,
            status,
            reads));
  }

  private void assertViolation(
      String expectedText, List<Integer> firstList, List<Integer> secondList) {
    assertThatThrownBy(
            () -> ListAppendChecker.checkHistory(history, Map.of(0, firstList, 1, secondList)))
        .isInstanceOf(Violation.class)
        .hasMessageContaining(expectedText);
  }
}
