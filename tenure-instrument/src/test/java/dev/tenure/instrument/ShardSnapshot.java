package dev.tenure.instrument;

import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** An immutable state of a cluster with one shard. */
final class ShardSnapshot implements StateView {
  private final Map<ContextKey, NavigableMap<byte[], byte[]>> unitsByContext = new HashMap<>();

  boolean satisfiesGuards(Footprint footprint) {
    return footprint.contexts().stream()
        .allMatch(part ->
            part.claims().stream().allMatch(claim -> satisfiesGuard(part.context(), claim)));
  }

  ShardSnapshot applyEffects(Footprint footprint) {
    ShardSnapshot next = new ShardSnapshot();
    next.unitsByContext.putAll(unitsByContext);
    for (ContextClaims part : footprint.contexts()) {
      NavigableMap<byte[], byte[]> units = new TreeMap<>(getUnits(part.context()));
      part.claims()
          .forEach(claim ->
              units.compute(claim.key(), (_, value) -> Effect.applyTo(claim.effect(), value)));
      next.unitsByContext.put(part.context(), units);
    }
    return next;
  }

  @Override
  public ShardLayout getShardLayout() {
    return ShardLayout.of(1);
  }

  @Override
  public int getCoordinatorShard() {
    return 0;
  }

  @Override
  public boolean isPlacedByOwnership() {
    return true;
  }

  @Override
  public int locateContext(ContextKey context) {
    return 0;
  }

  @Override
  public byte[] readUnit(int shard, ContextKey context, byte[] key) {
    return getUnits(context).get(key);
  }

  @Override
  public byte[] readUnitOrAssume(int shard, ContextKey context, byte[] key, byte[] assumed) {
    return readUnit(shard, context, key);
  }

  @Override
  public List<Unit> scanUnits(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    NavigableMap<byte[], byte[]> range = getUnits(context).subMap(from, true, to, false);
    return (isDescending ? range.descendingMap() : range)
        .entrySet().stream()
            .limit(limit)
            .map(entry -> new Unit(entry.getKey(), entry.getValue()))
            .toList();
  }

  @Override
  public void prefetchContext(ContextKey context) {}

  private boolean satisfiesGuard(ContextKey context, Claim claim) {
    if (claim.guard() instanceof Guard.Range range) {
      return Arrays.equals(
          range.digest(),
          Digests.digestUnits(
              scanUnits(0, context, claim.key(), range.end(), false, Integer.MAX_VALUE)));
    }
    return Guard.holdsFor(claim.guard(), readUnit(0, context, claim.key()));
  }

  private NavigableMap<byte[], byte[]> getUnits(ContextKey context) {
    return unitsByContext.getOrDefault(context, new TreeMap<>(UnitKeys::compare));
  }
}
