package dev.tenure.core.relocation;

import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.execution.Displacement;
import dev.tenure.core.execution.Relocation;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves a shared context beside the owner on whose shard most of its events run. They then need one
 * participant less.
 */
final class Affinity {
  /** One event in this many is counted. A prime does not follow the period of a workload. */
  private static final int SAMPLE_INTERVAL = 7;

  private static final long PERIOD_NS = 2_000_000_000L;
  private static final int MAX_CONTEXTS = 4_096;

  /** A shard's samples must exceed all others' by this, and by half of the context's samples. */
  private static final int MIN_LEAD = 6;

  /** A larger event, such as a report, gains nothing from the move of one context. */
  private static final int MAX_EVENT_CONTEXTS = 16;

  private static final int MAX_CHECKED_OWNERS = 16;

  private static final Displacement.Cause CAUSE =
      new Displacement.Cause(Displacement.Cause.NOT_GATHERED, /* minUsesPerSecond= */ 2);

  /** The Boyer-Moore majority vote on the coordinators of one context's events. */
  private static final class Vote {
    int shard;
    int lead;
    int sampleCount;

    void addSample(int coordinatorShard) {
      sampleCount++;
      if (lead == 0) {
        shard = coordinatorShard;
      }
      lead += shard == coordinatorShard ? 1 : -1;
    }
  }

  private final LeaderTerm leader;
  private final UnitCache cache;
  private final MoveQueue moves;
  private final ResidentTree tree;
  private final Map<ContextKey, Vote> votes = new HashMap<>();
  private long period;
  private int skippedCount;

  Affinity(LeaderTerm leader, UnitCache cache, MoveQueue moves) {
    this.leader = leader;
    this.cache = cache;
    this.moves = moves;
    this.tree = new ResidentTree(leader.getStore());
  }

  void recordUse(List<ContextClaims> contexts, int coordinatorShard) {
    if (contexts.size() > MAX_EVENT_CONTEXTS || !takeSample()) {
      return;
    }
    for (ContextClaims claims : contexts) {
      if (claims.shard() == leader.getShard() && claims.level() > 0) {
        addSample(claims.context(), coordinatorShard);
      }
    }
  }

  /** Counts an event of this shard that has only read {@code target} and what is beneath it. */
  void recordLocalRead(ContextKey target) {
    if (takeSample()) {
      addSample(target, leader.getShard());
    }
  }

  private boolean takeSample() {
    if (++skippedCount < SAMPLE_INTERVAL) {
      return false;
    }
    skippedCount = 0;
    if (period != leader.getNowNs() / PERIOD_NS || votes.size() >= MAX_CONTEXTS) {
      period = leader.getNowNs() / PERIOD_NS;
      votes.clear();
    }
    return true;
  }

  private void addSample(ContextKey context, int coordinatorShard) {
    Vote vote = votes.computeIfAbsent(context, _ -> new Vote());
    vote.addSample(coordinatorShard);
    if (vote.lead >= MIN_LEAD
        && 2 * vote.lead >= vote.sampleCount
        && vote.shard == coordinatorShard
        && coordinatorShard != leader.getShard()) {
      votes.remove(context);
      if (mayMove(context, coordinatorShard)) {
        moves.addMoves(
            MoveQueue.Kind.ATTRACTED, new Relocation(coordinatorShard, CAUSE), List.of(context));
      }
    }
  }

  /** A context that has a way back stays, so that this never undoes another move or its own. */
  private boolean mayMove(ContextKey context, int shard) {
    List<ContextKey> owners = tree.listOwners(context, MAX_CHECKED_OWNERS);
    return owners.size() > 1
        && owners.stream().anyMatch(owner -> guessHomeShard(owner) == shard)
        && tree.findDisplacement(context) == null;
  }

  private int guessHomeShard(ContextKey context) {
    int shard = tree.isResident(context) ? leader.getShard() : cache.findHomeShard(context);
    return shard >= 0 ? shard : leader.getLinks().getShardLayout().getDefaultShard(context);
  }
}
