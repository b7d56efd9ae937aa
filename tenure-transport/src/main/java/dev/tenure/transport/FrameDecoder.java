package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;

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

    /** {@code payload} is valid only during the call. */
    void handleFrame(int type, ByteReader payload);
  }

  private final FrameBuffer incompleteFrame = new FrameBuffer();
  private final ByteReader reader = new ByteReader(new byte[0]);

  private int declaredBytes;

  int getIncompleteFrameBytes() {
    return incompleteFrame.getSize();
  }

  /** Returns the payload length of the incomplete frame, or 0 until its header has arrived. */
  int getDeclaredBytes() {
    return declaredBytes;
  }

  /** Consumes the first {@code length} bytes of {@code input}. */
  void decodeFrames(byte[] input, int length, Listener listener) {
    int position = 0;
    while (position < length) {
      if (incompleteFrame.getSize() == 0 && length - position >= HEADER_BYTES) {
        int payloadBytes = readPayloadLength(input, position, listener);
        if (length - position - HEADER_BYTES >= payloadBytes) {
          deliverFrame(input, position, payloadBytes, listener);
          position += HEADER_BYTES + payloadBytes;
          continue;
        }
      }
      position += extendFrame(input, position, length - position, listener);
    }
  }

  /** Adds input to the header or else the payload, and returns how many bytes it has taken. */
  private int extendFrame(byte[] input, int offset, int length, Listener listener) {
    int finalSize = HEADER_BYTES + declaredBytes;
    int byteCount = Math.min(length, finalSize - incompleteFrame.getSize());
    incompleteFrame.ensureCapacity(incompleteFrame.getSize() + byteCount, finalSize);
    ByteWriter frame = incompleteFrame.getWriter().writeRaw(input, offset, byteCount);
    if (frame.getSize() == HEADER_BYTES) {
      declaredBytes = readPayloadLength(frame.getBuffer(), 0, listener);
    }
    if (frame.getSize() == HEADER_BYTES + declaredBytes) {
      declaredBytes = 0;
      int payloadBytes = frame.getSize() - HEADER_BYTES;
      byte[] bytes = frame.getBuffer();
      incompleteFrame.recordFrameType(bytes[Integer.BYTES]);
      incompleteFrame.clear();
      deliverFrame(bytes, 0, payloadBytes, listener);
      // The reader must not keep a large frame reachable.
      reader.reset(input, 0, 0);
    }
    return byteCount;
  }

  private int readPayloadLength(byte[] bytes, int frameOffset, Listener listener) {
    reader.reset(bytes, frameOffset, Integer.BYTES);
    int payloadBytes = reader.readInt();
    if (payloadBytes < 0 || payloadBytes > listener.getMaxPayloadBytes()) {
      throw new MalformedDataException(
          "frame of %s bytes exceeds the limit of %d"
              .formatted(Integer.toUnsignedString(payloadBytes), listener.getMaxPayloadBytes()));
    }
    return payloadBytes;
  }

  private void deliverFrame(byte[] bytes, int frameOffset, int payloadBytes, Listener listener) {
    reader.reset(bytes, frameOffset + HEADER_BYTES, payloadBytes);
    listener.handleFrame(bytes[frameOffset + Integer.BYTES] & 0xFF, reader);
  }
}
