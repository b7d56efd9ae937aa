package dev.tenure.testkit.simulation;

import java.time.Duration;

/**
 * How a {@link SimulatedNetwork} treats each message. A message that is neither delayed nor a
 * duplicate arrives in the order in which it was sent to that destination.
 *
 * @param maxLatency the one-way latency is from half of this to all of it
 * @param duplicateProbability does not apply to the client channel, which delivers at most once
 * @param delayProbability the probability of an extra delay, during which later messages overtake
 * @param maxDelay the longest extra delay, which duplicates also get
 */
public record NetworkConditions(
    Duration maxLatency,
    double lossProbability,
    double duplicateProbability,
    double delayProbability,
    Duration maxDelay) {
  /** A data-center network without faults. */
  public static final NetworkConditions RELIABLE =
      new NetworkConditions(Duration.ofNanos(400_000), 0, 0, 0, Duration.ZERO);
}
