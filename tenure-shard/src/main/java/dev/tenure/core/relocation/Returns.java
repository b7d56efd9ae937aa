package dev.tenure.core.relocation;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.execution.Displacement;
import dev.tenure.core.execution.Relocation;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Returns displaced contexts to their origins after one whole period of little use. It measures use
 * and not waits, because gathered contexts no longer wait for each other.
 */
final class Returns {
  /**
   * The contexts that one shard has spread here are one group, which returns only when it is all
   * but unused. Their origin then has room for them, which its own load cannot show while they are
   * away.
   */
  static final Displacement.Cause SPREAD_CAUSE =
      new Displacement.Cause(Displacement.Cause.NOT_GATHERED, /* minUsesPerSecond= */ 1);

  /** The contexts that return together: those of one root, or those that one shard has spread. */
  private static final class Group {
    final Displacement.Cause cause;
    long useCount;
    long lastEventNumber;

    Group(Displacement.Cause cause) {
      this.cause = cause;
    }
  }

  private final LeaderTerm leader;
  private final MoveQueue moves;
  private final long periodNs;

  /** The contexts that were displaced when the current period began. */
  private Map<ContextKey, Group> groups = Map.of();

  private long eventCount;

  Returns(LeaderTerm leader, MoveQueue moves) {
    this.leader = leader;
    this.moves = moves;
    this.periodNs = leader.getOptions().returnPeriodNs();
  }

  /** Counts one event's claims on this shard. */
  void recordUse(List<ContextClaims> contexts) {
    eventCount++;
    for (int index = 0; index < contexts.size() && !groups.isEmpty(); index++) {
      ContextClaims claims = contexts.get(index);
      Group group = groups.get(claims.context());
      if (group != null
          && group.lastEventNumber != eventCount
          && (claims.hasEffect() || !group.cause.isGathering())) {
        group.lastEventNumber = eventCount;
        group.useCount++;
      }
    }
  }

  void recordRead(ContextKey context) {
    Group group = groups.isEmpty() ? null : groups.get(context);
    if (group != null && !group.cause.isGathering()) {
      group.useCount++;
    }
  }

  /** Returns the groups that were cold in the last period, and starts the next. */
  void startPeriod() {
    Map<ContextKey, Group> nextGroups = new HashMap<>();
    Map<Integer, Group> spreadGroupsByOrigin = new HashMap<>();
    Map<Integer, List<ContextKey>> coldContextsByOrigin = new TreeMap<>();
    for (Unit unit : leader.getStore().getAllUnits(SystemContexts.DISPLACEMENTS)) {
      ContextKey context = ContextKey.readFrom(new ByteReader(unit.key()));
      Displacement record = Displacement.decode(unit.value());
      Group previous = groups.get(context);
      if (previous != null && previous.cause.equals(record.cause()) && isCold(previous)) {
        coldContextsByOrigin
            .computeIfAbsent(record.originShard(), _ -> new ArrayList<>())
            .add(context);
      }
      Group group =
          record.cause().equals(SPREAD_CAUSE)
              ? spreadGroupsByOrigin.computeIfAbsent(
                  record.originShard(), _ -> new Group(SPREAD_CAUSE))
              : nextGroups.computeIfAbsent(record.root(), _ -> new Group(record.cause()));
      nextGroups.put(context, group);
    }
    groups = nextGroups;
    coldContextsByOrigin.forEach((origin, contexts) ->
        moves.addMoves(MoveQueue.Kind.RETURNED, new Relocation(origin, null), contexts));
    leader.scheduleTask(periodNs, this::startPeriod);
  }

  private boolean isCold(Group group) {
    return group.useCount * 1e9 < (double) group.cause.minUsesPerSecond() * periodNs;
  }
}
