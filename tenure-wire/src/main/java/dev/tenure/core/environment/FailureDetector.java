package dev.tenure.core.environment;

/**
 * Measures the silence of one remote loop; see {@link Network#getSilenceNs}. It has no timer: the
 * polls of its users drive it, so it costs nothing while nobody waits for that loop.
 */
public final class FailureDetector {
  /** The silence after which a keepalive is requested, and the time between two requests. */
  public static final long KEEPALIVE_INTERVAL_NS = 100_000_000;

  private final Runnable keepaliveRequester;
  private boolean hasSignOfLife = true;
  private long lastPollNs;
  private long silenceNs;
  private long requestSilenceNs;

  public FailureDetector(Runnable keepaliveRequester) {
    this.keepaliveRequester = keepaliveRequester;
  }

  public void recordSignOfLife() {
    hasSignOfLife = true;
  }

  /** Returns the silence up to {@code nowNs}, and requests a keepalive if one is due. */
  public long pollSilenceNs(long nowNs) {
    if (hasSignOfLife) {
      hasSignOfLife = false;
      silenceNs = 0;
      requestSilenceNs = 0;
    } else {
      // A longer gap is a stall of the local loop, or a time in which nobody expected an answer.
      silenceNs += Math.min(nowNs - lastPollNs, KEEPALIVE_INTERVAL_NS);
    }
    lastPollNs = nowNs;
    if (silenceNs - requestSilenceNs >= KEEPALIVE_INTERVAL_NS) {
      requestSilenceNs = silenceNs;
      keepaliveRequester.run();
    }
    return silenceNs;
  }
}
