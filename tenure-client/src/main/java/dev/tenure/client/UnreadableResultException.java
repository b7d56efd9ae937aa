package dev.tenure.client;

/**
 * The event <em>committed</em>, but its result has an enum constant or a class that the client's
 * version of the application lacks, or it did not arrive in time. Do not submit the event again.
 */
public final class UnreadableResultException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnreadableResultException(Throwable cause) {
    super(
        "the event committed, but the client's classes cannot decode its result: "
            + cause.getMessage(),
        cause);
  }
}
