package dev.tenure;

/**
 * An event created a context with an id that is already in use in the same class hierarchy, or gave
 * it a value of a unique {@link Indexed} field that another has.
 */
public final class DuplicateContextException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Creates an exception whose {@code message} names the existing context. */
  public DuplicateContextException(String message) {
    super(message);
  }
}
