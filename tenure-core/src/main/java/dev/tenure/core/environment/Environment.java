package dev.tenure.core.environment;

import java.util.random.RandomGenerator;

/** The outside world of a node's protocol classes, apart from its disk. Real or simulated. */
public record Environment(
    Scheduler scheduler,
    Network network,
    Workers workers,
    RandomGenerator random,
    Counters counters,
    Tracer tracer) {
  /** Creates an environment without tracing. */
  public Environment(
      Scheduler scheduler,
      Network network,
      Workers workers,
      RandomGenerator random,
      Counters counters) {
    this(scheduler, network, workers, random, counters, Tracer.DISABLED);
  }
}
