package dev.tenure.core.event;

import dev.tenure.core.access.Correction;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SplitCounter;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What an event's stale plans have taught it. Values and routes go to the node's cache. */
final class PlanCorrections {
  private final EventCoordinator events;
  private @Nullable Recalls recalls;
  private @Nullable Refusal shardRefusal;
  private boolean isSuperseded;

  PlanCorrections(EventCoordinator events) {
    this.events = events;
  }

  /** Applies the {@code corrections} of {@code shard} for the next run of {@code planner}. */
  void addCorrections(int shard, List<Correction> corrections, Planner planner) {
    LeaderTerm leader = events.leader;
    UnitCache cache = events.nodeState.getCache();
    if (corrections.stream().anyMatch(PlanCorrections::isEntryValue)) {
      planner.recordCorrectedEntry(shard);
    }
    for (Correction correction : corrections) {
      ContextKey context = correction.context();
      if (correction.kind() == Correction.Kind.REFUSAL) {
        shardRefusal = Refusal.decode(Objects.requireNonNull(correction.value()));
      } else if (context.equals(SystemContexts.OUTCOMES)) {
        isSuperseded = true;
      } else if (correction.kind() == Correction.Kind.TIME) {
        leader.incrementCounter("event.advanced_times");
        planner.advanceTime(CounterCodec.decode(correction.value()));
      } else if (correction.kind() == Correction.Kind.RECALL) {
        leader.incrementCounter("standing.recalls");
        recalls = recalls == null ? new Recalls() : recalls;
        recalls.addRecall(shard, correction);
      } else if (correction.kind() == Correction.Kind.HEADER) {
        cache.correctHeader(shard, context, correction.value(), planner.getPins());
      } else if (correction.kind() == Correction.Kind.RANGE) {
        cache.forgetRange(
            shard, context, correction.key(), Objects.requireNonNull(correction.value()));
      } else if (shard != leader.getShard()) {
        cache.putValue(shard, context, correction.key(), correction.value());
        planner.getPins().pinContext(shard, context);
        if (isMarker(correction)) {
          events.nodeState.recordPlacementChange();
        }
      } else if (!context.isSystem()) {
        events.contention.recordConflict(context, correction.key());
      }
    }
  }

  /** Returns the copies that the next plan must delete, or null if there are none. */
  @Nullable Recalls findRecalls() {
    return recalls;
  }

  /** Returns why a shard has no room for the last plan, or null, and forgets it. */
  @Nullable Refusal takeShardRefusal() {
    Refusal refusal = shardRefusal;
    shardRefusal = null;
    return refusal;
  }

  /** Returns whether the request has an outcome, or may no longer get one from this coordinator. */
  boolean isSuperseded() {
    return isSuperseded;
  }

  private static boolean isEntryValue(Correction correction) {
    return !correction.context().isSystem()
        && correction.kind() == Correction.Kind.VALUE
        && UnitKeys.hasPrefix(correction.key(), UnitKeys.ENTRIES);
  }

  private static boolean isMarker(Correction correction) {
    byte[] value = correction.value();
    return value != null && SplitCounter.isMarker(value, 0, value.length);
  }
}
