package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/**
 * The keys that record standing access: a holder unit beside the original, and a copy at the
 * holder.
 */
public final class StandingKeys {
  private StandingKeys() {}

  /** Returns the prefix of the holder keys of the unit with {@code unitKey}. */
  public static byte[] createHolderPrefix(byte[] unitKey) {
    return new ByteWriter().writeRaw(UnitKeys.HOLDERS).writeBytes(unitKey).toByteArray();
  }

  public static byte[] createHolderKey(byte[] unitKey, int holderShard) {
    return new ByteWriter()
        .writeRaw(createHolderPrefix(unitKey))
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
    ByteWriter writer = new ByteWriter().writeInt(homeShard);
    context.writeTo(writer);
    return writer.writeRaw(unitKey).toByteArray();
  }
}
