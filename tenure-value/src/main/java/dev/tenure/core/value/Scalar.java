package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The encodings of one immutable JDK class. */
interface Scalar {
  /** Writes the tag and the content of {@code value}. */
  void writeValue(Object value, ByteWriter output);

  /** Reads the content that follows {@code tag}, or returns null if this class has another tag. */
  @Nullable Object readValue(int tag, ValueReader reader);

  /**
   * A scalar that also has a key form, whose unsigned byte order is the order of {@code compareTo}.
   */
  interface Ordered extends Scalar {
    void writeKey(Object value, ByteWriter output);

    /** Returns the probable size of what {@link #writeKey} writes. */
    default int estimateKeyBytes(Object value) {
      return Long.BYTES;
    }

    /** Reads a key that extends to the end of {@code input}. */
    Object readKey(ByteReader input);
  }
}
