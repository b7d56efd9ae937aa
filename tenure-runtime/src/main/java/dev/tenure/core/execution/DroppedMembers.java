package dev.tenure.core.execution;

import dev.tenure.core.collection.CollectionField;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.MemberEraser;
import dev.tenure.core.value.ValueCodec;
import java.util.List;

/** Applies the {@link Drop.Kind#MEMBER} drops among {@code drops} to the units of fields. */
record DroppedMembers(ContextTable table, List<Drop> drops) {
  /** Returns the key prefix of the units that store the values of {@code field}. */
  static byte[] getValuePrefix(FieldModel field) {
    return field.getKind() == FieldKind.COLLECTION
        ? UnitKeys.createEntryPrefix(field.getId())
        : field.getUnitKey();
  }

  /** Returns {@code unit}, a value of {@code field} in {@code holder}, without dropped members. */
  Unit eraseMembers(ContextKey holder, FieldModel field, Unit unit) {
    ValueCodec codec =
        field.getKind() == FieldKind.COLLECTION
            ? CollectionField.readEntryCodec(field, table.getInstance(holder))
            : field.getCodec();
    return new Unit(
        unit.key(),
        MemberEraser.eraseMembers(
            table.getCatalog().getSchema().getCodecs(),
            codec,
            unit.value(),
            (classId, memberId) -> drops.contains(new Drop(Drop.Kind.MEMBER, classId, memberId))));
  }
}
