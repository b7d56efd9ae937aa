package dev.tenure.core.cache;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;

/** A request for the first or last {@code limit} units of a context in {@code [from, to)}. */
public record RangeRead(
    ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
  private static final int SUMMARY_LIMIT = 256;

  public static RangeRead ofSummary(ContextKey context) {
    return new RangeRead(context, UnitKeys.MIN, UnitKeys.ENTRIES, false, SUMMARY_LIMIT);
  }

  /** Asks for the summary without its large fields, which is enough to walk the ownership graph. */
  public static RangeRead ofGraphSummary(ContextKey context) {
    return new RangeRead(context, UnitKeys.MIN, UnitKeys.FIELDS, false, SUMMARY_LIMIT);
  }

  static RangeRead ofSummary(ContextKey context, boolean omitsLargeFields) {
    return omitsLargeFields ? ofGraphSummary(context) : ofSummary(context);
  }

  public static RangeRead ofUnit(ContextKey context, byte[] key) {
    return new RangeRead(context, key, UnitKeys.getSuccessor(key), false, 1);
  }

  boolean isSummary() {
    return Arrays.equals(from, UnitKeys.MIN) && Arrays.equals(to, UnitKeys.ENTRIES);
  }

  public boolean isGraphSummary() {
    return Arrays.equals(from, UnitKeys.MIN) && Arrays.equals(to, UnitKeys.FIELDS);
  }

  public static RangeRead readFrom(ByteReader reader) {
    return new RangeRead(
        ContextKey.readFrom(reader),
        reader.readBytes(),
        reader.readBytes(),
        reader.readBoolean(),
        reader.readVarInt());
  }

  /** Returns the encoded size of the context and the bounds. */
  public int countBytes() {
    return context.getByteCount() + from.length + to.length;
  }

  public void writeTo(ByteWriter writer) {
    context.writeTo(writer);
    writer.writeBytes(from).writeBytes(to).writeBoolean(isDescending).writeVarInt(limit);
  }
}
