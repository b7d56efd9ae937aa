package dev.tenure.core.execution;

import dev.tenure.DuplicateContextException;
import dev.tenure.core.listing.IndexQuery;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Keeps the indexes equal to the fields in one run, and looks values up. */
final class IndexChanges {
  private static final int SKIPPED_ENTRIES_PER_READ = 4_096;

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
    if (!index.isComplete(
        transaction, IndexQuery.selectShard(text, transaction.getView().getShardLayout()))) {
      throw new IllegalStateException(
          "the index of "
              + index.model().field()
              + " is incomplete until the 'tenure deploy' that has added it succeeds");
    }
    updateEntries();
    List<StoredIndex.Entry> entries = listVisibleEntries(index, text, query, isVisible);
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

  private List<StoredIndex.Entry> listVisibleEntries(
      StoredIndex index, String text, IndexQuery query, IntPredicate isVisible) {
    List<StoredIndex.Entry> visible = new ArrayList<>();
    String afterId = query.afterId();
    for (int limit = query.limit(); ; limit = Math.max(limit, SKIPPED_ENTRIES_PER_READ)) {
      List<StoredIndex.Entry> entries = index.listEntries(transaction, text, afterId, limit);
      entries.stream()
          .filter(entry -> isVisible.test(entry.classId()))
          .limit(query.limit() - visible.size())
          .forEach(visible::add);
      if (entries.size() < limit || visible.size() == query.limit()) {
        return visible;
      }
      afterId = entries.getLast().id();
    }
  }

  private static StoredIndex findIndex(ContextClass contextClass, String fieldName) {
    List<String> names =
        contextClass.indexes.stream().map(index -> index.model().field().getName()).toList();
    if (!names.contains(fieldName)) {
      throw new IllegalArgumentException(
          "%s has no @Indexed field '%s'; it has %s"
              .formatted(contextClass.model, fieldName, names));
    }
    return contextClass.indexes.get(names.lastIndexOf(fieldName));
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
    ContextKey context = value.instance.getKey();
    for (StoredIndex.Entry entry : value.index.listEntries(transaction, value.text, null, 2)) {
      if (!entry.id().equals(context.getId())) {
        throw new DuplicateContextException(
            "%s is unique, but %s and %s have the value '%s'"
                .formatted(
                    value.index.model().field(),
                    table
                        .getCatalog()
                        .describeContext(new ContextKey(context.getClassId(), entry.id())),
                    value.instance,
                    value.text));
      }
    }
  }

  private static @Nullable String readText(ContextInstance instance, StoredIndex index) {
    Object value = instance.readExactValue(index.model().field());
    return value == null ? null : value.toString();
  }
}
