package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A system event that builds an index which a deployment has added, or erases one that it has
 * removed. Each is idempotent.
 *
 * @param indexes those of a {@link Kind#COMPLETE}
 * @param contexts those of an {@link Kind#ADD_ENTRIES}
 */
public record IndexStep(Kind kind, List<Build> indexes, List<ContextKey> contexts)
    implements Message {
  private static final int MAX_ERASED_UNITS = 2_000;

  /** What the step does. */
  public enum Kind {
    /** Returns the list of the {@link Build}s that are not complete. */
    LIST_INCOMPLETE,
    /** Adds the contexts' entries to every index that a deployment has added. */
    ADD_ENTRIES,
    /** Marks indexes as complete, if they still have their epochs. */
    COMPLETE,
    /** Erases some units of former indexes on its shard, and returns whether there were any. */
    ERASE_FORMER
  }

  /** One epoch of an index. */
  public record Build(long indexId, int epoch) {
    public static Build readFrom(ByteReader reader) {
      return new Build(reader.readLong(), reader.readVarInt());
    }

    void writeTo(ByteWriter writer) {
      writer.writeLong(indexId).writeVarInt(epoch);
    }
  }

  public static IndexStep of(Kind kind) {
    return new IndexStep(kind, List.of(), List.of());
  }

  public static IndexStep readFrom(ByteReader reader) {
    return new IndexStep(
        reader.readEnum(Kind.values()),
        reader.readList(Build::readFrom),
        reader.readList(ContextKey::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeEnum(kind)
        .writeList(indexes, Build::writeTo)
        .writeList(contexts, ContextKey::writeTo);
  }

  byte[] performStep(ContextTable table) {
    Transaction transaction = table.getTransaction();
    List<StoredIndex> current = table.getCatalog().listIndexes();
    ByteWriter result = new ByteWriter();
    switch (kind) {
      case LIST_INCOMPLETE ->
          result.writeList(
              current.stream()
                  .filter(index -> !isComplete(index, transaction))
                  .map(IndexStep::describeBuild)
                  .toList(),
              Build::writeTo);
      case ADD_ENTRIES -> addEntries(table);
      case COMPLETE ->
          current.stream()
              .filter(index -> indexes.contains(describeBuild(index)))
              .forEach(index -> markComplete(index, transaction));
      case ERASE_FORMER -> result.writeBoolean(eraseFormerUnits(current, transaction));
    }
    return result.toByteArray();
  }

  private static Build describeBuild(StoredIndex index) {
    return new Build(index.model().id(), index.epoch());
  }

  private static List<Integer> listHashShards(Transaction transaction) {
    return IntStream.range(0, transaction.getView().getShardLayout().hashShardCount())
        .boxed()
        .toList();
  }

  private static boolean isComplete(StoredIndex index, Transaction transaction) {
    List<Boolean> marks = new ArrayList<>();
    transaction.forEachBatchingMisses(
        listHashShards(transaction), shard -> marks.add(index.isComplete(transaction, shard)));
    return !marks.contains(false);
  }

  private static void markComplete(StoredIndex index, Transaction transaction) {
    for (int shard : listHashShards(transaction)) {
      StoredIndex.openShard(transaction, shard).writeUnit(index.createPrefix(), new byte[] {1});
    }
  }

  private void addEntries(ContextTable table) {
    table
        .getTransaction()
        .forEachBatchingMisses(
            contexts,
            context -> {
              ContextUnits units = table.getTransaction().openContext(context);
              units.claimHeader();
              ContextClass contextClass =
                  units.isResident()
                      ? table.getCatalog().findContextClass(units.peekHeader().classId())
                      : null;
              for (StoredIndex index :
                  contextClass == null ? List.<StoredIndex>of() : contextClass.indexes) {
                if (index.epoch() != 0) {
                  ContextInstance instance = table.getInstance(context);
                  instance.status = OwnershipCheck.Status.OWNED;
                  table.getIndexChanges().trackNewField(instance, index);
                }
              }
            });
    table.finishIndexChanges();
  }

  private static boolean eraseFormerUnits(List<StoredIndex> current, Transaction transaction) {
    ContextUnits units =
        StoredIndex.openShard(transaction, transaction.getView().getCoordinatorShard());
    List<byte[]> prefixes =
        new ArrayList<>(current.stream().map(StoredIndex::createPrefix).toList());
    prefixes.sort(UnitKeys::compare);
    prefixes.add(UnitKeys.END);
    byte[] from = UnitKeys.ENTRIES;
    for (byte[] prefix : prefixes) {
      List<Unit> former =
          units.scanUnits(from, prefix, /* isDescending= */ false, MAX_ERASED_UNITS);
      if (!former.isEmpty()) {
        former.forEach(unit -> units.deleteUnit(unit.key()));
        return true;
      }
      from = UnitKeys.getPrefixEnd(prefix);
    }
    return false;
  }
}
