package dev.tenure.core.access;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import org.jspecify.annotations.Nullable;

/** One way in which a plan was stale, with what the next plan needs to know. */
public record Correction(Kind kind, ContextKey context, byte[] key, byte @Nullable [] value) {
  private static final Kind[] KINDS = Kind.values();

  /** The windows of running events bound the memory of retained values up to this size. */
  private static final int MAX_RETAINED_VALUE_BYTES = 16 << 10;

  /** What was stale. */
  public enum Kind {
    /** The unit has {@code value}, or is absent. */
    VALUE,
    /** The units from {@code key} up to {@code value} differ. */
    RANGE,
    /** The header is {@code value}: the context was created, deleted, moved or raised. */
    HEADER,
    /**
     * The plan writes a unit without recalling the standing access that the holder unit {@code key}
     * records.
     */
    RECALL,
    /** The event's time must exceed the microseconds that {@code value} encodes as a counter. */
    TIME,
    /** The shard has no room for the writes. {@code value} is the encoded {@link Refusal}. */
    REFUSAL
  }

  public static Correction createRefusal(ContextKey context, Refusal refusal) {
    return new Correction(Kind.REFUSAL, context, UnitKeys.MIN, refusal.encode());
  }

  /** Returns a correction that makes the next run fetch the unit {@code key}. */
  static Correction createInvalidation(ContextKey context, byte[] key) {
    return new Correction(Kind.RANGE, context, key, UnitKeys.getSuccessor(key));
  }

  public static Correction readFrom(ByteReader reader) {
    return new Correction(
        reader.readEnum(KINDS),
        ContextKey.readFrom(reader),
        reader.readBytes(),
        reader.readNullableBytes());
  }

  /** Returns whether the context has moved away from the shard, or has been deleted. */
  public boolean isDeparture() {
    return kind == Kind.HEADER && !Header.isResident(value);
  }

  /** Returns this correction or, if its value is large, one that makes the next run fetch it. */
  public Correction omitLargeValue() {
    return kind == Kind.VALUE && value != null && value.length > MAX_RETAINED_VALUE_BYTES
        ? createInvalidation(context, key)
        : this;
  }

  /** Returns the encoded size, apart from the kind and the lengths. */
  public int countBytes() {
    return context.getByteCount() + key.length + (value == null ? 0 : value.length);
  }

  public void writeTo(ByteWriter writer) {
    context.writeTo(writer.writeEnum(kind));
    writer.writeBytes(key).writeNullableBytes(value);
  }
}
