package dev.tenure.core.admission;

import dev.tenure.core.store.RowCursor;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.OutboxKeys;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Visits the batches of a shard's outbox in order of their due time, by merging the key range of
 * the follow-ups that have no delay with that of the timers. A batch may be visited again.
 */
final class OutboxCursor {
  private static final byte[] TIMER_LOWER_BOUND = OutboxKeys.createTimerLowerBound();

  private final RowCursor row;
  private byte[] immediatePosition = UnitKeys.MIN;
  private byte[] timerPosition = TIMER_LOWER_BOUND;

  /** Every timer with a negative delay before this or {@link #timerPosition} has been visited. */
  private byte[] negativeDelayPosition = TIMER_LOWER_BOUND;

  OutboxCursor(UnitStore store) {
    this.row = store.openCursor(SystemContexts.OUTBOX);
  }

  /** Returns the prefix of the next batch that is due at {@code nowMs}, or null, and passes it. */
  byte @Nullable [] pollDueBatch(long nowMs) {
    byte[] immediate = findFirstKey(immediatePosition, TIMER_LOWER_BOUND);
    byte[] timer = findNextTimer();
    if (timer != null
        && OutboxKeys.getDueMs(timer) <= nowMs
        && (immediate == null || OutboxKeys.getDueMs(timer) < OutboxKeys.getDueMs(immediate))) {
      byte[] prefix = OutboxKeys.getBatchPrefix(timer);
      timerPosition = UnitKeys.getPrefixEnd(prefix);
      return prefix;
    } else if (immediate != null) {
      byte[] earlierPrefix =
          timer == null ? null : pollNegativeDelayBatch(OutboxKeys.getDueMs(immediate));
      if (earlierPrefix != null) {
        return earlierPrefix;
      }
      byte[] prefix = OutboxKeys.getBatchPrefix(immediate);
      immediatePosition = UnitKeys.getPrefixEnd(prefix);
      return prefix;
    }
    return null;
  }

  /**
   * Returns and passes the next batch that has a negative delay and is due before {@code endMs}, or
   * returns null. It ignores this node's clock, which may be behind the sender's.
   */
  private byte @Nullable [] pollNegativeDelayBatch(long endMs) {
    if (UnitKeys.compare(negativeDelayPosition, timerPosition) < 0) {
      negativeDelayPosition = timerPosition;
    }
    while (true) {
      byte[] timer = findFirstKey(negativeDelayPosition, UnitKeys.MAX);
      if (timer == null || OutboxKeys.getDueMs(timer) >= endMs) {
        return null;
      }
      byte[] prefix = OutboxKeys.getBatchPrefix(timer);
      negativeDelayPosition = UnitKeys.getPrefixEnd(prefix);
      if (OutboxKeys.hasNegativeDelay(timer)) {
        return prefix;
      }
    }
  }

  /** Returns the key of the next timer, due or not, or null. */
  byte @Nullable [] findNextTimer() {
    return findFirstKey(timerPosition, UnitKeys.MAX);
  }

  /** Returns the first key of the batch with {@code prefix}, or null if none is left. */
  byte @Nullable [] findFirstKey(byte[] prefix) {
    return findFirstKey(prefix, UnitKeys.getPrefixEnd(prefix));
  }

  /** Moves back if {@code addedKey} has been passed. */
  void rewindTo(byte[] addedKey) {
    if (!OutboxKeys.isTimer(addedKey)) {
      immediatePosition = findMinimum(immediatePosition, addedKey);
    } else {
      timerPosition = findMinimum(timerPosition, addedKey);
      if (OutboxKeys.hasNegativeDelay(addedKey)) {
        negativeDelayPosition = findMinimum(negativeDelayPosition, addedKey);
      }
    }
  }

  private static byte[] findMinimum(byte[] left, byte[] right) {
    return UnitKeys.compare(left, right) <= 0 ? left : right;
  }

  private byte @Nullable [] findFirstKey(byte[] from, byte[] to) {
    return row.seekUnit(from, 0, from.length)
            && UnitKeys.compare(row.getData(), row.getKeyOffset(), row.getKeyLength(), to) < 0
        ? Arrays.copyOfRange(
            row.getData(), row.getKeyOffset(), row.getKeyOffset() + row.getKeyLength())
        : null;
  }
}
