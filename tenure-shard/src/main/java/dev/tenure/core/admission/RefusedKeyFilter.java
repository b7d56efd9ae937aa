package dev.tenure.core.admission;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.unit.SystemContexts;

/**
 * The idempotency keys that were refused when their shard had no room for an outcome: for each
 * epoch, a Bloom filter with one hash and a bounded size. A false positive refuses a new key.
 *
 * <p>A filter is split into units, so that a refusal logs little. Like an outcome, each unit starts
 * with its epoch, and is deleted once the requests of that epoch have expired.
 */
final class RefusedKeyFilter {
  static final byte[] KEY_PREFIX = {0, 3};

  private static final int UNIT_COUNT = 64;
  private static final int BITMAP_BYTES = 128;

  private final LeaderTerm leader;

  RefusedKeyFilter(LeaderTerm leader) {
    this.leader = leader;
  }

  void addKey(RequestId id, long epoch) {
    byte[] key = createKey(id, epoch);
    byte[] stored = leader.getStore().getValue(SystemContexts.OUTCOMES, key);
    if (stored == null || !hasBit(stored, id)) {
      byte[] value =
          stored == null
              ? new ByteWriter().writeVarLong(epoch).writeRaw(new byte[BITMAP_BYTES]).toByteArray()
              : stored.clone();
      value[getByteIndex(value, id)] |= (byte) getMask(id);
      leader.getLog().writeUnit(SystemContexts.OUTCOMES, key, value);
    }
  }

  boolean mayContainKey(RequestId id) {
    return leader
        .getStore()
        .scanUnitsUpToBytes(
            SystemContexts.OUTCOMES,
            createKey(id, 0),
            createKey(id, Long.MAX_VALUE),
            false,
            Integer.MAX_VALUE,
            Integer.MAX_VALUE)
        .stream()
        .anyMatch(unit -> hasBit(unit.value(), id));
  }

  private static byte[] createKey(RequestId id, long epoch) {
    int unitIndex = getBitIndex(id) / Byte.SIZE / BITMAP_BYTES;
    return new ByteWriter()
        .writeRaw(KEY_PREFIX)
        .writeByte(unitIndex)
        .writeLong(epoch)
        .toByteArray();
  }

  private static boolean hasBit(byte[] value, RequestId id) {
    return (value[getByteIndex(value, id)] & getMask(id)) != 0;
  }

  private static int getByteIndex(byte[] value, RequestId id) {
    return value.length - 1 - getBitIndex(id) / Byte.SIZE % BITMAP_BYTES;
  }

  private static int getMask(RequestId id) {
    return 1 << (getBitIndex(id) % Byte.SIZE);
  }

  /** The other half of the key's hash has selected the shard. */
  private static int getBitIndex(RequestId id) {
    return Math.floorMod(
        id.session().getMostSignificantBits(), UNIT_COUNT * BITMAP_BYTES * Byte.SIZE);
  }
}
