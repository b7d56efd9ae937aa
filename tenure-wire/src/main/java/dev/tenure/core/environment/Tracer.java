package dev.tenure.core.environment;

/** Samples events and records their phases. Event loop only. */
@FunctionalInterface
public interface Tracer {
  Tracer DISABLED = unused -> EventTrace.UNSAMPLED;

  /**
   * Returns the trace of an event that starts now, or {@link EventTrace#UNSAMPLED}.
   *
   * @param invocation the encoded invocation, which is empty for a follow-up event
   */
  EventTrace startTrace(byte[] invocation);
}
