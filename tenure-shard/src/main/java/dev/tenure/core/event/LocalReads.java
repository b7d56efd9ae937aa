package dev.tenure.core.event;

import dev.tenure.core.access.AccessTable;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.relocation.RelocationController;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayDeque;
import java.util.function.Predicate;

/**
 * The reads and rejections that have run on one shard's current state, while no writer held any of
 * their contexts. Each is serialized at its run, so it has no plan, attempt or access. It only
 * waits until that state is committed and the term is confirmed. Event loop only.
 */
public final class LocalReads {
  private static final Refusal DEADLINE_REFUSAL =
      RefusalCause.DEADLINE.createRefusal("deadline exceeded while confirming");

  /** Accepts the contexts that such a read may have used. */
  final Predicate<ContextKey> freeContexts;

  private final LeaderTerm leader;
  private final RelocationController relocation;
  private final ArrayDeque<Event> unconfirmed = new ArrayDeque<>();
  private final Counters.Counter readCounter;

  LocalReads(LeaderTerm leader, RelocationController relocation) {
    this.relocation = relocation;
    this.leader = leader;
    this.readCounter = leader.getEnvironment().counters().getCounter("event.local_reads");
    AccessTable table = leader.getAccessTable();
    // Every run has also read the application's version.
    this.freeContexts =
        context -> {
          relocation.recordUnclaimedRead(context);
          return table.isReadableWithoutClaims(context)
              && table.isReadableWithoutClaims(SystemContexts.APPLICATION);
        };
  }

  /** Adds {@code read}, whose run was in the current task, and which confirms with {@code end}. */
  void addRead(Event read, EventEnd end) {
    readCounter.increment();
    ContextKey target = read.getPlanner().getRoutingContext();
    if (target != null) {
      relocation.recordLocalRead(target);
    }
    unconfirmed.addLast(read);
    leader.requestTick();
    leader
        .getLog()
        .runAfterConfirmation(() -> {
          unconfirmed.removeFirstOccurrence(read);
          read.endEvent(end);
        });
  }

  /** Refuses the reads whose deadline has passed, and returns whether any are unconfirmed. */
  public boolean checkTimeouts(long nowNs) {
    for (Event read : unconfirmed.toArray(Event[]::new)) {
      if (nowNs - read.getSpec().deadlineNs() >= 0) {
        read.refuseEvent(DEADLINE_REFUSAL);
      }
    }
    unconfirmed.removeIf(Event::hasEnded);
    return !unconfirmed.isEmpty();
  }

  /** Ends all reads at the end of the term, which drops their confirmations. */
  public void close() {
    while (!unconfirmed.isEmpty()) {
      unconfirmed.removeFirst().endEvent(EventEnd.Aborted.LEADERSHIP_LOST);
    }
  }
}
