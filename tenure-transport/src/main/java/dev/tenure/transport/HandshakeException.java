package dev.tenure.transport;

/** The two ends of a connection disagree on credentials, identity or wire version. */
final class HandshakeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  HandshakeException(String message) {
    super(message);
  }
}
