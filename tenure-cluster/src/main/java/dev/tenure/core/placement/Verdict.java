package dev.tenure.core.placement;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;

/**
 * The latest diagnosis of a node, and what follows from it. It expires by itself.
 *
 * @param timeNs when the diagnosis last held, on the local monotonic clock; in a message, relative
 *     to the time of sending
 * @param backoffNs for how long after that the node is avoided, if it {@code hasSlot}; 0 if it has
 *     not been avoided yet
 * @param hasSlot whether it is one of the limited number of nodes that may be avoided
 */
record Verdict(Diagnosis diagnosis, long timeNs, long backoffNs, boolean hasSlot) {
  /** Bridges the intervals between reports, and between two leaders of the metadata group. */
  private static final long DEGRADATION_TTL_NS = SECONDS.toNanos(2);

  static Verdict readFrom(ByteReader reader) {
    return new Verdict(
        new Diagnosis(Address.readFrom(reader), reader.readString(), reader.readVarInt()),
        reader.readLong(),
        reader.readVarLong(),
        reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    getNode().writeTo(writer);
    writer
        .writeString(diagnosis.cause())
        .writeVarInt(diagnosis.delayUs())
        .writeLong(timeNs)
        .writeVarLong(backoffNs)
        .writeBoolean(hasSlot);
  }

  /** Returns this verdict on a clock that is {@code offsetNs} ahead. */
  Verdict shiftTime(long offsetNs) {
    return new Verdict(diagnosis, timeNs + offsetNs, backoffNs, hasSlot);
  }

  Address getNode() {
    return diagnosis.node();
  }

  boolean isDegraded(long nowNs) {
    return nowNs - timeNs < DEGRADATION_TTL_NS;
  }

  boolean isAvoided(long nowNs) {
    return hasSlot && nowNs - timeNs < backoffNs;
  }
}
