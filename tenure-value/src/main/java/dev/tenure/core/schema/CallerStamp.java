package dev.tenure.core.schema;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/**
 * The authenticated caller in a payload, between its {@link VersionPin} and its invocation. The
 * shard that receives a request adds it, so it accompanies the event to any coordinator. A payload
 * without one is that of the shared client token.
 */
public final class CallerStamp {
  /** No invocation and no variable-length integer starts with these bytes. */
  private static final byte[] MARKER = {(byte) 0x83, 0};

  private CallerStamp() {}

  public static boolean isStamped(byte[] payload) {
    int offset = VersionPin.getLength(payload);
    return offset + 1 < payload.length
        && payload[offset] == MARKER[0]
        && payload[offset + 1] == MARKER[1];
  }

  /** Returns {@code payload} itself if it has no invocation, and so runs no code. */
  public static byte[] stampPayload(byte[] payload, String descriptor) {
    int offset = VersionPin.getLength(payload);
    if (offset == payload.length) {
      return payload;
    }
    return new ByteWriter(payload.length + descriptor.length() + 4)
        .writeRaw(payload, 0, offset)
        .writeRaw(MARKER)
        .writeString(descriptor)
        .writeRaw(payload, offset, payload.length - offset)
        .toByteArray();
  }

  /** Returns the caller's descriptor. {@link #isStamped} must hold for {@code payload}. */
  public static String readDescriptor(byte[] payload) {
    ByteReader reader = VersionPin.skipPin(payload);
    reader.skipBytes(MARKER.length);
    return reader.readString();
  }

  /** Moves {@code reader}, which is just behind the pin of {@code payload}, to the invocation. */
  static void skipStamp(ByteReader reader, byte[] payload) {
    if (isStamped(payload)) {
      reader.skipBytes(MARKER.length);
      reader.skipBytes(reader.readVarInt());
    }
  }
}
