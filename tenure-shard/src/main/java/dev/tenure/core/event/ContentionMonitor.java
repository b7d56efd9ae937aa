package dev.tenure.core.event;

import dev.tenure.core.access.AccessInspector;
import dev.tenure.core.commit.AttemptAccess;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ShardMessage.Contended;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Renews the {@link ContendedUnits} marks of the nodes that hand events down to this shard.
 *
 * <p>Handing down hides the contention from its senders. If their marks expired, each would hold
 * the unit across a round trip again, and stop all the context's events meanwhile. Only this shard
 * sees the <em>conflicts</em> that handing down avoids: assignments, and guards that fail between a
 * plan and its decision.
 */
final class ContentionMonitor {
  private static final int MAX_CONTEXTS = 256;
  private static final int MAX_KEYS = 64;
  private static final long PERIOD_NS = 500_000_000;

  /** A unit is contended in a period with this many conflicts, and in the next. */
  private static final int CONFLICT_THRESHOLD = 8;

  /** Once the events of this many shards contend for a unit, those of any other are likely to. */
  private static final int BROADCAST_SHARD_COUNT = 3;

  /** Bounds the notices of one period to shards that have not met the contention. */
  private static final int MAX_BROADCAST_NOTICES = 4_096;

  /** One context's handed-down events during one period. */
  private static final class Period {
    final long startNs;
    final Map<byte[], Integer> conflictCounts = new TreeMap<>(UnitKeys.ORDER);
    final Set<Integer> notifiedShards = new HashSet<>();
    byte @Nullable [] contendedKey;
    boolean hasReachedThreshold;

    /** Whether all shards have been notified since the context became contended. */
    boolean isBroadcast;

    Period(long startNs) {
      this.startNs = startNs;
    }
  }

  private final LeaderTerm leader;
  private final ContendedUnits contendedUnits;
  private final LinkedHashMap<ContextKey, Period> periods = new LinkedHashMap<>();
  private long broadcastPeriodStartNs;
  private int broadcastNoticeCount;

  ContentionMonitor(LeaderTerm leader, ContendedUnits contendedUnits) {
    this.leader = leader;
    this.contendedUnits = contendedUnits;
    this.broadcastPeriodStartNs = leader.getNowNs();
  }

  void recordHandDown(int fromShard, ContextKey context) {
    notifyShard(fromShard, context, getCurrentPeriod(context));
  }

  /**
   * Reports that a writer waits for {@code key}. Its holders are notified, because a rare remote
   * writer among many local ones blocks them all and never has to wait itself.
   */
  void recordWait(ContextKey context, byte[] key) {
    recordConflict(context, key);
    Period period = getCurrentPeriod(context);
    if (Arrays.equals(key, period.contendedKey)) {
      for (AccessInspector.UnitUse holder :
          AccessInspector.listHolders(leader.getAccessTable(), context, key)) {
        if (holder.listener() instanceof AttemptAccess access) {
          notifyShard(access.getAttemptId().shard(), context, period);
        }
      }
    }
  }

  /** Counts the units of {@code context} that the {@code committed} plan assigns as conflicts. */
  void recordAssignments(ContextKey context, Plan committed) {
    for (ContextClaims claims : committed.contexts()) {
      if (claims.context().equals(context)) {
        for (ClaimCursor claim = leader.borrowCursor().moveTo(claims); claim.advance(); ) {
          if (claim.getMode() == AccessMode.EXCLUSIVE) {
            recordConflict(context, claim.copyKey());
          }
        }
      }
    }
  }

  void recordConflict(ContextKey context, byte[] key) {
    Period period = getCurrentPeriod(context);
    if (period.hasReachedThreshold) {
      return;
    }
    if (period.conflictCounts.merge(key, 1, Integer::sum) >= CONFLICT_THRESHOLD) {
      period.hasReachedThreshold = true;
      period.contendedKey = key;
    } else if (period.conflictCounts.size() > MAX_KEYS) {
      // The Misra-Gries summary, which keeps the frequent keys.
      period.conflictCounts.replaceAll((_, count) -> count - 1);
      period.conflictCounts.values().removeIf(count -> count == 0);
    }
  }

  /** Each node would otherwise hold the unit across round trips until it has queued too. */
  private void notifyAllShards(ContextKey context, Period period) {
    if (leader.getNowNs() - broadcastPeriodStartNs >= PERIOD_NS) {
      broadcastPeriodStartNs = leader.getNowNs();
      broadcastNoticeCount = 0;
    }
    int shardCount = leader.getLinks().getShardCount();
    if (broadcastNoticeCount < MAX_BROADCAST_NOTICES) {
      broadcastNoticeCount += shardCount;
      for (int shard = 0; shard < shardCount; shard++) {
        notifyShard(shard, context, period);
      }
    }
  }

  /** Returns whether a unit of {@code context}, which lives on this shard, is contended. */
  boolean isContended(ContextKey context) {
    Period period = periods.get(context);
    return period != null
        && period.contendedKey != null
        && leader.getNowNs() - period.startNs < 2 * PERIOD_NS;
  }

  private void notifyShard(int shard, ContextKey context, Period period) {
    if (period.contendedKey != null && period.notifiedShards.add(shard)) {
      Contended notice = new Contended(context, period.contendedKey);
      leader.sendMessage(shard, notice, Urgency.SOON);
      // This shard's own events must not be handed down for a later context either.
      contendedUnits.renewMark(notice, leader.getNowNs());
      if (!period.isBroadcast && period.notifiedShards.size() >= BROADCAST_SHARD_COUNT) {
        period.isBroadcast = true;
        notifyAllShards(context, period);
      }
    }
  }

  private Period getCurrentPeriod(ContextKey context) {
    long nowNs = leader.getNowNs();
    Period previous = periods.get(context);
    if (previous != null && nowNs - previous.startNs < PERIOD_NS) {
      return previous;
    }
    Period period = new Period(nowNs);
    if (previous != null
        && previous.hasReachedThreshold
        && nowNs - previous.startNs < 2 * PERIOD_NS) {
      period.contendedKey = previous.contendedKey;
      period.isBroadcast = previous.isBroadcast;
    }
    periods.putLast(context, period);
    if (periods.size() > MAX_CONTEXTS) {
      periods.pollFirstEntry();
    }
    return period;
  }
}
