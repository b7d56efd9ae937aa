package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first byte at which a stored value and a new encoding differ. It usually proves that the
 * value has changed, at the cost of decoding only the innermost <em>part</em> that contains it: a
 * member, an element or a map's value.
 */
final class FirstDifference {
  /** Reads the stored value. Before the difference, that is also the new encoding. */
  final ByteReader input;

  private final byte[] stored;
  private final byte[] encoded;
  private final int offset;
  private boolean isInCount;

  /** {@code stored} and {@code encoded} are each one value, and are not equal. */
  FirstDifference(byte[] stored, byte[] encoded) {
    this.input = new ByteReader(stored);
    this.stored = stored;
    this.encoded = encoded;
    this.offset = Arrays.mismatch(stored, encoded);
  }

  /**
   * Returns true only if decoding the stored value and encoding it again cannot give the new
   * encoding. False proves nothing.
   */
  boolean provesChange(ValueCodec rootCodec, ContextResolver resolver) {
    ValueCodec codec = rootCodec;
    int start = 0;
    for (ValueCodec part = enterPart(codec); part != null; part = enterPart(codec)) {
      codec = part;
      start = input.getPosition();
    }
    if (isInCount || start == 0) {
      return isInCount;
    }
    ValueReader reader = new ValueReader(stored, start, resolver);
    byte[] reencoded = codec.encode(reader.readValue(codec), resolver);
    // No encoding is a prefix of another, so the end of the new part is not needed.
    int end = Math.min(start + reencoded.length, encoded.length);
    return !Arrays.equals(reencoded, 0, reencoded.length, encoded, start, end);
  }

  /** See {@link ValueCodec#findDifferingPart}, whose tag is the next byte of the input. */
  @Nullable ValueCodec enterPart(ValueCodec codec) {
    if (isPassed()) {
      return null;
    }
    int tag = input.readByte();
    return isPassed() ? null : codec.findDifferingPart(tag, this);
  }

  /** Returns whether the input has been read beyond the difference. */
  boolean isPassed() {
    return input.getPosition() > offset;
  }

  /** Reads the count of a container, which decoding preserves, and returns whether it differs. */
  boolean compareCounts() {
    input.readCount();
    isInCount = isPassed();
    return isInCount;
  }

  /** Skips the next value and returns true, unless it contains the difference. */
  boolean skipEqualValue() {
    int start = input.getPosition();
    Members.skipValue(input);
    if (isPassed()) {
      input.reset(stored, start, stored.length - start);
      return false;
    }
    return true;
  }

  /** Skips to the element that contains the difference, and returns {@code elementCodec}. */
  ValueCodec skipEqualElements(ValueCodec elementCodec) {
    while (skipEqualValue()) {}
    return elementCodec;
  }
}
