package dev.tenure;

/** An event used a context that its target does not own, or tried to close an ownership cycle. */
public final class OwnershipException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Creates an exception whose {@code message} names the call chain or the cycle. */
  public OwnershipException(String message) {
    super(message);
  }
}
