package dev.tenure.transport;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the socket writes of a process within two {@link WriteBudget}s. Used on the I/O loop only.
 * See journal/packets.md.
 *
 * <p>Writes to <em>near</em> peers, whose round trip is short, set the <em>poll interval</em>: a
 * short minimum duration of the I/O loop's iterations. Writes to distant peers set the <em>write
 * interval</em>: a minimum time between two writes to one connection. That can cost milliseconds,
 * so its budget is larger, and a connection never waits for more than two of its round trips.
 */
final class WritePacer {
  /** How long output of {@link WritePriority#LOW} waits for other output. */
  static final long LOW_PRIORITY_DELAY_NS = 15_000_000;

  private static final long MAX_INTERVAL_NS = 5_000_000;
  private static final int INTERVAL_PER_HIGH_PRIORITY_INTERVAL = 5;
  private static final int INTERVAL_PER_POLL_INTERVAL = 16;
  private static final int MAX_ROUND_TRIPS_PER_INTERVAL = 2;
  private static final long MAX_NEAR_ROUND_TRIP_NS = 500_000;

  // The budgets, as shares of one core.
  private static final double DISTANT_SHARE = 0.2;
  private static final double NEAR_SHARE = 0.1;

  /** What each loop after the first adds to {@link #NEAR_SHARE}, unless cores are scarce. */
  private static final double EXTRA_SHARE_PER_LOOP = 0.05;

  /** Leaves the I/O loop half of its core for input. */
  private static final double MAX_EXTRA_SHARE = 0.4;

  /** The pacing state of one connection. */
  final class Slot {
    private final Runnable writer;
    private long roundTripNs;
    private long lastWriteNs = host.getNowNs() - MAX_INTERVAL_NS;
    private long dueNs;
    private boolean isRequested;
    private boolean isListed;

    private Slot(Runnable writer) {
      this.writer = writer;
    }

    void setRoundTrip(long newRoundTripNs) {
      roundTripNs = newRoundTripNs;
    }

    /** Returns whether output of {@code priority} has to wait for the end of an interval. */
    boolean mustWait(WritePriority priority) {
      return getIntervalNs() > 0 && computeDueNs(priority) - host.getNowNs() > 0;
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
      WriteBudget budget = roundTripNs <= MAX_NEAR_ROUND_TRIP_NS ? nearBudget : distantBudget;
      budget.recordWrite(endNs - startNs, byteCount);
    }

    private long computeDueNs(WritePriority priority) {
      long ownIntervalNs = Math.min(getIntervalNs(), MAX_ROUND_TRIPS_PER_INTERVAL * roundTripNs);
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
  private final WriteBudget distantBudget = new WriteBudget(MAX_INTERVAL_NS);
  private final WriteBudget nearBudget =
      new WriteBudget(MAX_INTERVAL_NS / INTERVAL_PER_POLL_INTERVAL);
  private long windowStartNs;
  private long timerDueNs;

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
    return distantBudget.getIntervalNs();
  }

  /** Returns how long the I/O loop's iterations should last, so that they share wake-ups too. */
  long getPollIntervalNs() {
    return Math.max(nearBudget.getIntervalNs(), getIntervalNs() / INTERVAL_PER_POLL_INTERVAL);
  }

  /** Runs at the end of each iteration. */
  void writeDueSlots() {
    long nowNs = host.getNowNs();
    if (nowNs - windowStartNs >= WriteBudget.WINDOW_NS) {
      finishWindow(nowNs);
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

  private void finishWindow(long nowNs) {
    long elapsedNs = nowNs - windowStartNs;
    distantBudget.finishWindow(elapsedNs, DISTANT_SHARE);
    nearBudget.finishWindow(elapsedNs, NEAR_SHARE + extraShare * (1 - host.getCoreScarcity()));
    windowStartNs = nowNs;
  }
}
