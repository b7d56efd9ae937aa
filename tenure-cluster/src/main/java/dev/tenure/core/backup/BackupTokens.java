package dev.tenure.core.backup;

import dev.tenure.core.request.Caller;
import dev.tenure.core.request.TokenList;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The tokens in a backup. A restore makes none of them valid, since any may have been revoked
 * afterwards.
 */
public final class BackupTokens {
  private final Map<Integer, Map<byte[], Unit>> unitsByShard = new TreeMap<>();

  void recordWrite(int shard, byte[] key, byte @Nullable [] value) {
    Map<byte[], Unit> units =
        unitsByShard.computeIfAbsent(shard, _ -> new TreeMap<>(UnitKeys.ORDER));
    if (value == null) {
      units.remove(key);
    } else {
      units.put(key, new Unit(key, value));
    }
  }

  /** Returns the named tokens that were valid at the time of the backup. */
  public List<Caller> listNamedCallers() {
    TokenList union = mergeLists();
    return union.revokeCallers(union.revoked()).named();
  }

  /** Such a revocation is independent of the credentials, as in a running cluster. */
  public boolean isSharedTokenRevoked() {
    return mergeLists().revoked().contains(Caller.SHARED);
  }

  private TokenList mergeLists() {
    return TokenList.ofUnits(
        unitsByShard.values().stream().flatMap(units -> units.values().stream()).toList());
  }
}
