package dev.tenure.testkit;

import dev.tenure.core.execution.ShareEvents;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.ShareKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * Splits random counters into shares, which a seed's load is too light to cause. The bounds are
 * random too, since no result may depend on them.
 */
final class RandomSplitter {
  private static final int MAX_SPLITS_PER_SHARD = 8;
  private static final int MAX_DISTANCE_BITS = 11;
  private static final int MIN_PROPORTIONAL_VALUE = 16;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;

  RandomSplitter(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
  }

  void splitCounters() {
    for (int index = 0; index < cluster.getShardCount(); index++) {
      int shard = index;
      cluster.findLeaderLoop(shard).ifPresent(leader -> splitCounters(leader, shard));
    }
  }

  private void splitCounters(SimulatedLoop leader, int shard) {
    UnitStore store = Objects.requireNonNull(leader.getShardHost().getStore(shard));
    List<byte[]> payloads = new ArrayList<>();
    for (ContextKey context : store.getContexts().stream().sorted().toList()) {
      for (Unit unit :
          store.scanUnits(context, UnitKeys.FIELDS, UnitKeys.OWNERS, false, Integer.MAX_VALUE)) {
        if (!context.isSystem()
            && unit.key().length == UnitKeys.FIELD_KEY_LENGTH
            && CounterCodec.isCounter(unit.value(), 0)) {
          payloads.add(drawSplit(context, unit));
        }
      }
    }
    Collections.shuffle(payloads, random);
    for (byte[] payload : payloads.subList(0, Math.min(payloads.size(), MAX_SPLITS_PER_SHARD))) {
      boolean isExclusive = random.nextBoolean();
      leader.execute(
          () -> leader.getShardHost().submitSystemEvent(shard, payload, isExclusive, _ -> {}));
    }
  }

  private byte[] drawSplit(ContextKey context, Unit counter) {
    long value = CounterCodec.decode(counter.value());
    return ShareEvents.encodeSplit(
        ShareKey.of(context, counter.key(), random.nextLong()),
        random.nextInt(16) == 0 ? Long.MIN_VALUE : value - drawDistance(value),
        random.nextInt(16) == 0 ? Long.MAX_VALUE : value + drawDistance(value));
  }

  /** Most distances are below {@code value}, and so often within the bounds of the guards. */
  private long drawDistance(long value) {
    return random.nextInt(8) == 0 || Math.abs(value) < MIN_PROPORTIONAL_VALUE
        ? random.nextLong(2L << random.nextInt(MAX_DISTANCE_BITS))
        : (long) (Math.abs((double) value) * random.nextDouble());
  }
}
