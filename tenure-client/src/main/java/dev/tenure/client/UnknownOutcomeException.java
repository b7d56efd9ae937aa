package dev.tenure.client;

/**
 * An event may have taken effect, or may still. Retrying is safe only with an idempotency key;
 * otherwise pass the request id to {@link TenureClient#lookUpOutcome(String)}.
 */
public final class UnknownOutcomeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String requestId;

  UnknownOutcomeException(String requestId, String reason) {
    super("the outcome of request " + requestId + " is unknown: " + reason);
    this.requestId = requestId;
  }

  public String getRequestId() {
    return requestId;
  }
}
