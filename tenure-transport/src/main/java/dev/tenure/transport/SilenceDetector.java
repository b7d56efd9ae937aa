package dev.tenure.transport;

import dev.tenure.core.environment.Scheduler;

/**
 * Detects a connection that stays open and carries nothing, as behind a proxy that has stopped
 * forwarding. TCP cannot, because the proxy acknowledges the bytes.
 *
 * <p>An end that has received messages, and has written nothing for a check interval, writes an
 * acknowledgment. So an end that has written messages always receives something. An idle connection
 * has no timer and no traffic. Checks are counted, so a paused process does not blame the other
 * end.
 */
final class SilenceDetector {
  private static final long CHECK_INTERVAL_NS = 1_000_000_000;
  private static final int MAX_SILENT_CHECK_COUNT = 4;

  /** The connection. */
  interface Listener {
    /** Returns whether this end has stopped reading, so that it cannot hear the other. */
    boolean isInputSuspended();

    void writeAcknowledgment();

    void handleSilence();
  }

  private final Scheduler scheduler;
  private final Listener listener;
  private boolean isInputUnacknowledged;
  private boolean isOutputUnacknowledged;
  private boolean isCheckScheduled;
  private int silentCheckCount;

  SilenceDetector(Scheduler scheduler, Listener listener) {
    this.scheduler = scheduler;
    this.listener = listener;
  }

  /** Records that bytes have arrived, which {@code isMessage} unless they only acknowledge. */
  void recordInput(boolean isMessage) {
    isOutputUnacknowledged = false;
    silentCheckCount = 0;
    if (isMessage) {
      isInputUnacknowledged = true;
      scheduleCheck();
    }
  }

  void recordMessageOutput() {
    isInputUnacknowledged = false;
    isOutputUnacknowledged = true;
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      scheduler.schedule(CHECK_INTERVAL_NS, this::checkSilence);
    }
  }

  private void checkSilence() {
    isCheckScheduled = false;
    if (listener.isInputSuspended()) {
      listener.writeAcknowledgment();
      scheduleCheck();
      return;
    }
    if (isInputUnacknowledged) {
      isInputUnacknowledged = false;
      listener.writeAcknowledgment();
    }
    if (isOutputUnacknowledged) {
      if (++silentCheckCount >= MAX_SILENT_CHECK_COUNT) {
        listener.handleSilence();
      } else {
        scheduleCheck();
      }
    }
  }
}
