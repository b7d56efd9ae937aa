package dev.tenure.client;

/** The runtime refused an event. It has not taken effect and never will, so retrying is safe. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  RefusedException(String reason) {
    super(reason);
  }
}
