package dev.tenure.core.recovery;

import dev.tenure.core.backup.RecoveryTarget.Inspection;
import dev.tenure.core.backup.RecoveryTarget.Location;
import dev.tenure.core.backup.RecoveryTarget.Write;
import dev.tenure.core.deployment.ApplicationKeys;
import dev.tenure.core.request.Caller;
import dev.tenure.core.request.TokenList;
import dev.tenure.core.unit.SystemContexts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Gives every shard the same tokens. A token is revoked if any shard says so. Format 8 records only
 * its absence, which counts on each shard that has lost nothing or, without one, on every shard.
 */
final class TokenRepair {
  private static final Location VERSION =
      new Location(SystemContexts.APPLICATION, ApplicationKeys.VERSION);

  private TokenRepair() {}

  static void repairTokens(RecoverySession session, Map<Integer, Inspection> inspections)
      throws IOException {
    SortedMap<Integer, TokenList> listsByShard = new TreeMap<>();
    inspections.forEach((shard, inspection) -> {
      if (inspection.tokens() != null) {
        listsByShard.put(shard, inspection.tokens());
      }
    });
    List<Integer> installedShards = new ArrayList<>();
    for (int shard : listsByShard.keySet()) {
      // An empty shard, such as one that is being added, says nothing about any token.
      if (session.readUnit(shard, VERSION) != null) {
        installedShards.add(shard);
      }
    }
    if (installedShards.isEmpty()) {
      return;
    }
    TokenList merged = mergeLists(session, installedShards, listsByShard);
    for (Map.Entry<Integer, TokenList> entry : listsByShard.entrySet()) {
      List<Write> writes = new ArrayList<>();
      entry
          .getValue()
          .forEachChange(
              merged,
              (key, oldValue, newValue) ->
                  writes.add(
                      new Write(new Location(SystemContexts.TOKENS, key), oldValue, newValue)));
      session.writeUnits(entry.getKey(), writes);
    }
  }

  private static TokenList mergeLists(
      RecoverySession session,
      List<Integer> installedShards,
      Map<Integer, TokenList> listsByShard) {
    boolean isAllFenced = installedShards.stream().allMatch(session::isFenced);
    List<TokenList> trusted =
        installedShards.stream()
            .filter(shard -> isAllFenced || !session.isFenced(shard))
            .map(listsByShard::get)
            .toList();
    List<Caller> named =
        trusted.getFirst().named().stream()
            .filter(caller -> trusted.stream().allMatch(list -> list.named().contains(caller)))
            .toList();
    return new TokenList(named, List.of())
        .revokeCallers(
            listsByShard.values().stream().flatMap(list -> list.revoked().stream()).toList());
  }
}
