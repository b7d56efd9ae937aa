package dev.tenure.chaos;

import dev.tenure.load.OutcomeKind;
import java.util.List;

/**
 * The timing of one request, on the clock of {@link System#nanoTime}.
 *
 * @param outcome what the client heard at {@code completedNs}, before any look-up
 * @param shards the shards of the contexts that the request may use
 */
record RequestSample(
    long scheduledNs, long completedNs, OutcomeKind outcome, List<Integer> shards) {
  long getLatencyNs() {
    return completedNs - scheduledNs;
  }
}
