package dev.tenure.core.admission;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.request.SubmissionTime;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * When the latest outcome epochs and terms started, each relative to the one before. Only one
 * leader's monotonic clock can measure that, so the time before a term's start is unknown.
 *
 * <p>An epoch starts here when it is proposed: no client has learned of it, and the previous one
 * has had its full duration.
 */
final class EpochHistory {
  private static final int MAX_EPOCH_COUNT = 1024;

  /** They are logged with every epoch, in about 7 bytes each. */
  private static final int MAX_STORED_ENTRY_COUNT = 128;

  /** The least duration of a second of a client's clock, which allows for a drift of 0.1%. */
  private static final long MIN_CLIENT_SECOND_MS = 999;

  private static final long MAX_CLOCK_DIVERGENCE_MS = 1_000;
  private static final long NO_TERM_HASH = -1;
  private static final long UNKNOWN_INTERVAL_MS = -1;

  /**
   * @param termHash that of the term that starts during {@code epoch}, or {@link #NO_TERM_HASH} for
   *     the start of {@code epoch} itself
   * @param intervalMs an upper bound of the time since the previous entry, or {@link
   *     #UNKNOWN_INTERVAL_MS}
   */
  private record Entry(long epoch, long termHash, long intervalMs) {
    static Entry readFrom(ByteReader reader) {
      return new Entry(
          reader.readVarLong(), reader.readSignedVarLong(), reader.readSignedVarLong());
    }

    void writeTo(ByteWriter writer) {
      writer.writeVarLong(epoch).writeSignedVarLong(termHash).writeSignedVarLong(intervalMs);
    }

    /** Returns whether the client had learned of this start before it measured {@code time}. */
    boolean isOriginOf(SubmissionTime time) {
      return termHash == NO_TERM_HASH ? epoch == time.epoch() : termHash == time.termHash();
    }
  }

  private final Scheduler scheduler;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private long lastEntryNs;
  private long lastEntryWallClockMs;

  /** {@code stored} has what an earlier leader's {@link #writeTo} wrote, or nothing. */
  EpochHistory(Scheduler scheduler, long term, long epoch, ByteReader stored) {
    this.scheduler = scheduler;
    if (stored.hasRemaining()) {
      entries.addAll(stored.readList(Entry::readFrom));
    }
    addEntry(
        new Entry(epoch, SubmissionTime.hashTerm(term), UNKNOWN_INTERVAL_MS), scheduler.getNowNs());
  }

  void recordEpochStart(long epoch) {
    long nowNs = scheduler.getNowNs();
    long intervalMs = Math.ceilDiv(nowNs - lastEntryNs, TimeUnit.MILLISECONDS.toNanos(1));
    // The monotonic clock may have stopped while this machine was suspended.
    boolean haveClocksDiverged =
        scheduler.getWallClockMs() - lastEntryWallClockMs - intervalMs > MAX_CLOCK_DIVERGENCE_MS;
    addEntry(
        new Entry(epoch, NO_TERM_HASH, haveClocksDiverged ? UNKNOWN_INTERVAL_MS : intervalMs),
        nowNs);
  }

  void writeTo(ByteWriter writer) {
    int skippedCount = Math.max(0, entries.size() - MAX_STORED_ENTRY_COUNT);
    writer.writeList(entries.stream().skip(skippedCount).toList(), Entry::writeTo);
  }

  /** Returns a lower bound of the shard's epoch at {@code time}. */
  long computeMinEpoch(SubmissionTime time) {
    long minEpoch = time.epoch();
    // A lower bound of the time from the entry to the submission. Negative if there is none.
    long remainingMs = -1;
    for (Entry entry : entries) {
      if (entry.isOriginOf(time)) {
        remainingMs = time.elapsedSeconds() * MIN_CLIENT_SECOND_MS;
      } else if (entry.intervalMs() == UNKNOWN_INTERVAL_MS) {
        remainingMs = -1;
      } else {
        remainingMs -= entry.intervalMs();
      }
      if (remainingMs >= 0) {
        minEpoch = Math.max(minEpoch, entry.epoch());
      }
    }
    return minEpoch;
  }

  private void addEntry(Entry entry, long nowNs) {
    if (entries.size() == MAX_EPOCH_COUNT) {
      entries.removeFirst();
    }
    entries.add(entry);
    lastEntryNs = nowNs;
    lastEntryWallClockMs = scheduler.getWallClockMs();
  }
}
