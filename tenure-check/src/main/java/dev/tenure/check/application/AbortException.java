package dev.tenure.check.application;

/** Rejects an event and carries its reads, since a rejection must be serializable too. */
public final class AbortException extends RuntimeException {
  private final Result result;

  AbortException(Result result) {
    super("aborted");
    this.result = result;
  }

  public Result getResult() {
    return result;
  }
}
