package dev.tenure.transport;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the socket writes of a process within its budget, by a minimum interval between two writes
 * to one connection. Used on the I/O loop only. See journal/packets.md.
 *
 * <p>The budget is a share of one core, and a write counts with the measured duration of a small
 * one. The interval is zero within the budget, and rises while the process exceeds it. A
 * connection's interval never exceeds two of its round trips, so pacing cannot dominate a latency.
 */
final class WritePacer {
  static final long MAX_INTERVAL_NS = 1_000 * Long.getLong("tenure.maxWriteIntervalUs", 5_000);

  /** How long output of {@link WritePriority#LOW} waits for other output. */
  static final long LOW_PRIORITY_DELAY_NS = 15_000_000;

  /** The budget, as a share of one core. */
  private static final double MIN_BUDGET_SHARE = Long.getLong("tenure.writeSharePercent", 10) / 1e2;

  /** What each loop after the first adds to the budget, unless cores are scarce. */
  private static final double EXTRA_SHARE_PER_LOOP = MIN_BUDGET_SHARE / 2;

  /** The I/O loop also reads, encrypts and copies. */
  private static final double MAX_EXTRA_SHARE = 4 * EXTRA_SHARE_PER_LOOP;

  private static final int INTERVAL_PER_HIGH_PRIORITY_INTERVAL = 5;
  private static final int INTERVAL_PER_POLL_INTERVAL =
      Integer.getInteger("tenure.pollDivisor", 16);
  private static final int MAX_ROUND_TRIPS_PER_INTERVAL = 2;
  private static final long WINDOW_NS = 20_000_000;

  /** Lets an interval of zero grow, and a small one return to zero. */
  private static final long INTERVAL_OFFSET_NS = 200_000;

  /** A larger write mostly pays for its bytes, which batching does not save. */
  private static final int SMALL_WRITE_BYTES = 8 << 10;

  /** A longer write has lost its core. */
  private static final long MAX_WRITE_COST_NS = 200_000;

  private static final int MEAN_SAMPLE_COUNT = 64;

  /** The pacing state of one connection. */
  final class Slot {
    private final Runnable writer;
    private long maxIntervalNs;
    private long lastWriteNs = host.getNowNs() - MAX_INTERVAL_NS;
    private long dueNs;
    private boolean isRequested;
    private boolean isListed;

    private Slot(Runnable writer) {
      this.writer = writer;
    }

    void setRoundTrip(long roundTripNs) {
      maxIntervalNs = MAX_ROUND_TRIPS_PER_INTERVAL * roundTripNs;
    }

    /** Returns whether output of {@code priority} has to wait for the end of an interval. */
    boolean mustWait(WritePriority priority) {
      return intervalNs > 0 && computeDueNs(priority) - host.getNowNs() > 0;
    }

    /** Runs the writer at the end of the first iteration in which {@code priority} may write. */
    void requestWrite(WritePriority priority) {
      long requestedDueNs = computeDueNs(priority);
      if (!isRequested || requestedDueNs - dueNs < 0) {
        dueNs = requestedDueNs;
      }
      isRequested = true;
      if (!isListed) {
        isListed = true;
        slots.add(this);
      }
    }

    void cancelRequest() {
      isRequested = false;
    }

    void recordWrite(long startNs, long endNs, int byteCount) {
      lastWriteNs = startNs;
      windowWriteCount++;
      if (byteCount <= SMALL_WRITE_BYTES) {
        long costNs = Math.min(endNs - startNs, MAX_WRITE_COST_NS);
        meanWriteCostNs += (costNs - meanWriteCostNs) / MEAN_SAMPLE_COUNT;
      }
    }

    private long computeDueNs(WritePriority priority) {
      long ownIntervalNs = Math.min(intervalNs, maxIntervalNs);
      return switch (priority) {
        case HIGH -> lastWriteNs + ownIntervalNs / INTERVAL_PER_HIGH_PRIORITY_INTERVAL;
        case NORMAL -> lastWriteNs + ownIntervalNs;
        case LOW -> host.getNowNs() + LOW_PRIORITY_DELAY_NS;
      };
    }
  }

  /** The process. */
  interface Host {
    long getNowNs();

    /** See {@link IterationPacer#getCoreScarcity}. */
    double getCoreScarcity();

    /** Makes {@link #writeDueSlots} run after {@code delayNs}. */
    void scheduleIteration(long delayNs);
  }

  private final Host host;
  private final double extraShare;
  private final List<Slot> slots = new ArrayList<>();
  private long meanWriteCostNs;
  private long windowStartNs;
  private int windowWriteCount;
  private long timerDueNs;
  private volatile long intervalNs;

  WritePacer(Host host, int loopCount) {
    this.host = host;
    extraShare = Math.min((loopCount - 1) * EXTRA_SHARE_PER_LOOP, MAX_EXTRA_SHARE);
    windowStartNs = host.getNowNs();
    timerDueNs = windowStartNs;
  }

  /** {@code writer} writes the output of a connection, once the slot has been asked to. */
  Slot createSlot(Runnable writer) {
    return new Slot(writer);
  }

  /** Thread-safe. */
  long getIntervalNs() {
    return intervalNs;
  }

  /** Returns how long the I/O loop's iterations should last, so that they share wake-ups too. */
  long getPollIntervalNs() {
    return intervalNs / INTERVAL_PER_POLL_INTERVAL;
  }

  /** Runs at the end of each iteration. */
  void writeDueSlots() {
    long nowNs = host.getNowNs();
    if (nowNs - windowStartNs >= WINDOW_NS) {
      adjustInterval(nowNs);
    }
    long minDelayNs = Long.MAX_VALUE;
    int keptCount = 0;
    for (int index = 0; index < slots.size(); index++) {
      Slot slot = slots.get(index);
      if (slot.isRequested && slot.dueNs - nowNs <= 0) {
        slot.isRequested = false;
        slot.writer.run();
      }
      slot.isListed = slot.isRequested;
      if (slot.isListed) {
        slots.set(keptCount++, slot);
        minDelayNs = Math.min(minDelayNs, slot.dueNs - nowNs);
      }
    }
    while (slots.size() > keptCount) {
      slots.removeLast();
    }
    long timerDelayNs = timerDueNs - nowNs;
    if (keptCount > 0 && (timerDelayNs <= 0 || timerDelayNs > minDelayNs)) {
      timerDueNs = nowNs + minDelayNs;
      host.scheduleIteration(minDelayNs);
    }
  }

  private void adjustInterval(long nowNs) {
    long elapsedNs = nowNs - windowStartNs;
    double budgetShare = MIN_BUDGET_SHARE + extraShare * (1 - host.getCoreScarcity());
    double usage = windowWriteCount * meanWriteCostNs / (budgetShare * elapsedNs);
    // An idle process has one long window, which counts as many.
    double factor = Math.pow(Math.clamp(usage, 0.5, 1.5), (double) elapsedNs / WINDOW_NS);
    double adjustedNs = (intervalNs + INTERVAL_OFFSET_NS) * factor - INTERVAL_OFFSET_NS;
    intervalNs = Math.clamp((long) adjustedNs, 0, MAX_INTERVAL_NS);
    windowStartNs = nowNs;
    windowWriteCount = 0;
  }
}
