package dev.tenure.core.schema;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/**
 * The class that a client takes its call's target to have. In a payload it follows the {@link
 * VersionPin} and the {@link CallerStamp}. Only nodes of cluster version 9 exchange or read one.
 */
public final class TargetClassMark {
  /** The class id of a payload without a mark. No context class has it. */
  public static final int NO_CLASS = 0;

  /** No invocation and no variable-length integer starts with these bytes. */
  private static final byte[] MARKER = {(byte) 0x85, 0};

  private static final int LENGTH = MARKER.length + Integer.BYTES;

  private TargetClassMark() {}

  /** Returns the class id in {@code payload}, which has no stamp. */
  public static int readClassId(byte[] payload) {
    return readClassIdAt(payload, VersionPin.getLength(payload));
  }

  /** Returns {@code payload}, which has no stamp, with a mark of {@code classId} or with none. */
  public static byte[] replaceMark(byte[] payload, int classId) {
    int oldClassId = readClassId(payload);
    if (oldClassId == classId) {
      return payload;
    }
    int offset = VersionPin.getLength(payload);
    int end = oldClassId == NO_CLASS ? offset : offset + LENGTH;
    ByteWriter writer = new ByteWriter(payload.length + LENGTH).writeRaw(payload, 0, offset);
    return writeMark(writer, classId).writeRaw(payload, end, payload.length - end).toByteArray();
  }

  static ByteWriter writeMark(ByteWriter writer, int classId) {
    return classId == NO_CLASS ? writer : writer.writeRaw(MARKER).writeInt(classId);
  }

  /** Moves {@code reader} past any mark in {@code payload}, and returns its class id. */
  static int readMark(ByteReader reader, byte[] payload) {
    int classId = readClassIdAt(payload, reader.getPosition());
    reader.skipBytes(classId == NO_CLASS ? 0 : LENGTH);
    return classId;
  }

  private static int readClassIdAt(byte[] payload, int offset) {
    return offset + LENGTH <= payload.length
            && payload[offset] == MARKER[0]
            && payload[offset + 1] == MARKER[1]
        ? new ByteReader(payload, offset + MARKER.length, Integer.BYTES).readInt()
        : NO_CLASS;
  }
}
