package dev.tenure.examples.registration;

/** Rejects an operation. When it leaves the event's target, the whole event rolls back. */
public final class RegistrationException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final Reason reason;

  public RegistrationException(Reason reason) {
    super(reason.name());
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
