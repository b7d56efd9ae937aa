package dev.tenure.core.execution;

import dev.tenure.DuplicateContextException;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.execution.IndexStep.Build;
import dev.tenure.core.execution.IndexStep.Duplicate;
import dev.tenure.core.schema.IndexModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of an {@link IndexStep}. */
final class IndexMaintenance {
  private static final int MAX_ERASED_UNITS = 2_000;

  /** The contexts of these entries may lie on as many shards. */
  private static final int MAX_CHECKED_ENTRIES = 128;

  private final ContextTable table;
  private final Transaction transaction;
  private final IndexStep step;
  private final int ownShard;
  private final List<StoredIndex> currentIndexes;

  /** Those that the step names, unless a deployment has replaced them. */
  private final List<StoredIndex> selectedIndexes;

  IndexMaintenance(ContextTable table, IndexStep step) {
    this.table = table;
    this.transaction = table.getTransaction();
    this.step = step;
    this.ownShard = transaction.getView().getCoordinatorShard();
    this.currentIndexes = table.getCatalog().listIndexes();
    this.selectedIndexes =
        currentIndexes.stream().filter(index -> step.indexes().contains(index.build())).toList();
  }

  byte[] performStep() {
    ByteWriter result = new ByteWriter();
    switch (step.kind()) {
      case LIST_INCOMPLETE ->
          result
              .writeList(listIncomplete(), Build::writeTo)
              .writeBoolean(IndexStates.readAtShard(transaction, ownShard).wasRecovered());
      case ADD_ENTRIES -> result.writeList(addEntries(), Duplicate::writeTo);
      case COMPLETE -> selectedIndexes.forEach(this::markComplete);
      case ERASE_FORMER -> result.writeBoolean(eraseFormerUnits());
      case LIST_UNVERIFIED -> writeUnverified(result);
      case ERASE_STALE ->
          result.writeNullableBytes(
              selectedIndexes.isEmpty() ? null : eraseStaleEntries(selectedIndexes.getFirst()));
      case ERASE_INCOMPLETE ->
          result.writeBoolean(selectedIndexes.stream().anyMatch(this::eraseIfIncomplete));
      case RECORD_COMPLETE -> recordBuilds(/* isVerified= */ false);
      case RECORD_VERIFIED -> recordBuilds(/* isVerified= */ true);
      case COMPLETE_REPAIR -> completeRepair();
    }
    return result.toByteArray();
  }

  private List<Build> listIncomplete() {
    return currentIndexes.stream()
        .filter(index -> !isComplete(index))
        .map(StoredIndex::build)
        .toList();
  }

  private boolean isComplete(StoredIndex index) {
    List<Boolean> marks = new ArrayList<>();
    transaction.forEachBatchingMisses(
        IndexStates.listHashShards(transaction),
        shard -> marks.add(index.isComplete(transaction, shard)));
    return !marks.contains(false);
  }

  private void markComplete(StoredIndex index) {
    for (int shard : IndexStates.listHashShards(transaction)) {
      StoredIndex.openShard(transaction, shard).writeUnit(index.createPrefix(), new byte[] {1});
    }
  }

  private void writeUnverified(ByteWriter result) {
    Collection<IndexStates> allStates = IndexStates.readAtAllShards(transaction).values();
    result
        .writeLong(sumGenerations(allStates))
        .writeList(
            currentIndexes.stream()
                .map(StoredIndex::build)
                .filter(build -> !allStates.stream().allMatch(states -> states.isVerified(build)))
                .toList(),
            Build::writeTo);
  }

  private void completeRepair() {
    readUnchangedStates()
        .keySet()
        .forEach(shard -> IndexStates.EMPTY.writeAtShard(transaction, shard));
    selectedIndexes.forEach(this::markComplete);
  }

  private void recordBuilds(boolean isVerified) {
    List<Build> builds = selectedIndexes.stream().map(StoredIndex::build).toList();
    readUnchangedStates()
        .forEach((shard, states) ->
            states.withBuilds(builds, isVerified).writeAtShard(transaction, shard));
  }

  /** Returns the states by shard, and throws unless they have the step's generation. */
  private Map<Integer, IndexStates> readUnchangedStates() {
    Map<Integer, IndexStates> statesByShard = IndexStates.readAtAllShards(transaction);
    if (sumGenerations(statesByShard.values()) != step.generation()) {
      throw new IllegalStateException(
          "a recovery or another deployment has changed the indexes during their build");
    }
    return statesByShard;
  }

  private static long sumGenerations(Collection<IndexStates> allStates) {
    return allStates.stream().mapToLong(IndexStates::generation).sum();
  }

  private List<Duplicate> addEntries() {
    List<Duplicate> duplicates = new ArrayList<>();
    transaction.forEachBatchingMisses(
        step.contexts(),
        context ->
            forEachIndex(
                context,
                (instance, index) -> {
                  // The command of an earlier release names no index.
                  if (step.indexes().contains(index.build())
                      || (step.indexes().isEmpty() && index.build().epoch() != 0)) {
                    addEntry(instance, index, duplicates);
                  }
                }));
    if (step.indexes().isEmpty() && !duplicates.isEmpty()) {
      throw new DuplicateContextException(duplicates.getFirst().description());
    }
    return duplicates;
  }

  /** Of the contexts with one unique value, each but one finds another's entry first. */
  private void addEntry(ContextInstance instance, StoredIndex index, List<Duplicate> duplicates) {
    String text = IndexChanges.readText(instance, index);
    if (text == null) {
      return;
    }
    String id = instance.getKey().getId();
    IndexChanges changes = table.getIndexChanges();
    StoredIndex.Entry first =
        index.model().isUnique() ? changes.findEntry(index, text, _ -> true) : null;
    if (first != null && !first.id().equals(id)) {
      // Both contexts of a pair can report it, and then do so in the same words.
      List<String> names =
          Stream.of(id, first.id())
              .sorted()
              .map(each -> changes.describeHolder(index, each))
              .toList();
      duplicates.add(
          new Duplicate(
              index.build(),
              IndexChanges.describeDuplicate(index, text, names.getFirst(), names.getLast())));
    }
    index.addEntry(transaction, text, new StoredIndex.Entry(id, instance.getClassId()));
  }

  /** Does nothing if {@code context} is absent, or an instance of a dropped class. */
  private void forEachIndex(ContextKey context, BiConsumer<ContextInstance, StoredIndex> action) {
    ContextUnits units = transaction.openContext(context);
    units.claimHeader();
    ContextClass contextClass =
        units.isResident()
            ? table.getCatalog().findContextClass(units.peekHeader().classId())
            : null;
    if (contextClass != null && contextClass.isConcrete()) {
      ContextInstance instance = table.getInstance(context);
      instance.status = OwnershipCheck.Status.OWNED;
      contextClass.indexes.forEach(index -> action.accept(instance, index));
    }
  }

  /** Returns the start key of the next step, or null after the last entry. */
  private byte @Nullable [] eraseStaleEntries(StoredIndex index) {
    ContextUnits units = StoredIndex.openShard(transaction, ownShard);
    byte[] prefix = index.createPrefix();
    List<Unit> entries =
        units.scanUnits(
            step.startKey().length == 0 ? UnitKeys.getSuccessor(prefix) : step.startKey(),
            UnitKeys.getPrefixEnd(prefix),
            /* isDescending= */ false,
            MAX_CHECKED_ENTRIES);
    transaction.forEachBatchingMisses(
        entries,
        entry -> {
          if (!matchesContext(index.build(), entry)) {
            units.deleteUnit(entry.key());
          }
        });
    return entries.size() < MAX_CHECKED_ENTRIES
        ? null
        : UnitKeys.getSuccessor(entries.getLast().key());
  }

  /** An entry with only a wrong class matches, since {@link #addEntry} replaces it. */
  private boolean matchesContext(Build build, Unit entry) {
    String id = StoredIndex.Entry.decode(entry).id();
    List<byte[]> expectedKeys = new ArrayList<>();
    forEachIndex(
        new ContextKey(IndexModel.getRootId(build.indexId()), id),
        (instance, index) -> {
          String text = index.build().equals(build) ? IndexChanges.readText(instance, index) : null;
          if (text != null) {
            expectedKeys.add(index.createKey(text, id));
          }
        });
    return expectedKeys.stream().anyMatch(key -> Arrays.equals(key, entry.key()));
  }

  private boolean eraseIfIncomplete(StoredIndex index) {
    byte[] prefix = index.createPrefix();
    if (index.isComplete(transaction, ownShard)
        || !eraseSomeUnits(prefix, UnitKeys.getPrefixEnd(prefix))) {
      return false;
    }
    IndexStates.readAtShard(transaction, ownShard)
        .withoutVerification(List.of(index.build()))
        .writeAtShard(transaction, ownShard);
    return true;
  }

  private boolean eraseFormerUnits() {
    List<byte[]> prefixes =
        new ArrayList<>(currentIndexes.stream().map(StoredIndex::createPrefix).toList());
    prefixes.sort(UnitKeys::compare);
    prefixes.add(UnitKeys.END);
    byte[] from = UnitKeys.ENTRIES;
    for (byte[] prefix : prefixes) {
      if (eraseSomeUnits(from, prefix)) {
        return true;
      }
      from = UnitKeys.getPrefixEnd(prefix);
    }
    return false;
  }

  private boolean eraseSomeUnits(byte[] from, byte[] to) {
    ContextUnits units = StoredIndex.openShard(transaction, ownShard);
    List<Unit> erased = units.scanUnits(from, to, /* isDescending= */ false, MAX_ERASED_UNITS);
    erased.forEach(unit -> units.deleteUnit(unit.key()));
    return !erased.isEmpty();
  }
}
