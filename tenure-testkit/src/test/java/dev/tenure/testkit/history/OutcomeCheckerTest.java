package dev.tenure.testkit.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.history.Operation.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutcomeCheckerTest {
  @Test
  void detectsAnswerAfterTenSeconds() {
    OutcomeChecker.checkHistory(createHistory(10_000_000_000L, Status.REFUSED));
    assertThatThrownBy(
            () -> OutcomeChecker.checkHistory(createHistory(10_000_000_001L, Status.COMMITTED)))
        .hasMessageStartingWith("deadline");
  }

  @Test
  void detectsUnresolvedRequest() {
    assertThatThrownBy(() -> OutcomeChecker.checkHistory(createHistory(1, Status.UNKNOWN)))
        .hasMessageContaining("no look-up resolved");
  }

  @Test
  void detectsRefusalByHealthyCluster() {
    assertThatThrownBy(() -> OutcomeChecker.checkAllExecuted(createHistory(1, Status.REFUSED)))
        .hasMessageStartingWith("progress");
  }

  private static List<Operation<String>> createHistory(long answeredNs, Status status) {
    return List.of(new Operation<>("command", 0, answeredNs, answeredNs, status, null));
  }
}
