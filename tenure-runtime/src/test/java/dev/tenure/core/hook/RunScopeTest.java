package dev.tenure.core.hook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.run.CacheMissException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  @Test
  void outOfMemoryIsTheNodesFailureOnlyIfOthersFilledTheHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeap.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("NODE_FAILURE LIMIT_EXCEEDED");
  }

  /** Prints why an allocation failed in a full heap, and why a huge one failed in an empty heap. */
  static final class SmallHeap {
    private SmallHeap() {}

    public static void main(String[] arguments) {
      List<byte[]> blocks = new ArrayList<>();
      while (blocks.size() < 54 * 16) {
        blocks.add(new byte[64 << 10]);
      }
      String reasonInFullHeap = findAbortReason(12 << 20);
      blocks.clear();
      System.out.println(reasonInFullHeap + " " + findAbortReason(128 << 20));
    }

    private static String findAbortReason(int allocatedBytes) {
      try (RunScope scope = RunScope.openWithoutEvent(1)) {
        try {
          return "allocated " + new byte[allocatedBytes].length;
        } catch (OutOfMemoryError e) {
          scope.noteThrown(e);
          return String.valueOf(scope.getAbortReason());
        }
      }
    }
  }

  @Test
  void failedCallSiteIsTheNodesFailure() {
    try (RunScope scope = RunScope.openWithoutEvent(1)) {
      scope.noteThrown(new BootstrapMethodError("bootstrap method initialization exception"));

      assertThat(scope.getAbortReason()).isEqualTo(AbortReason.NODE_FAILURE);
    }
  }
}
