package dev.tenure.core.execution;

import dev.tenure.DuplicateContextException;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.hook.AbortReason;
import dev.tenure.core.listing.IndexQuery;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.schema.IndexModel;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.StoredNames;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the indexes equal to the fields in one run, and looks values up. */
final class IndexChanges {
  private static final int MAX_PAGE_ENTRIES = 4_096;
  private static final int INCOMPLETE_RETRY_AFTER_MS = 1_000;

  /** The value of one indexed field, as its index has it. */
  private static final class IndexedValue {
    final ContextInstance instance;
    final StoredIndex index;
    @Nullable String text;

    IndexedValue(ContextInstance instance, StoredIndex index, @Nullable String text) {
      this.instance = instance;
      this.index = index;
      this.text = text;
    }
  }

  /** A failed constructor may leave two instances with one key, so this has the instance. */
  private record FieldKey(ContextInstance instance, long indexId) {}

  private final ContextTable table;
  private final Transaction transaction;

  private final Map<FieldKey, IndexedValue> trackedValues = new HashMap<>();

  /** The fields that may have changed since the last {@link #updateEntries}. */
  private Set<IndexedValue> changedValues = new LinkedHashSet<>();

  private final Set<IndexedValue> addedUniqueValues = new LinkedHashSet<>();

  IndexChanges(ContextTable table) {
    this.table = table;
    this.transaction = table.getTransaction();
  }

  /**
   * Returns the refusal for {@link AbortReason#INCOMPLETE_INDEX}, with a cause that all clients
   * know.
   */
  static Refusal createRefusal(String reason) {
    return RefusalCause.ABORTED.createRefusal(reason).withRetryAfterMs(INCOMPLETE_RETRY_AFTER_MS);
  }

  /** Call it before each change of the field of {@code index}, or of the context's existence. */
  void trackField(ContextInstance instance, StoredIndex index) {
    changedValues.add(
        trackedValues.computeIfAbsent(
            new FieldKey(instance, index.model().id()),
            _ -> new IndexedValue(instance, index, readText(instance, index))));
  }

  /** Tracks a field that has no entry yet, or may have none. */
  void trackNewField(ContextInstance instance, StoredIndex index) {
    changedValues.add(
        trackedValues.computeIfAbsent(
            new FieldKey(instance, index.model().id()),
            _ -> new IndexedValue(instance, index, null)));
  }

  /** Writes the run's entries, and throws if a unique value then has two. */
  void finishChanges() {
    updateEntries();
    transaction.forEachBatchingMisses(addedUniqueValues, this::requireUnique);
  }

  /**
   * Returns the instances of the class that have the value, with this run's changes. Neither the
   * ids nor the cursor name an instance whose class id fails {@code isVisible}.
   */
  IndexQuery.Page findContexts(IndexQuery query, IntPredicate isVisible) {
    ContextClass contextClass = table.getCatalog().getContextClass(query.classId());
    StoredIndex index = findIndex(contextClass, query.fieldName());
    String text = index.model().normalizeText(query.text());
    requireComplete(index, text);
    updateEntries();
    List<StoredIndex.Entry> entries =
        listEntries(
            index, text, query.afterId(), query.limit(), entry -> isVisible.test(entry.classId()));
    List<String> ids =
        entries.stream()
            .filter(entry ->
                contextClass
                    .model
                    .getType()
                    .isAssignableFrom(
                        table.getCatalog().getContextClass(entry.classId()).model.getType()))
            .map(StoredIndex.Entry::id)
            .toList();
    return new IndexQuery.Page(ids, entries.size() < query.limit() ? null : entries.getLast().id());
  }

  /**
   * Returns the first {@code limit} entries of {@code text} after that of {@code afterId} which
   * {@code filter} accepts, among those of current classes. It reads them in pages, so that no
   * single scan or fetch grows with their number.
   */
  private List<StoredIndex.Entry> listEntries(
      StoredIndex index,
      String text,
      @Nullable String afterId,
      int limit,
      Predicate<StoredIndex.Entry> filter) {
    // As objects, the matches of a few look-ups that reach the limit would fill a small heap.
    ByteWriter accepted = new ByteWriter();
    int acceptedCount = 0;
    String previousId = afterId;
    int readCount = 0;
    for (int pageSize = Math.clamp(limit, 2, MAX_PAGE_ENTRIES); ; pageSize = MAX_PAGE_ENTRIES) {
      List<StoredIndex.Entry> page = index.listEntries(transaction, text, previousId, pageSize);
      for (StoredIndex.Entry entry : page) {
        if (acceptedCount < limit && isCurrent(entry) && filter.test(entry)) {
          entry.writeTo(accepted);
          acceptedCount++;
        }
      }
      readCount += page.size();
      if (readCount > Transaction.MAX_UNITS) {
        throw table
            .getScope()
            .abort(
                AbortReason.LIMIT_EXCEEDED,
                "a look-up by %s reads more than %d matches; let a client read them in pages"
                    .formatted(index.model().field(), Transaction.MAX_UNITS));
      } else if (page.size() < pageSize || acceptedCount == limit) {
        ByteReader reader = new ByteReader(accepted.toByteArray());
        return Stream.generate(() -> StoredIndex.Entry.readFrom(reader))
            .limit(acceptedCount)
            .toList();
      }
      previousId = page.getLast().id();
    }
  }

  /** Returns the first of the entries that {@link #listEntries} would, if any. */
  StoredIndex.@Nullable Entry findEntry(
      StoredIndex index, String text, Predicate<StoredIndex.Entry> filter) {
    List<StoredIndex.Entry> entries = listEntries(index, text, null, 1, filter);
    return entries.isEmpty() ? null : entries.getFirst();
  }

  /** Names the context with {@code id} by the topmost class of {@code index}. */
  String describeHolder(StoredIndex index, String id) {
    int rootId = IndexModel.getRootId(index.model().id());
    return table.getCatalog().describeContext(new ContextKey(rootId, id));
  }

  static String describeDuplicate(
      StoredIndex index, String text, String firstName, String secondName) {
    return "%s is unique, but %s and %s have the value '%s'"
        .formatted(index.model().field(), firstName, secondName, text);
  }

  /** The entries of a dropped class count as absent from the switch on, until they are erased. */
  private boolean isCurrent(StoredIndex.Entry entry) {
    ContextClass contextClass = table.getCatalog().findContextClass(entry.classId());
    return contextClass != null && contextClass.isConcrete();
  }

  private void requireComplete(StoredIndex index, String text) {
    int shard = IndexQuery.selectShard(text, transaction.getView().getShardLayout());
    if (!IndexStates.tryDeferMiss(transaction, shard) && !index.isComplete(transaction, shard)) {
      throw table
          .getScope()
          .abort(
              AbortReason.INCOMPLETE_INDEX,
              "the index of "
                  + index.model().field()
                  + " is incomplete until 'tenure deploy' has built it");
    }
  }

  /** An older client passes the name that a renamed field has kept as its stored name. */
  private static StoredIndex findIndex(ContextClass contextClass, String fieldName) {
    List<String> names =
        contextClass.indexes.stream().map(index -> index.model().field().getName()).toList();
    if (names.contains(fieldName)) {
      return contextClass.indexes.get(names.lastIndexOf(fieldName));
    }
    return contextClass.indexes.stream()
        .filter(index -> index.model().field().getId() == StoredNames.computeId(fieldName))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "%s has no @Indexed field '%s'; it has %s"
                    .formatted(contextClass.model, fieldName, names)));
  }

  private void updateEntries() {
    changedValues.forEach(this::updateEntry);
    changedValues = new LinkedHashSet<>();
  }

  private void updateEntry(IndexedValue value) {
    transaction.countSteps(1);
    String text = value.instance.isDiscarded() ? null : readText(value.instance, value.index);
    if (Objects.equals(text, value.text)) {
      return;
    }
    String id = value.instance.getKey().getId();
    if (value.text != null) {
      value.index.removeEntry(transaction, value.text, id);
    }
    if (text != null) {
      value.index.addEntry(
          transaction, text, new StoredIndex.Entry(id, value.instance.getClassId()));
      if (value.index.model().isUnique()) {
        addedUniqueValues.add(value);
      }
    }
    value.text = text;
  }

  private void requireUnique(IndexedValue value) {
    if (value.text == null) {
      return;
    }
    String id = value.instance.getKey().getId();
    StoredIndex.Entry other = findEntry(value.index, value.text, entry -> !entry.id().equals(id));
    requireComplete(value.index, value.text);
    if (other != null) {
      throw new DuplicateContextException(
          describeDuplicate(
              value.index,
              value.text,
              describeHolder(value.index, other.id()),
              value.instance.toString()));
    }
  }

  static @Nullable String readText(ContextInstance instance, StoredIndex index) {
    Object value = instance.readExactValue(index.model().field());
    return value == null ? null : value.toString();
  }
}
