package dev.tenure.core.hook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.run.CacheMissException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunScopeTest {
  @Test
  void budgetIsExactAcrossSlices() {
    try (RunScope scope = RunScope.openWithoutEvent(700_000)) {
      for (int index = 0; index < 100_000; index++) {
        scope.countSteps(7);
      }

      assertThatThrownBy(() -> scope.countSteps(1)).isInstanceOf(RunAbortedError.class);
      assertThat(scope.getAbortMessage()).contains("700000 steps");
    }
  }

  @Test
  void firstAbortReasonIsKept() {
    try (RunScope scope = RunScope.openWithoutEvent(1_000_000)) {
      scope.noteThrown(new CacheMissException());
      scope.noteThrown(new StackOverflowError());

      assertThatThrownBy(() -> scope.countSteps(1)).isInstanceOf(RunAbortedError.class);
      assertThat(scope.getAbortReason()).isEqualTo(AbortReason.CACHE_MISS);
    }
  }

  @Test
  void abandonedRunEndsBeforeItsBudget() {
    RunHandler abandoned =
        new RunHandler() {
          @Override
          public ContextState beginConstruction(ContextObject object) {
            throw new UnsupportedOperationException();
          }

          @Override
          public boolean isAbandoned() {
            return true;
          }
        };
    try (RunScope scope = RunScope.open(abandoned, Long.MAX_VALUE, false)) {
      // Each step may be a call of linear time, such as LinkedList.get.
      assertThatThrownBy(() -> IntStream.range(0, 300).forEach(_ -> scope.countSteps(1)))
          .isInstanceOf(RunAbortedError.class);
    }
  }
}
