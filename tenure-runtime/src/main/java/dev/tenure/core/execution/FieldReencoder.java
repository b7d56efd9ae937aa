package dev.tenure.core.execution;

import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.collection.CollectionField;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/** Decodes the units of one field of {@code holder}, and encodes them without dropped members. */
final class FieldReencoder {
  private final ValueCodec codec;
  private final ContextInstance holder;

  FieldReencoder(FieldModel field, ContextInstance holder) {
    this.holder = holder;
    this.codec =
        field.getKind() == FieldKind.COLLECTION
            ? CollectionField.readEntryCodec(field, holder)
            : field.getCodec();
  }

  /** Returns the key prefix of the units that store the values of {@code field}. */
  static byte[] getValuePrefix(FieldModel field) {
    return field.getKind() == FieldKind.COLLECTION
        ? UnitKeys.createEntryPrefix(field.getId())
        : field.getUnitKey();
  }

  /**
   * Returns {@code unit} itself if it is not decodable. No event can read such a value, and a
   * dropped member's name is never used again.
   */
  Unit removeDroppedMembers(Unit unit) {
    byte[] value = tryReencodeValue(unit);
    return value == null ? unit : new Unit(unit.key(), value);
  }

  /**
   * Re-encoding also omits the contexts in map entries that it merges. A unit with a {@code Ref} in
   * place of one of those is not decodable.
   */
  boolean isDecodable(Unit unit) {
    return tryReencodeValue(unit) != null;
  }

  private byte @Nullable [] tryReencodeValue(Unit unit) {
    try {
      return codec.reencodeFirstValue(unit.value(), holder);
    } catch (MalformedDataException | InvalidValueException _) {
      return null;
    }
  }
}
