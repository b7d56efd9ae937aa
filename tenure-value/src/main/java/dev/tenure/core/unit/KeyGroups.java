package dev.tenure.core.unit;

/**
 * Partitions the keys of a context into 64 <em>groups</em>, so that one {@code long} describes a
 * set of claims. Claims whose groups are disjoint cannot conflict.
 *
 * <p>The id of a field selects its group, and that of a collection the group of all its entries.
 * Any other key is grouped by its kind alone. So the header and the edges, which nearly every event
 * reads, never share a group with what application code writes.
 */
public final class KeyGroups {
  private static final long ALL_GROUPS = -1;
  private static final int KIND_GROUP_COUNT = 8;
  private static final int ID_GROUP_COUNT = (Long.SIZE - KIND_GROUP_COUNT) / 2;

  /** Removes what follows the kind and the id from a key's first word. */
  private static final int PREFIX_SHIFT = Long.SIZE - Byte.SIZE * UnitKeys.ENTRY_PREFIX_LENGTH;

  private static final int FIELD_KIND = UnitKeys.FIELDS[0];
  private static final int ENTRY_KIND = UnitKeys.ENTRIES[0];

  private KeyGroups() {}

  /** Returns the bit of the key whose {@link UnitKeys#packWord} is {@code firstWord}. */
  public static long computeKeyBit(long firstWord) {
    int kind = (int) (firstWord >>> (Long.SIZE - Byte.SIZE));
    if (kind != FIELD_KIND && kind != ENTRY_KIND) {
      return 1L << (kind % KIND_GROUP_COUNT);
    }
    long idHash = Integer.toUnsignedLong((int) (firstWord >>> PREFIX_SHIFT) * 0x9E3779B9);
    int firstGroup = KIND_GROUP_COUNT + (kind == FIELD_KIND ? 0 : ID_GROUP_COUNT);
    return 1L << (firstGroup + (int) ((idHash * ID_GROUP_COUNT) >>> Integer.SIZE));
  }

  /** Returns bits that include the group of every key that {@code claim} covers. */
  public static long computeClaimBits(ClaimCursor claim) {
    long firstWord = UnitKeys.packWord(claim.getData(), claim.getKeyOffset(), claim.getKeyLength());
    return !claim.isRange() || isWithinPrefix(claim, firstWord >>> PREFIX_SHIFT)
        ? computeKeyBit(firstWord)
        : ALL_GROUPS;
  }

  /** Returns whether {@code range} ends within {@code prefix}, or at the least key above it. */
  private static boolean isWithinPrefix(ClaimCursor range, long prefix) {
    byte[] data = range.getData();
    int length = range.getRangeEndLength();
    long endPrefix = UnitKeys.packWord(data, range.getRangeEndOffset(), length) >>> PREFIX_SHIFT;
    return endPrefix == prefix
        || (endPrefix == prefix + 1
            && length <= UnitKeys.ENTRY_PREFIX_LENGTH
            && data[range.getRangeEndOffset() + length - 1] != 0);
  }
}
