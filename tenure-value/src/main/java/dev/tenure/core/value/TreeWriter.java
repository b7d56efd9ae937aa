package dev.tenure.core.value;

import org.jspecify.annotations.Nullable;

/** Receives a {@linkplain Trees tree} in document order. */
public interface TreeWriter {
  /** Writes null, a {@code byte[]}, or an instance of a scalar class of the JDK. */
  void writeScalar(@Nullable Object scalar);

  void beginList();

  void endList();

  void beginMap();

  /** Writes the name of the map's next value. */
  void writeName(String name);

  void endMap();
}
