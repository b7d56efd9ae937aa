package dev.tenure.core.event;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.TermMemory;
import dev.tenure.core.commit.WriteLimits;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.store.StorageLevel;
import org.jspecify.annotations.Nullable;

/** The memory that one event has reserved at its coordinator for its plan and result. */
final class EventMemory {
  /** Events up to this size have a share of their own, so that large ones cannot exclude them. */
  private static final int SMALL_EVENT_BYTES = 32 << 10;

  /** A claim, its key, its guard and its entry in the access table. */
  private static final int BYTES_PER_CLAIM = 160;

  private static final int COPIES_PER_WRITE = 4;
  private static final int COPIES_PER_RESULT = 2;

  private final LeaderTerm leader;
  private long reservedBytes;

  EventMemory(LeaderTerm leader) {
    this.leader = leader;
  }

  /** Replaces the previous reservation, and returns null, or why {@code proposal} is refused. */
  @Nullable Refusal reserveMemory(EventSpec spec, Proposal proposal) {
    releaseMemory();
    TermMemory memory = leader.getMemory();
    Plan plan = proposal.getPlan();
    long writtenBytes = 0;
    if (plan.hasEffect()) {
      writtenBytes = WriteLimits.countWrittenBytes(plan.contexts(), leader.borrowCursor());
      Refusal refusal =
          findWriteRefusal(memory, spec, plan, writtenBytes, proposal.getResultBytes());
      if (refusal != null) {
        return refusal;
      }
    }
    long byteCount = computeReservation(plan, writtenBytes, proposal.getResultBytes());
    boolean isSmall = byteCount <= SMALL_EVENT_BYTES;
    if (isSmall
        ? !memory.getSmallEventAccount().hasRoomFor(byteCount)
        : !memory.hasRoomForEvent(byteCount)) {
      leader.incrementCounter("event.memory_refusals");
      return RefusalCause.MEMORY.createRefusal(
          "overloaded: the leader of shard "
              + leader.getShard()
              + (isSmall
                  ? " has no memory for more running events"
                  : " has no memory for more large events and results"));
    }
    reservedBytes = byteCount;
    addBytes(byteCount);
    return null;
  }

  void releaseMemory() {
    addBytes(-reservedBytes);
    reservedBytes = 0;
  }

  private void addBytes(long byteCount) {
    if (reservedBytes <= SMALL_EVENT_BYTES) {
      leader.getMemory().getSmallEventAccount().addBytes(byteCount);
    } else {
      leader.getMemory().addEventBytes(byteCount);
    }
  }

  /** Returns what the event has to reserve until it ends. */
  private static long computeReservation(Plan plan, long writtenBytes, int resultBytes) {
    long byteCount = COPIES_PER_WRITE * writtenBytes;
    byteCount += (long) (plan.hasEffect() ? COPIES_PER_WRITE : COPIES_PER_RESULT) * resultBytes;
    for (int index = 0; index < plan.contexts().size(); index++) {
      byteCount += (long) BYTES_PER_CLAIM * plan.contexts().get(index).getClaimCount();
    }
    return byteCount;
  }

  /** Returns why the writes of {@code plan} and their outcome cannot be logged, or null. */
  private static @Nullable Refusal findWriteRefusal(
      TermMemory memory, EventSpec spec, Plan plan, long writtenBytes, int resultBytes) {
    long byteCount = writtenBytes + resultBytes;
    if (byteCount > WriteLimits.MAX_SHARD_BYTES
        && !WriteLimits.fitsInLogEntries(plan.contexts(), resultBytes)) {
      return createSizeRefusal(byteCount, WriteLimits.MAX_SHARD_BYTES + " on one shard");
    }
    if (byteCount > memory.getMaxWriteBytes()) {
      return createSizeRefusal(byteCount, memory.getMaxWriteBytes() + " with this node's memory");
    }
    StorageLevel refusingLevel =
        resultBytes > TermMemory.SMALL_RESULT_BYTES
            ? StorageLevel.OUTCOMES_FULL
            : StorageLevel.EXHAUSTED;
    return spec.outcomeClaim() != null && memory.getStorageLevel().isAtLeast(refusingLevel)
        ? EventRefusals.OUTCOMES_FULL
        : null;
  }

  private static Refusal createSizeRefusal(long byteCount, String limit) {
    return RefusalCause.EVENT_SIZE.createRefusal(
        "too large: the event writes and returns "
            + byteCount
            + " bytes, and the limit is "
            + limit
            + "; split it into several events");
  }
}
