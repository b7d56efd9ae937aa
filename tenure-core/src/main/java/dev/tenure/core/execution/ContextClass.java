package dev.tenure.core.execution;

import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.hook.ContextObject;
import dev.tenure.core.hook.ContextState;
import dev.tenure.core.ownership.ContextCatalog.KeyRange;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A context class, with what runs need beyond its {@link ClassModel}. Thread-safe. */
final class ContextClass {
  final ClassModel model;
  final FieldModel[] fields;
  final long initialLevel;
  final boolean mayHaveMembers;

  /**
   * Everything but the units that are known to hold no context, so that references in a field that
   * a deployment removed are still found.
   */
  final List<KeyRange> memberRanges;

  private final ApplicationCode code;
  private volatile @Nullable Function<ContextState, ContextObject> instantiator;

  ContextClass(ApplicationCode code, ClassModel model, long initialLevel) {
    this.code = code;
    this.model = model;
    this.fields = model.getFields().toArray(FieldModel[]::new);
    this.initialLevel = initialLevel;
    this.mayHaveMembers = model.getFields().stream().anyMatch(FieldModel::mayHoldContexts);
    this.memberRanges = computeMemberRanges(model);
  }

  /** Returns an object that is backed by {@code state}, without running application code. */
  ContextObject createObject(ContextState state) {
    Function<ContextState, ContextObject> function = instantiator;
    if (function == null) {
      function = code.createInstantiator(model.getType());
      instantiator = function;
    }
    return function.apply(state);
  }

  private static List<KeyRange> computeMemberRanges(ClassModel model) {
    List<byte[]> excludedPrefixes = new ArrayList<>();
    for (FieldModel field : model.getFields()) {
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
