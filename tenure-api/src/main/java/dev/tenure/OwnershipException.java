package dev.tenure;

/**
 * An event used a context that its target does not own, or tried to close an ownership cycle.
 *
 * <p>It is also thrown for the deletion of a context that still has an owner when the event ends.
 * To use a context is to delete it, or to read or write any field but its id. An assignment that
 * would close a cycle throws and changes nothing. A cycle that is made by modifying a mutable value
 * in place rejects the event when it ends.
 *
 * <p>Plain Java would not throw it, so only a {@code catch} that names this class can recover from
 * it.
 */
public final class OwnershipException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Creates an exception whose {@code message} names the call chain or the cycle. */
  public OwnershipException(String message) {
    super(message);
  }
}
