package dev.tenure.core.commit;

import dev.tenure.core.access.Acquisition;

/** The listener of an {@link Acquisition}, which names the attempt that holds or waits. */
public interface AttemptAccess extends Acquisition.Listener {
  AttemptId getAttemptId();
}
