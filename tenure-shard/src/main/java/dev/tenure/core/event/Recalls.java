package dev.tenure.core.event;

import dev.tenure.core.access.Correction;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.StandingKeys;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The standing access that one event has been told to recall, because it writes the units. */
final class Recalls {

  private record Location(int shard, ContextKey context) {}

  private final Map<Location, Set<byte[]>> holderKeys = new HashMap<>();

  void addRecall(int shard, Correction correction) {
    holderKeys
        .computeIfAbsent(
            new Location(shard, correction.context()), _ -> new TreeSet<>(UnitKeys.ORDER))
        .add(correction.key());
  }

  /** Adds to {@code contexts} the deletion of each holder unit together with that of its copy. */
  void addClaims(List<ContextClaims> contexts) {
    Map<Integer, List<Claim>> copyClaims = new TreeMap<>();
    contexts.replaceAll(claims -> {
      Set<byte[]> keys = holderKeys.get(new Location(claims.shard(), claims.context()));
      if (keys == null || !claims.hasEffect()) {
        return claims;
      }
      List<Claim> extended = new ArrayList<>(claims.claims());
      for (byte[] holderKey : keys) {
        extended.add(new Claim(holderKey, Guard.ANY, Effect.DELETE));
        byte[] copyKey =
            StandingKeys.createCopyKey(
                claims.shard(), claims.context(), StandingKeys.parseUnitKey(holderKey));
        copyClaims
            .computeIfAbsent(StandingKeys.parseHolderShard(holderKey), _ -> new ArrayList<>())
            .add(new Claim(copyKey, Guard.ANY, Effect.DELETE));
      }
      return new ContextClaims(claims.shard(), claims.context(), claims.level(), extended);
    });
    copyClaims.forEach(
        (shard, claims) -> contexts.add(StandingAccess.createCopyClaims(shard, claims)));
  }
}
