package dev.tenure.core.execution;

import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.hook.ContextObject;
import dev.tenure.core.hook.ContextState;
import dev.tenure.core.ownership.ContextCatalog.KeyRange;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.schema.IndexModel;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.Instances;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A context class, with what runs need beyond its {@link ClassModel}. Thread-safe. */
final class ContextClass {
  final ClassModel model;
  final FieldModel[] fields;

  /** The ids of the fields that {@link Drop.Kind#ADDED_COLLECTION} describes. */
  final List<Integer> addedCollectionIds;

  /** The ids of the fields that {@link Drop.Kind#RETIRED_COLLECTION} describes. */
  final List<Integer> retiredCollectionIds;

  final List<StoredIndex> indexes;

  /** By field index; null if the class has no index. */
  private final @Nullable StoredIndex @Nullable [] indexesByField;

  final long initialLevel;
  final boolean mayHaveMembers;

  /**
   * Whether a key of this class can belong to an instance of another class, or of a dropped one.
   */
  final boolean isPolymorphic;

  /**
   * Everything but the units that are known to hold no context, so that references in a field that
   * a deployment removed are still found.
   */
  final List<KeyRange> memberRanges;

  /** An object without a state, which creates the others. A race allocates two equivalent ones. */
  private @Nullable ContextObject prototype;

  ContextClass(ApplicationCode code, ClassModel model, long initialLevel, VersionHistory history) {
    List<Drop> drops = history.drops();

    this.model = model;
    this.isPolymorphic =
        model.hasSubclasses()
            || drops.stream()
                .anyMatch(
                    drop -> drop.kind() == Drop.Kind.CLASS && drop.memberId() == model.getId());
    // A value of an earlier version can hold undeclared contexts, whose edges a write has to
    // remove.
    this.fields =
        model.getFields().stream()
            .map(field ->
                Drop.hasDroppedMembers(field, drops)
                        || drops.contains(
                            new Drop(Drop.Kind.FORMER_OWNER, model.getId(), field.getId()))
                    ? field.withUndeclaredMembers(code.getSchema().getCodecs())
                    : field)
            .map(field ->
                drops.contains(new Drop(Drop.Kind.ERASED_FIELD, model.getId(), field.getId()))
                    ? field.withoutFinal(code.getSchema().getCodecs())
                    : field)
            .toArray(FieldModel[]::new);
    this.addedCollectionIds = listFieldIds(drops, Drop.Kind.ADDED_COLLECTION, model);
    this.retiredCollectionIds = listFieldIds(drops, Drop.Kind.RETIRED_COLLECTION, model);
    this.indexes =
        Arrays.stream(fields)
            .map(field -> IndexModel.findIndex(model, field))
            .filter(Objects::nonNull)
            .map(index -> StoredIndex.of(index, history))
            .toList();
    @Nullable StoredIndex[] byField = new StoredIndex[fields.length];
    indexes.forEach(index -> byField[index.model().field().getIndex()] = index);
    this.indexesByField = indexes.isEmpty() ? null : byField;
    this.initialLevel = initialLevel;
    this.mayHaveMembers = Arrays.stream(fields).anyMatch(FieldModel::mayHoldContexts);
    this.memberRanges = computeMemberRanges(fields);
  }

  boolean isConcrete() {
    return !Modifier.isAbstract(model.getType().getModifiers());
  }

  @Nullable StoredIndex findIndex(int fieldIndex) {
    return indexesByField == null ? null : indexesByField[fieldIndex];
  }

  boolean isAddedCollection(FieldModel field) {
    return !addedCollectionIds.isEmpty() && addedCollectionIds.contains(field.getId());
  }

  /** Returns an object that is backed by {@code state}, without running application code. */
  ContextObject createObject(ContextState state) {
    return getPrototype().tenure$createObject(state);
  }

  ContextObject getPrototype() {
    ContextObject object = prototype;
    if (object == null) {
      object = (ContextObject) Instances.allocate(model.getType());
      prototype = object;
    }
    return object;
  }

  private static List<Integer> listFieldIds(List<Drop> drops, Drop.Kind kind, ClassModel model) {
    return drops.stream()
        .filter(drop -> drop.kind() == kind && drop.classId() == model.getId())
        .map(Drop::memberId)
        .toList();
  }

  private static List<KeyRange> computeMemberRanges(FieldModel[] fields) {
    List<byte[]> excludedPrefixes = new ArrayList<>();
    for (FieldModel field : fields) {
      boolean isCollection = field.getKind() == FieldKind.COLLECTION;
      // Guarding a constant conflicts with nothing, and excluding it would cost a range.
      boolean isConstant = field.isFinal() && field.getKind() != FieldKind.MUTABLE_VALUE;
      if (isCollection || (!field.mayHoldContexts() && !isConstant)) {
        excludedPrefixes.add(field.getUnitKey());
      }
      if (isCollection && !field.mayHoldContexts()) {
        excludedPrefixes.add(UnitKeys.createEntryPrefix(field.getId()));
      }
    }
    excludedPrefixes.add(UnitKeys.OWNERS);
    excludedPrefixes.add(UnitKeys.END);
    excludedPrefixes.sort(UnitKeys::compare);
    List<KeyRange> ranges = new ArrayList<>();
    byte[] from = UnitKeys.FIELDS;
    for (byte[] prefix : excludedPrefixes) {
      ranges.add(new KeyRange(from, prefix));
      from = UnitKeys.getPrefixEnd(prefix);
    }
    return ranges;
  }
}
