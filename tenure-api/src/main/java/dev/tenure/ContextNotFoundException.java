package dev.tenure;

/** An event's target, or a context that the event used, does not exist. */
public final class ContextNotFoundException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Creates an exception whose {@code message} names the missing context. */
  public ContextNotFoundException(String message) {
    super(message);
  }
}
