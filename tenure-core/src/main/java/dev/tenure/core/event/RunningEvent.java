package dev.tenure.core.event;

import dev.tenure.core.commit.Stall;
import org.jspecify.annotations.Nullable;

/** Admission's handle on an event that it has started. */
public interface RunningEvent {
  /** Returns why the event makes no progress, or null if it progresses, is decided or has ended. */
  @Nullable Stall findStall();

  /** Refuses the event, unless it is decided or has ended. */
  void refuseEvent(String reason);
}
