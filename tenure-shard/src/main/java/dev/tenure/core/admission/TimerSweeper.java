package dev.tenure.core.admission;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventEnd;
import dev.tenure.core.event.EventSpec;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.request.Reply;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.unit.OutboxKeys;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Collections;
import java.util.List;

/**
 * Frees the storage of a shard's timers whose target was deleted. A deletion does not know its
 * timers, so this cycles through them in batches, and quickly only while that frees some. Event
 * loop only.
 */
final class TimerSweeper {
  /** A smaller outbox is not worth the reads. */
  private static final long MIN_OUTBOX_BYTES = 64 << 10;

  /** An earlier timer ends by its own run. */
  private static final long MIN_DELAY_MS = 60_000;

  private static final int MAX_BATCH_TIMERS = 128;
  private static final long MAX_BATCH_BYTES = 1 << 20;

  /** The next batch starts at once if one in this many timers has ended. */
  private static final int TIMERS_PER_ENDED_TIMER = 8;

  private static final long PAUSE_NS = 1_000_000_000;
  private static final long NEARLY_FULL_PAUSE_NS = 50_000_000;

  private final LeaderTerm leader;
  private final EventCoordinator events;
  private byte[] nextKey = UnitKeys.MIN;
  private boolean isRunning;

  TimerSweeper(LeaderTerm leader, EventCoordinator events) {
    this.leader = leader;
    this.events = events;
  }

  /** Starts the sweep if the outbox is large enough. It stops by itself. */
  void startIfNeeded() {
    if (!isRunning && isNeeded()) {
      isRunning = true;
      leader.scheduleTask(PAUSE_NS, this::sweepBatch);
    }
  }

  private boolean isNeeded() {
    return leader.getStore().getByteCount(SystemContexts.OUTBOX) >= MIN_OUTBOX_BYTES;
  }

  private void sweepBatch() {
    isRunning = isNeeded();
    if (!isRunning) {
      return;
    }
    long minDueMs = leader.getEnvironment().clock().getTimeUs() / 1_000 + MIN_DELAY_MS;
    byte[] from =
        Collections.max(List.of(nextKey, OutboxKeys.createLowerBound(minDueMs)), UnitKeys.ORDER);
    List<Unit> timers =
        leader
            .getStore()
            .scanUnitsUpToBytes(
                SystemContexts.OUTBOX,
                from,
                UnitKeys.MAX,
                false,
                MAX_BATCH_TIMERS,
                MAX_BATCH_BYTES);
    if (timers.isEmpty()) {
      nextKey = UnitKeys.MIN;
      leader.scheduleTask(PAUSE_NS, this::sweepBatch);
      return;
    }
    // New timers are mostly the last, so following them would never return to the first. A batch
    // that fails is left to the next cycle.
    boolean isLast = timers.size() < MAX_BATCH_TIMERS && Unit.countBytes(timers) < MAX_BATCH_BYTES;
    nextKey = isLast ? UnitKeys.MIN : UnitKeys.getSuccessor(timers.getLast().key());
    List<byte[]> keys = timers.stream().map(Unit::key).toList();
    events.startEvent(
        EventSpec.createInternal(
            EventInput.Origin.SYSTEM,
            SystemEvents.encodeRemoveEndedTimers(keys),
            leader.getNowNs()),
        end -> leader.scheduleTask(computePauseNs(end, keys.size()), this::sweepBatch));
  }

  private long computePauseNs(EventEnd end, int timerCount) {
    if (!(end instanceof EventEnd.Completed completed)
        || completed.outcome().status() != Reply.Status.COMMITTED) {
      return PAUSE_NS;
    }
    int endedCount = new ByteReader(completed.outcome().body()).readVarInt();
    if (endedCount * TIMERS_PER_ENDED_TIMER >= timerCount) {
      return 0;
    }
    return leader.getMemory().getStorageLevel().isAtLeast(StorageLevel.NEARLY_FULL)
        ? NEARLY_FULL_PAUSE_NS
        : PAUSE_NS;
  }
}
