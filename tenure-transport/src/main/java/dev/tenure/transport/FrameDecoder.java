package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Splits the byte stream of one connection into frames. A frame is a 4-byte payload length, a
 * 1-byte type and the payload.
 *
 * <p>Complete frames are decoded in the caller's buffer. Only an incomplete frame is copied, and
 * its buffer grows with the bytes received, never with the declared length.
 */
final class FrameDecoder {
  static final int HEADER_BYTES = Integer.BYTES + 1;

  /** Receives the frames. */
  interface Listener {
    int getMaxPayloadBytes();

    void handleFrame(int type, ByteReader payload);
  }

  private @Nullable ByteWriter incompleteFrame;

  int getIncompleteFrameBytes() {
    return incompleteFrame == null ? 0 : incompleteFrame.getSize();
  }

  /** Consumes the first {@code length} bytes of {@code input}. */
  void decodeFrames(byte[] input, int length, Listener listener) {
    ByteWriter pending = incompleteFrame;
    byte[] bytes = pending == null ? input : pending.writeRaw(input, 0, length).getBuffer();
    int end = pending == null ? length : pending.getSize();
    int consumed = decodeCompleteFrames(bytes, end, listener);
    if (consumed == end) {
      incompleteFrame = null;
    } else if (consumed > 0 || pending == null) {
      incompleteFrame = new ByteWriter(end - consumed).writeRaw(bytes, consumed, end - consumed);
    }
  }

  private static int decodeCompleteFrames(byte[] bytes, int end, Listener listener) {
    ByteReader stream = new ByteReader(bytes, 0, end);
    int consumed = 0;
    while (stream.getRemaining() >= HEADER_BYTES) {
      int payloadBytes = stream.readInt();
      int type = stream.readByte();
      if (payloadBytes < 0 || payloadBytes > listener.getMaxPayloadBytes()) {
        throw new MalformedDataException(
            "frame of %s bytes exceeds the limit of %d"
                .formatted(Integer.toUnsignedString(payloadBytes), listener.getMaxPayloadBytes()));
      }
      if (stream.getRemaining() < payloadBytes) {
        break;
      }
      listener.handleFrame(
          type, new ByteReader(bytes, stream.skipBytes(payloadBytes), payloadBytes));
      consumed = stream.getPosition();
    }
    return consumed;
  }
}
