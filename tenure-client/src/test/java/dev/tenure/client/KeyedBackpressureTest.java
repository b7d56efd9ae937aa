package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.client.Completion;
import dev.tenure.core.refusal.RefusalCause;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class KeyedBackpressureTest {
  /** A pause for each of so many calls would exceed the timeout. */
  private static final int CALL_COUNT = 200_000;

  private final KeyedBackpressure backpressure = new KeyedBackpressure();

  @Test
  void pausesEachCallBeyondTheLimit() {
    admitCalls(KeyedBackpressure.MAX_PENDING_COUNT, /* blockedCount= */ 0, /* mayPause= */ true);
    long startNs = System.nanoTime();
    admitCalls(100, /* blockedCount= */ 0, /* mayPause= */ true);

    assertThat(System.nanoTime() - startNs)
        .isGreaterThan(50 * SubmissionQueue.BACKPRESSURE_PAUSE_NS);
  }

  @Test
  void completedAndBlockedCallsCauseNoPause() {
    Completion refusal =
        Completion.createRefusal(null, RefusalCause.CLIENT_LIMIT.createRefusal("overloaded"));
    for (int index = 0; index < CALL_COUNT; index++) {
      backpressure.admitCall(_ -> {}, /* blockedCount= */ 0, /* mayPause= */ true).accept(refusal);
    }
    admitCalls(CALL_COUNT, /* blockedCount= */ CALL_COUNT, /* mayPause= */ true);
  }

  @Test
  void loopIsNeverPaused() {
    admitCalls(CALL_COUNT, /* blockedCount= */ 0, /* mayPause= */ false);
  }

  private void admitCalls(int callCount, int blockedCount, boolean mayPause) {
    for (int index = 0; index < callCount; index++) {
      var _ = backpressure.admitCall(_ -> {}, blockedCount, mayPause);
    }
  }
}
