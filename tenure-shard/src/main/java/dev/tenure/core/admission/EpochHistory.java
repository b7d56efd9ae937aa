package dev.tenure.core.admission;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.request.SubmissionTime;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** When the outcome epochs of one term started, by the leader's monotonic clock. */
final class EpochHistory {
  private static final int MAX_EPOCH_COUNT = 1024;

  /** The least duration of a second of a client's clock, which allows for a drift of 0.1%. */
  private static final long MIN_CLIENT_SECOND_NS = 999_000_000;

  private static final long MAX_CLOCK_DIVERGENCE_MS = 1_000;

  /** The first entry of a term has the term's start, since its epoch started earlier. */
  private record Entry(long epoch, long startNs, long wallClockMs, boolean isTermStart) {}

  private final Scheduler scheduler;
  private final long termHash;
  private final Deque<Entry> entries = new ArrayDeque<>();

  EpochHistory(Scheduler scheduler, long term, long epoch) {
    this.scheduler = scheduler;
    this.termHash = SubmissionTime.hashTerm(term);
    entries.add(new Entry(epoch, scheduler.getNowNs(), scheduler.getWallClockMs(), true));
  }

  void recordEpochStart(long epoch) {
    Entry entry = new Entry(epoch, scheduler.getNowNs(), scheduler.getWallClockMs(), false);
    Entry previous = entries.getLast();
    long durationMs = TimeUnit.NANOSECONDS.toMillis(entry.startNs() - previous.startNs());
    if (entry.wallClockMs() - previous.wallClockMs() - durationMs > MAX_CLOCK_DIVERGENCE_MS) {
      // The monotonic clock may have stopped while this machine was suspended.
      entries.clear();
    } else if (entries.size() == MAX_EPOCH_COUNT) {
      entries.removeFirst();
    }
    entries.add(entry);
  }

  /** Returns a lower bound of the shard's epoch at {@code time}. */
  long computeMinEpoch(SubmissionTime time) {
    long minEpoch = time.epoch();
    // A start that the client has learned of, and that therefore precedes its measurement.
    Entry origin = null;
    for (Entry entry : entries) {
      if (entry.isTermStart() ? time.termHash() == termHash : entry.epoch() == time.epoch()) {
        origin = entry;
      }
      if (origin != null
          && entry.startNs() - origin.startNs() <= time.elapsedSeconds() * MIN_CLIENT_SECOND_NS) {
        minEpoch = Math.max(minEpoch, entry.epoch());
      }
    }
    return minEpoch;
  }
}
