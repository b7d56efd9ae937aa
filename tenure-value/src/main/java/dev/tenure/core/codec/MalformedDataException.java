package dev.tenure.core.codec;

/** Bytes from a connection or a file do not follow their format. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MalformedDataException(String message) {
    super(message);
  }
}
