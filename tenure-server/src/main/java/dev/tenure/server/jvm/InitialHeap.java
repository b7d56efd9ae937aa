package dev.tenure.server.jvm;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;

/**
 * Makes the initial heap resident, so that no collection waits for a page fault. {@code
 * -XX:+AlwaysPreTouch} does the same, but also touches every later expansion within a pause.
 */
public final class InitialHeap {
  private static final String MIN_FREE_OPTION = "MinHeapFreeRatio";

  /** Fills a region with its header. */
  private static final int ARRAY_BYTES = (1 << 20) - 64;

  /** Leaves room for the young generation, which ordinary allocation touches. */
  private static final long UNTOUCHED_BYTES = 16 << 20;

  /** The young generation is a fixed share of the heap, and every loop allocates in it. */
  private static final long BYTES_PER_FURTHER_LOOP = 256 << 20;

  private InitialHeap() {}

  /**
   * Grows the heap to suit {@code loopCount} loops, and touches it. Does nothing unless the system
   * property {@code tenure.touchHeap} is true.
   */
  public static void touchPages(int loopCount) {
    if (!Boolean.getBoolean("tenure.touchHeap")) {
      return;
    }
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String minFreePercent = options.getVMOption(MIN_FREE_OPTION).getValue();
    // The collector would otherwise expand the heap that the arrays fill.
    options.setVMOption(MIN_FREE_OPTION, "0");
    fillHeap(loopCount);
    System.gc();
    options.setVMOption(MIN_FREE_OPTION, minFreePercent);
  }

  private static void fillHeap(int loopCount) {
    Runtime runtime = Runtime.getRuntime();
    long growthBytes =
        Math.clamp(
            runtime.maxMemory() * 3 / 4 - runtime.totalMemory(),
            0,
            (loopCount - 1) * BYTES_PER_FURTHER_LOOP);
    long byteCount = Math.max(0, runtime.freeMemory() + growthBytes - UNTOUCHED_BYTES);
    byte[][] arrays = new byte[(int) (byteCount >> 20)][];
    Arrays.parallelSetAll(arrays, _ -> new byte[ARRAY_BYTES]);
    // A thread of the pool may still refer to the outer array.
    Arrays.fill(arrays, null);
  }
}
