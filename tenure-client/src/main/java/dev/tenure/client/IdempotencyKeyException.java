package dev.tenure.client;

/** A call did not run, because its idempotency key was first used with another call. */
public final class IdempotencyKeyException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  IdempotencyKeyException(String reason) {
    super(reason);
  }
}
