package dev.tenure.core.event;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ShardLinks;
import dev.tenure.core.flow.SendWindow;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Delays an event's first prepare while a shard has too many that are unanswered. */
final class PrepareDeferral implements SendWindow.Waiter {
  private final LeaderTerm leader;
  private final Event event;
  private final int shard;
  private final long deferredNs;
  private BooleanSupplier resumeCondition = () -> true;

  private PrepareDeferral(LeaderTerm leader, Event event, int shard) {
    this.leader = leader;
    this.event = event;
    this.shard = shard;
    this.deferredNs = leader.getNowNs();
  }

  /** Returns null if every other shard of {@code plan} has room for a prepare. */
  static @Nullable PrepareDeferral createIfNeeded(LeaderTerm leader, Event event, Plan plan) {
    for (int index = 0; index < plan.contexts().size(); index++) {
      int shard = plan.contexts().get(index).shard();
      if (shard != leader.getShard() && leader.getLinks().getSendWindow(shard).isFull()) {
        return new PrepareDeferral(leader, event, shard);
      }
    }
    return null;
  }

  int getShard() {
    return shard;
  }

  /** Submits the event's plan again once the shard has room, or refuses the event. */
  void awaitRoom() {
    if (leader.getLinks().getSendWindow(shard).tryDefer(this)) {
      leader.incrementCounter("event.deferred_prepares");
    } else {
      event.refuseEvent(leader.getLinks().createBacklogRefusal(shard));
    }
  }

  void setResumeCondition(BooleanSupplier condition) {
    resumeCondition = condition;
  }

  @Override
  public boolean tryResume() {
    return resumeCondition.getAsBoolean();
  }

  @Override
  public void onResumed(boolean isOverdue) {
    ShardLinks links = leader.getLinks();
    if (event.hasEnded()) {
      return;
    }
    if (links.isSilent(shard) && links.isUnreachable(shard, deferredNs, leader.getNowNs())) {
      event.refuseEvent(links.createUnreachableRefusal(shard));
    } else if (isOverdue) {
      event.refuseEvent(links.createBacklogRefusal(shard));
    } else {
      event.resumeDeferredPlan();
    }
  }
}
