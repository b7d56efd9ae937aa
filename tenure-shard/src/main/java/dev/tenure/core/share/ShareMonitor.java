package dev.tenure.core.share;

import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ShardMessage.ShareReport;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.ShareKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Watches one shard's shares during one term. It balances a share with the next peer's whenever it
 * has used half of its room, and reports its use to the counter's {@link ShareSteward}. Event loop
 * only.
 */
public final class ShareMonitor {
  /** A counter merges once a share has room for fewer additions, in spite of balancing. */
  static final int MIN_ADDITION_COUNT = 8;

  /** The steward's periods are not aligned with the reports, so each has several. */
  private static final int REPORTS_PER_PERIOD = 4;

  /** The use of one share. */
  private static final class Usage {
    /** Those that have not been reported. */
    long useCount;

    /** Whether a report has been sent since the last periodic one. */
    boolean isReportedEarly;

    // The most room in each direction since the share was last balanced.
    long maxRoomAbove;
    long maxRoomBelow;

    /** The distance to the shard of the last peer, or 0 before the first. */
    int peerOffset;

    boolean isBalancing;
    boolean isReportedExhausted;
  }

  private final LeaderTerm leader;
  private final UnitCache cache;
  private final ShareEventStarter starter;
  private final ShareSteward steward;
  private final Counters.Counter useCounter;
  private Map<byte[], Usage> usages = new TreeMap<>(UnitKeys.ORDER);
  private boolean isReportScheduled;

  public ShareMonitor(LeaderTerm leader, UnitCache cache, ShareEventStarter starter) {
    this.leader = leader;
    this.cache = cache;
    this.starter = starter;
    this.useCounter = leader.getEnvironment().counters().getCounter("shares.uses");
    this.steward = new ShareSteward(leader, starter);
    if (!leader.getStore().getAllUnits(SystemContexts.SHARES).isEmpty()) {
      scheduleReport();
    }
  }

  /** Reports the claims, on all shards, of a valid plan that this shard coordinates. */
  public void recordPlan(List<ContextClaims> contexts, boolean isSystemEvent) {
    // The system contexts come first.
    for (int index = 0; index < contexts.size() && contexts.get(index).level() == 0; index++) {
      ContextClaims claims = contexts.get(index);
      if (claims.context().equals(SystemContexts.SHARES) && claims.shard() == leader.getShard()) {
        scheduleReport();
        for (ClaimCursor claim = leader.borrowCursor().moveTo(claims);
            !isSystemEvent && claim.advance(); ) {
          recordClaim(claim);
        }
      }
    }
  }

  public void handleReport(ShareReport report) {
    steward.handleReport(report);
  }

  private void recordClaim(ClaimCursor claim) {
    byte[] key = claim.copyKey();
    if (claim.getGuardTag() != GuardTag.INTERVAL) {
      if (claim.getEffectTag() == EffectTag.DELETE) {
        leader.incrementCounter("shares.merges");
      } else {
        leader.incrementCounter("shares.exact_reads");
        sendReport(key, ShareReport.Kind.EXACT_READ, 0);
      }
      return;
    }
    Usage usage = usages.computeIfAbsent(key, _ -> new Usage());
    usage.useCount++;
    useCounter.increment();
    // A burst that the steward learned of only at the next periodic report could meet a merge.
    if (!usage.isReportedEarly
        && usage.useCount * leader.getLinks().getShardCount() >= 2 * steward.getMinUseCount()) {
      usage.isReportedEarly = true;
      sendReport(key, ShareReport.Kind.USES, usage.useCount);
      usage.useCount = 0;
    }
    long delta = claim.getDelta();
    if (delta == 0 || usage.isBalancing) {
      return;
    }
    long value = CounterCodec.decode(leader.getStore().getValue(SystemContexts.SHARES, key));
    long room = delta > 0 ? claim.getMax() - value : value - claim.getMin();
    if (delta > 0) {
      usage.maxRoomAbove = Math.max(usage.maxRoomAbove, room);
    } else {
      usage.maxRoomBelow = Math.max(usage.maxRoomBelow, room);
    }
    if (room < (delta > 0 ? usage.maxRoomAbove : usage.maxRoomBelow) / 2) {
      balanceShare(key, usage);
    } else if (room / Math.abs(delta) < MIN_ADDITION_COUNT && !usage.isReportedExhausted) {
      usage.isReportedExhausted = true;
      sendReport(key, ShareReport.Kind.EXHAUSTED, 0);
    }
  }

  private void balanceShare(byte[] key, Usage usage) {
    int shardCount = leader.getLinks().getShardLayout().openShardCount();
    // A peer that has just given room has little left, so the peers take turns.
    usage.peerOffset =
        usage.peerOffset == 0
            ? leader.getEnvironment().random().nextInt(1, shardCount)
            : usage.peerOffset % (shardCount - 1) + 1;
    int peerShard = (leader.getShard() + usage.peerOffset) % shardCount;
    if (leader.getLinks().isSilent(peerShard)) {
      return;
    }
    usage.isBalancing = true;
    // The guards allow most values of the peer's share, so a prepare would not correct the cache.
    cache.forgetRange(peerShard, SystemContexts.SHARES, key, UnitKeys.getSuccessor(key));
    starter.startBalance(
        decodeKey(key),
        peerShard,
        () -> {
          usage.isBalancing = false;
          usage.maxRoomAbove = 0;
          usage.maxRoomBelow = 0;
        });
  }

  private void scheduleReport() {
    if (!isReportScheduled) {
      isReportScheduled = true;
      leader.scheduleTask(
          leader.getOptions().returnPeriodNs() / REPORTS_PER_PERIOD, this::reportUses);
    }
  }

  /** Reports unused shares too, so that those of a deleted or assigned counter are removed. */
  private void reportUses() {
    isReportScheduled = false;
    Map<byte[], Usage> previous = usages;
    usages = new TreeMap<>(UnitKeys.ORDER);
    for (Unit share : leader.getStore().getAllUnits(SystemContexts.SHARES)) {
      Usage usage = previous.getOrDefault(share.key(), new Usage());
      sendReport(share.key(), ShareReport.Kind.USES, usage.useCount);
      usage.useCount = 0;
      usage.isReportedEarly = false;
      usage.isReportedExhausted = false;
      usages.put(share.key(), usage);
      scheduleReport();
    }
  }

  private void sendReport(byte[] encodedKey, ShareReport.Kind kind, long useCount) {
    ShareKey key = decodeKey(encodedKey);
    leader.sendMessage(
        leader.getLinks().getShardLayout().getHashShard(key.context()),
        new ShareReport(key, kind, useCount),
        Urgency.SOON);
  }

  private static ShareKey decodeKey(byte[] key) {
    return ShareKey.readFrom(new ByteReader(key));
  }
}
