package dev.tenure.core.listing;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/**
 * The payload of a scan, which returns a {@link ScanResult} with at most {@code limit} ids.
 *
 * @param rootId the class id in the keys to find
 */
public record ScanRequest(int shard, int rootId, ScanPosition position, int limit) {
  /** Bounds the time for which one scan occupies the event loop. */
  public static final int MAX_LIMIT = 500;

  /** No invocation starts with these bytes, and no variable-width integer is encoded as them. */
  private static final byte[] MARKER = {(byte) 0x90, 0};

  public static boolean isScan(byte[] payload) {
    return payload.length >= MARKER.length && payload[0] == MARKER[0] && payload[1] == MARKER[1];
  }

  public static ScanRequest decode(byte[] payload) {
    ByteReader reader = new ByteReader(payload, MARKER.length, payload.length - MARKER.length);
    return new ScanRequest(
        reader.readVarInt(),
        reader.readInt(),
        ScanPosition.readFrom(reader),
        Math.clamp(reader.readVarInt(), 1, MAX_LIMIT));
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter().writeRaw(MARKER).writeVarInt(shard).writeInt(rootId);
    return position.writeTo(writer).writeVarInt(limit).toByteArray();
  }
}
