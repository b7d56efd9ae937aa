package dev.tenure.core.execution;

import dev.tenure.core.collection.CollectionField;
import dev.tenure.core.collection.CollectionHost;
import dev.tenure.core.collection.SiblingFields;
import dev.tenure.core.escrow.Counter;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.AliasDetector;
import dev.tenure.core.value.Members;
import dev.tenure.core.value.ValueCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one context in one run, each decoded from its unit at the first use.
 *
 * <p>Assignments are encoded at once. Code can also change a mutable value in place, which only
 * {@link #flushMutableValues} finds, by encoding the value again.
 */
final class ContextFields implements SiblingFields {
  private final CollectionHost host;
  private final ContextUnits units;
  private final ContextClass contextClass;
  private final boolean isViewAtomic;

  /**
   * By field index: the value, {@link Counter} or {@link CollectionField}, unless unread or null.
   */
  private final @Nullable Object[] slots;

  /** A bit for each of the first 64 fields that has held only the empty container of its unit. */
  private long emptyContainerBits;

  /**
   * Creates the fields with none loaded.
   *
   * @param isViewAtomic whether the view cannot change during the run. Only then is a final field
   *     certain to belong to the incarnation in the header, and read without a claim
   */
  ContextFields(
      CollectionHost host, ContextUnits units, ContextClass contextClass, boolean isViewAtomic) {
    this.host = host;
    this.units = units;
    this.contextClass = contextClass;
    this.isViewAtomic = isViewAtomic;
    this.slots = new Object[contextClass.fields.length];
  }

  @Override
  public List<FieldModel> listFields() {
    return contextClass.model.getFields();
  }

  @Override
  public @Nullable Object peekField(FieldModel field) {
    Object slot = slots[field.getIndex()];
    return slot instanceof CollectionField collection ? collection.peekView() : slot;
  }

  @Override
  public @Nullable Object readField(FieldModel field) {
    if (field.getKind() == FieldKind.COLLECTION) {
      return getCollection(field).getView();
    }
    Object value = slots[field.getIndex()];
    if (value == null) {
      boolean isConstant =
          isViewAtomic && field.isFinal() && field.getKind() != FieldKind.MUTABLE_VALUE;
      value =
          isConstant
              ? units.decodeConstant(field.getUnitKey(), field.getCodec(), host)
              : units.decodeUnit(field.getUnitKey(), field.getCodec(), host);
      slots[field.getIndex()] = value;
      if (field.getKind() == FieldKind.MUTABLE_VALUE && field.getCodec().isEmptyContainer(value)) {
        emptyContainerBits |= getFieldBit(field);
      }
    }
    return value;
  }

  void writeField(FieldModel field, @Nullable Object value) {
    if (field.getKind() == FieldKind.COLLECTION) {
      getCollection(field).assign(value, !RunScope.getCurrent().takeUnaliasedValue(value));
    } else {
      storeValue(field, field.getCodec().encode(value, host));
      slots[field.getIndex()] = value;
    }
  }

  Counter getCounter(FieldModel field) {
    if (slots[field.getIndex()] instanceof Counter counter) {
      return counter;
    }
    Counter counter = units.openCounter(field.getUnitKey());
    if (counter.peekValue() != (int) counter.peekValue()
        && field.getField().getType() == int.class) {
      // The view is stale, and the code sees a truncated value, to which no interval applies.
      var _ = counter.readExact("a cached value outside the range of an int");
    }
    slots[field.getIndex()] = counter;
    return counter;
  }

  /** Writes back every mutable value that the run has loaded. An unchanged one has no effect. */
  void flushMutableValues(AliasDetector aliases) {
    // A new context also records which collection fields it has left unassigned.
    boolean isNew = units.isNew();
    if (isNew) {
      for (int fieldId : contextClass.retiredCollectionIds) {
        CollectionField.storeUnassignedLayout(fieldId, host);
      }
    }
    for (int index = 0; index < slots.length; index++) {
      Object slot = slots[index];
      if ((slot == null && !isNew) || slot instanceof Counter) {
        continue;
      }
      FieldModel field = contextClass.fields[index];
      if (field.getKind() == FieldKind.COLLECTION) {
        getCollection(field).flush(aliases);
      } else if (slot != null && field.getKind() == FieldKind.MUTABLE_VALUE) {
        flushValue(field, slot, aliases);
      }
    }
  }

  private void flushValue(FieldModel field, Object value, AliasDetector aliases) {
    ValueCodec codec = field.getCodec();
    if ((emptyContainerBits & getFieldBit(field)) != 0 && codec.isEmptyContainer(value)) {
      aliases.registerDecodedContainer(value, field.toString());
      return;
    }
    byte[] encoded = codec.encodeUnaliased(value, host, aliases, field.toString());
    if (!codec.isUnchanged(units.readUnit(field.getUnitKey()), encoded, host)) {
      storeValue(field, encoded);
    }
  }

  private static long getFieldBit(FieldModel field) {
    return field.getIndex() < Long.SIZE ? 1L << field.getIndex() : 0;
  }

  private CollectionField getCollection(FieldModel field) {
    if (slots[field.getIndex()] instanceof CollectionField collection) {
      return collection;
    }
    CollectionField collection =
        new CollectionField(field, host, this, contextClass.isAddedCollection(field));
    slots[field.getIndex()] = collection;
    return collection;
  }

  private void storeValue(FieldModel field, byte[] value) {
    emptyContainerBits &= ~getFieldBit(field);
    if (field.mayHoldContexts()) {
      byte[] previous = units.readUnit(field.getUnitKey());
      if (!Arrays.equals(previous, value)) {
        replaceMembers(previous, value);
      }
    }
    units.writeUnit(field.getUnitKey(), value);
  }

  /** Changes only the edges of the members that differ, and none if one would close a cycle. */
  private void replaceMembers(byte @Nullable [] previous, byte[] value) {
    Map<ContextKey, Integer> deltas = new LinkedHashMap<>();
    Members.findMembers(value, member -> deltas.merge(member, 1, Integer::sum));
    if (previous != null) {
      Members.findMembers(previous, member -> deltas.merge(member, -1, Integer::sum));
    }
    List<ContextKey> added = new ArrayList<>();
    List<ContextKey> removed = new ArrayList<>();
    deltas.forEach((member, delta) ->
        (delta > 0 ? added : removed).addAll(Collections.nCopies(Math.abs(delta), member)));
    removed.forEach(units::prefetchContext);
    host.addMembers(added);
    removed.forEach(host::removeMember);
  }
}
