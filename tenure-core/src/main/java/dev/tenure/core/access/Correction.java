package dev.tenure.core.access;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/** One way in which a plan was stale, with what the next plan needs to know. */
public record Correction(Kind kind, ContextKey context, byte[] key, byte @Nullable [] value) {
  private static final Kind[] KINDS = Kind.values();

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
    RECALL
  }

  public static Correction readFrom(ByteReader reader) {
    return new Correction(
        reader.readEnum(KINDS),
        ContextKey.readFrom(reader),
        reader.readBytes(),
        reader.readNullableBytes());
  }

  public void writeTo(ByteWriter writer) {
    context.writeTo(writer.writeEnum(kind));
    writer.writeBytes(key).writeNullableBytes(value);
  }
}
