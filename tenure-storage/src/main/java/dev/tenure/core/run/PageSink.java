package dev.tenure.core.run;

/** Receives the first units of a context, as the store holds them. */
public interface PageSink {
  /**
   * Takes the slotted page at offset {@code page} of {@code data}. It has exactly the context's
   * units whose key starts with a byte below {@code endKind}, and possibly some later ones. At
   * least 8 bytes of {@code data} follow it.
   */
  void setPage(byte[] data, int page, int endKind);
}
