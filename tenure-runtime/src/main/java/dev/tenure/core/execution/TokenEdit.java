package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.request.Caller;
import dev.tenure.core.run.StateView;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The system event that changes {@link SystemContexts#TOKENS} on all shards. It is idempotent. */
public record TokenEdit(List<Caller> added, List<Caller> removed) implements Message {
  public static TokenEdit readFrom(ByteReader reader) {
    return new TokenEdit(reader.readList(Caller::readFrom), reader.readList(Caller::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(added, Caller::writeTo).writeList(removed, Caller::writeTo);
  }

  /**
   * Edits the coordinator's callers, copies them to every shard, and returns them. So an empty edit
   * also brings a recovered shard up to date.
   */
  byte[] applyEdit(Transaction transaction) {
    StateView view = transaction.getView();
    Set<Caller> callers =
        readCallers(
            transaction.openSystemContext(view.getCoordinatorShard(), SystemContexts.TOKENS));
    callers.addAll(added);
    removed.forEach(callers::remove);
    transaction.forEachBatchingMisses(
        IntStream.range(0, StoredShardCount.countShards(transaction)).boxed().toList(),
        shard ->
            storeCallers(transaction.openSystemContext(shard, SystemContexts.TOKENS), callers));
    return new ByteWriter().writeList(List.copyOf(callers), Caller::writeTo).toByteArray();
  }

  /** Gives the coordinator's shard the callers of {@code sourceShard}. */
  public static void copyCallers(Transaction transaction, int sourceShard) {
    storeCallers(
        transaction.openSystemContext(
            transaction.getView().getCoordinatorShard(), SystemContexts.TOKENS),
        readCallers(transaction.openSystemContext(sourceShard, SystemContexts.TOKENS)));
  }

  private static void storeCallers(ContextUnits units, Set<Caller> callers) {
    Set<Caller> stored = readCallers(units);
    for (Caller caller : callers) {
      if (!stored.remove(caller)) {
        units.writeUnit(Caller.createUnitKey(caller.toString()), caller.encode());
      }
    }
    stored.forEach(caller -> units.deleteUnit(Caller.createUnitKey(caller.toString())));
  }

  private static Set<Caller> readCallers(ContextUnits units) {
    Set<Caller> callers = new TreeSet<>(Comparator.comparing(Caller::toString));
    units.forEachUnit(
        Caller.KEY_PREFIX,
        UnitKeys.getPrefixEnd(Caller.KEY_PREFIX),
        unit -> callers.add(Caller.readFrom(new ByteReader(unit.value()))));
    return callers;
  }
}
