package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.request.Caller;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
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

  /** Returns the callers that any shard then has, since a recovery can lose one shard's edit. */
  byte[] applyEdit(Transaction transaction) {
    SortedSet<Caller> callers = new TreeSet<>(Comparator.comparing(Caller::toString));
    transaction.forEachBatchingMisses(
        IntStream.range(0, transaction.getView().getShardLayout().shardCount()).boxed().toList(),
        shard -> {
          ContextUnits units = transaction.openSystemContext(shard, SystemContexts.TOKENS);
          added.forEach(
              caller -> units.writeUnit(Caller.createUnitKey(caller.toString()), caller.encode()));
          removed.forEach(caller -> units.deleteUnit(Caller.createUnitKey(caller.toString())));
          units.forEachUnit(
              Caller.KEY_PREFIX,
              UnitKeys.getPrefixEnd(Caller.KEY_PREFIX),
              unit -> callers.add(Caller.readFrom(new ByteReader(unit.value()))));
        });
    return new ByteWriter().writeList(List.copyOf(callers), Caller::writeTo).toByteArray();
  }
}
