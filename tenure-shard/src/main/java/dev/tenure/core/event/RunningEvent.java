package dev.tenure.core.event;

import dev.tenure.core.flow.AdmittedEvent;

/** Admission's handle on an event that it has started. */
public interface RunningEvent extends AdmittedEvent {
  /**
   * Returns whether its code exhausted the step budget or reached its time limit. In a follow-up's
   * long try, the reads of that run must also be valid.
   */
  boolean hasOverrun();
}
