package dev.tenure.core.admission;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.unit.SystemContexts;

/**
 * Idempotency keys that were refused without a stored outcome: for each epoch, a Bloom filter with
 * one hash and a bounded size.
 *
 * <p>A filter is split into units, so that a refusal logs little. Like an outcome, each unit starts
 * with its epoch, and is deleted once the requests of that epoch have expired.
 */
final class RefusedKeyFilter {
  /** That of the filter for full storage. All other units that expire follow it. */
  static final byte[] KEY_PREFIX = {0, 3};

  private static final byte[] OVERLOAD_KEY_PREFIX = {0, 4};
  private static final int BITMAP_BYTES = 128;

  private final LeaderTerm leader;
  private final byte[] keyPrefix;
  private final int unitCount;

  private RefusedKeyFilter(LeaderTerm leader, byte[] keyPrefix, int unitCount) {
    this.leader = leader;
    this.keyPrefix = keyPrefix;
    this.unitCount = unitCount;
  }

  /** Every try of its keys is refused, so a false positive refuses a new key. */
  static RefusedKeyFilter createForFullStorage(LeaderTerm leader) {
    return new RefusedKeyFilter(leader, KEY_PREFIX, /* unitCount= */ 64);
  }

  /** Only the first try of its keys is refused, so a false positive costs a round trip. */
  static RefusedKeyFilter createForOverload(LeaderTerm leader) {
    return new RefusedKeyFilter(leader, OVERLOAD_KEY_PREFIX, /* unitCount= */ 2_048);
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

  private byte[] createKey(RequestId id, long epoch) {
    int unitIndex = getBitIndex(id) / Byte.SIZE / BITMAP_BYTES;
    ByteWriter writer = new ByteWriter().writeRaw(keyPrefix);
    if (unitCount > 1 << Byte.SIZE) {
      writer.writeByte(unitIndex >> Byte.SIZE);
    }
    return writer.writeByte(unitIndex & 0xff).writeLong(epoch).toByteArray();
  }

  private boolean hasBit(byte[] value, RequestId id) {
    return (value[getByteIndex(value, id)] & getMask(id)) != 0;
  }

  private int getByteIndex(byte[] value, RequestId id) {
    return value.length - 1 - getBitIndex(id) / Byte.SIZE % BITMAP_BYTES;
  }

  private int getMask(RequestId id) {
    return 1 << (getBitIndex(id) % Byte.SIZE);
  }

  /** The other half of the key's hash has selected the shard. */
  private int getBitIndex(RequestId id) {
    return Math.floorMod(
        id.session().getMostSignificantBits(), unitCount * BITMAP_BYTES * Byte.SIZE);
  }
}
