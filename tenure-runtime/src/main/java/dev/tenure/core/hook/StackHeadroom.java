package dev.tenure.core.hook;

/**
 * Makes a run's recursion overflow the stack here, and never inside the JDK.
 *
 * <p>The JVM keeps the failure of a class's initialization or of a call site's linkage for the life
 * of the process (JVMS 5.4.3 and 5.5), so an overflow in either would fail later events. Whenever
 * the stack has grown by {@link #FRAMES_PER_PROBE} of the application's frames, a probe therefore
 * uses more stack than that many frames and any such first use together.
 */
final class StackHeadroom {
  private static final int FRAMES_PER_PROBE = 32;

  /** A frame of the probe has at least 80 bytes when compiled, and about 250 when interpreted. */
  private static final int PROBE_DEPTH = 1_600;

  private int remainingFrames = FRAMES_PER_PROBE;

  /** Keeps the compiler from discarding the probe's operands. */
  private long probeResult;

  void enterFrame() {
    if (--remainingFrames < 0) {
      long seed = probeResult;
      probeResult = probeStack(PROBE_DEPTH, seed, seed, seed, seed, seed, seed, seed, seed);
      remainingFrames = FRAMES_PER_PROBE;
    }
  }

  /** An exception skips this, which only brings the next probe forward. */
  void exitFrame() {
    remainingFrames = Math.min(remainingFrames + 1, FRAMES_PER_PROBE);
  }

  /** Uses each operand after the recursive call, so that every frame has to hold all of them. */
  private static long probeStack(
      int depth, long a, long b, long c, long d, long e, long f, long g, long h) {
    long result = depth == 0 ? 1 : probeStack(depth - 1, b, c, d, e, f, g, h, a * h + depth);
    return (((result * a + b) * c + d) * e + f) * g + h;
  }
}
