package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.request.Caller;
import dev.tenure.core.request.TokenList;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The system event that changes {@link SystemContexts#TOKENS} on all shards. It is idempotent, and
 * copies nothing between them. Adding {@link Caller#SHARED} revokes it, and removing reinstates it.
 */
public record TokenEdit(List<Caller> added, List<Caller> removed) implements Message {
  public static TokenEdit readFrom(ByteReader reader) {
    return new TokenEdit(reader.readList(Caller::readFrom), reader.readList(Caller::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(added, Caller::writeTo).writeList(removed, Caller::writeTo);
  }

  /** Returns the named tokens that any shard admits, and the shared one if none does. */
  byte[] applyEdit(Transaction transaction, int activeVersion) {
    List<Caller> admitted = selectCallers(added, removed);
    List<Caller> revoked = selectCallers(removed, added);
    Set<Caller> callers = new TreeSet<>(Comparator.comparing(Caller::toString));
    transaction.forEachBatchingMisses(
        IntStream.range(0, StoredShardCount.countShards(transaction)).boxed().toList(),
        shard -> {
          TokenList list = readTokens(transaction, shard);
          TokenList next = list.admitCallers(admitted).revokeCallers(revoked);
          writeTokens(
              transaction,
              shard,
              list,
              activeVersion >= ClusterVersion.VERSION_9 ? next : next.omitNamedRevocations());
          callers.addAll(next.listValidCallers());
        });
    if (!callers.remove(Caller.SHARED)) {
      callers.add(Caller.SHARED);
    }
    return new ByteWriter().writeList(List.copyOf(callers), Caller::writeTo).toByteArray();
  }

  /** Gives the coordinator's shard the tokens of {@code sourceShard}. */
  public static void copyCallers(Transaction transaction, int sourceShard) {
    TokenList source = readTokens(transaction, sourceShard);
    updateTokens(transaction, transaction.getView().getCoordinatorShard(), _ -> source);
  }

  static TokenList readTokens(Transaction transaction, int shard) {
    List<Unit> units = new ArrayList<>();
    transaction
        .openSystemContext(shard, SystemContexts.TOKENS)
        .forEachUnit(UnitKeys.ENTRIES, UnitKeys.END, units::add);
    return TokenList.ofUnits(units);
  }

  /** Returns the new list of {@code shard}. */
  static TokenList updateTokens(
      Transaction transaction, int shard, UnaryOperator<TokenList> change) {
    TokenList list = readTokens(transaction, shard);
    TokenList next = change.apply(list);
    writeTokens(transaction, shard, list, next);
    return next;
  }

  private static void writeTokens(
      Transaction transaction, int shard, TokenList list, TokenList next) {
    ContextUnits units = transaction.openSystemContext(shard, SystemContexts.TOKENS);
    list.forEachChange(
        next,
        (key, _, value) -> {
          if (value == null) {
            units.deleteUnit(key);
          } else {
            units.writeUnit(key, value);
          }
        });
  }

  private static List<Caller> selectCallers(List<Caller> namedSource, List<Caller> sharedSource) {
    return Stream.concat(
            namedSource.stream().filter(caller -> !caller.equals(Caller.SHARED)),
            sharedSource.stream().filter(Caller.SHARED::equals))
        .toList();
  }
}
