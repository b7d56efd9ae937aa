package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/**
 * The keys that record standing access: a holder unit beside the original, and a copy at the
 * holder.
 */
public final class StandingKeys {
  /** The unit of which a shard has a copy. */
  public record Original(int homeShard, ContextKey context, byte[] unitKey) {}

  private StandingKeys() {}

  /** Writes the prefix of the holder keys of the unit whose key is inside {@code keyData}. */
  public static ByteWriter writeHolderPrefix(
      ByteWriter writer, byte[] keyData, int keyOffset, int keyLength) {
    return writer
        .writeRaw(UnitKeys.HOLDERS)
        .writeVarInt(keyLength)
        .writeRaw(keyData, keyOffset, keyLength);
  }

  public static byte[] createHolderKey(byte[] unitKey, int holderShard) {
    return writeHolderPrefix(new ByteWriter(), unitKey, 0, unitKey.length)
        .writeInt(holderShard)
        .toByteArray();
  }

  public static boolean isHolderKey(ContextKey context, byte[] key) {
    return !context.isSystem() && UnitKeys.hasPrefix(key, UnitKeys.HOLDERS);
  }

  public static byte[] parseUnitKey(byte[] holderKey) {
    return new ByteReader(holderKey, 1, holderKey.length - 1).readBytes();
  }

  public static int parseHolderShard(byte[] holderKey) {
    return new ByteReader(holderKey, holderKey.length - Integer.BYTES, Integer.BYTES).readInt();
  }

  /**
   * Returns the key in {@link SystemContexts#STANDING_COPIES} of a unit that lives on {@code
   * homeShard}.
   */
  public static byte[] createCopyKey(int homeShard, ContextKey context, byte[] unitKey) {
    return writeCopyPrefix(new ByteWriter(), homeShard, context).writeRaw(unitKey).toByteArray();
  }

  /** Writes what precedes the unit's key in the result of {@link #createCopyKey}. */
  public static ByteWriter writeCopyPrefix(ByteWriter writer, int homeShard, ContextKey context) {
    context.writeTo(writer.writeInt(homeShard));
    return writer;
  }

  public static Original parseCopyKey(byte[] copyKey) {
    ByteReader reader = new ByteReader(copyKey);
    return new Original(
        reader.readInt(), ContextKey.readFrom(reader), reader.readRaw(reader.getRemaining()));
  }
}
