package dev.tenure.server.warmup.application;

/** Rejects an event. */
public final class OrderException extends RuntimeException {
  /** The rule that the event broke. */
  public enum Reason {
    NOT_REGISTERED,
    DUPLICATE_ORDER,
    NO_ORDER,
    CREDIT_LIMIT,
    OUT_OF_STOCK,
    BUDGET_EXHAUSTED
  }

  private static final long serialVersionUID = 1L;

  private final Reason reason;

  OrderException(Reason reason) {
    super(reason.name());
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
