package dev.tenure.core.share;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.ShareKey;
import dev.tenure.core.unit.SplitCounter;
import dev.tenure.core.unit.UnitKeys;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Splits the counters that many prepares of a saturated shard add to. The bounds of a split are
 * those of the guards in a sample of the prepares. Event loop only.
 */
public final class CounterSplitter {
  /** A counter in fewer of the prepares is not common, so its context is spread instead. */
  private static final int MAX_PREPARES_PER_USE = 4;

  /** An exact read of a split counter needs every shard. */
  private static final int MIN_USES_PER_EXACT_CLAIM = 1_024;

  /** Every share starts with room for this many of the largest additions. */
  private static final int MIN_ADDITIONS_PER_SHARE = 4 * ShareMonitor.MIN_ADDITION_COUNT;

  /** A counter that has merged so soon after its split would merge again. */
  private static final long MIN_SPLIT_INTERVAL_NS = 5_000_000_000L;

  /** What the sampled prepares have claimed of one field. */
  private static final class Usage {
    int escrowCount;
    int exactCount;
    long min = Long.MIN_VALUE;
    long max = Long.MAX_VALUE;
    long minDelta;
    long maxDelta;
  }

  private final LeaderTerm leader;
  private final ShareEventStarter starter;

  // The keys of both maps have generation 0.
  private Map<ShareKey, Usage> sample = new LinkedHashMap<>();
  private final Map<ShareKey, Long> splitTimesNs = new HashMap<>();
  private int prepareCount;

  public CounterSplitter(LeaderTerm leader, ShareEventStarter starter) {
    this.leader = leader;
    this.starter = starter;
  }

  /** Adds the {@code contexts} of one prepare to the sample. */
  public void samplePrepare(List<ContextClaims> contexts) {
    prepareCount++;
    for (ContextClaims claims : contexts) {
      for (ClaimCursor claim = leader.borrowCursor().moveTo(claims);
          !claims.context().isSystem() && claim.advance(); ) {
        if (claim.isKeyOfKind(UnitKeys.FIELDS)
            && claim.getKeyLength() == UnitKeys.FIELD_KEY_LENGTH) {
          sampleClaim(claims.context(), claim);
        }
      }
    }
  }

  /** Splits the counters that are common in the sample, and then runs {@code onEnd}. */
  public void splitCounters(Runnable onEnd) {
    splitTimesNs.values().removeIf(timeNs -> leader.getNowNs() - timeNs >= MIN_SPLIT_INTERVAL_NS);
    // Without copies of the marker, every event would still need this shard.
    boolean isUseful =
        leader.isEnabled(Feature.SHARES)
            && leader.isEnabled(Feature.STANDING_ACCESS)
            && !leader.getLinks().isAnyShardSilent();
    List<ShareKey> fields =
        sample.keySet().stream()
            .filter(field ->
                isUseful && isWorthSplitting(field, Objects.requireNonNull(sample.get(field))))
            .toList();
    Set<ShareKey> pendingFields = new HashSet<>(fields);
    for (ShareKey field : fields) {
      Usage usage = Objects.requireNonNull(sample.get(field));
      splitTimesNs.put(field, leader.getNowNs());
      long generation = leader.getEnvironment().random().nextLong();
      starter.startSplit(
          new ShareKey(field.context(), field.fieldId(), generation),
          usage.min,
          usage.max,
          () -> {
            if (pendingFields.remove(field) && pendingFields.isEmpty()) {
              onEnd.run();
            }
          });
    }
    if (fields.isEmpty()) {
      onEnd.run();
    }
  }

  public void discardSample() {
    sample = new LinkedHashMap<>();
    prepareCount = 0;
  }

  private void sampleClaim(ContextKey context, ClaimCursor claim) {
    ShareKey field = ShareKey.of(context, claim.copyKey(), 0);
    if (claim.getGuardTag() != GuardTag.INTERVAL) {
      Usage usage = sample.get(field);
      if (usage != null) {
        usage.exactCount++;
      }
      return;
    }
    Usage usage = sample.computeIfAbsent(field, _ -> new Usage());
    byte[] stored = leader.getStore().getValue(context, claim.copyKey());
    // The guard of a stale plan says nothing about the values near the current one.
    if (claim.holdsFor(stored, 0, stored == null ? 0 : stored.length)) {
      usage.escrowCount++;
      usage.min = Math.max(usage.min, claim.getMin());
      usage.max = Math.min(usage.max, claim.getMax());
      usage.minDelta = Math.min(usage.minDelta, claim.getDelta());
      usage.maxDelta = Math.max(usage.maxDelta, claim.getDelta());
    }
  }

  private boolean isWorthSplitting(ShareKey field, Usage usage) {
    if (usage.escrowCount * MAX_PREPARES_PER_USE < prepareCount
        || usage.escrowCount / MIN_USES_PER_EXACT_CLAIM < usage.exactCount
        || splitTimesNs.containsKey(field)) {
      return false;
    }
    byte[] stored = leader.getStore().getValue(field.context(), field.createFieldKey());
    return CounterCodec.isCounter(stored, 0) && hasRoom(CounterCodec.decode(stored), usage);
  }

  private boolean hasRoom(long value, Usage usage) {
    if (value < usage.min || value > usage.max) {
      return false;
    }
    SplitCounter split =
        SplitCounter.divideRange(
            0, value, usage.min, usage.max, leader.getLinks().getShardLayout().openShardCount());
    return split.minShare() / MIN_ADDITIONS_PER_SHARE <= usage.minDelta
        && split.maxShare() / MIN_ADDITIONS_PER_SHARE >= usage.maxDelta;
  }
}
