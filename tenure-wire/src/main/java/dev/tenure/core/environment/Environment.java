package dev.tenure.core.environment;

import java.util.random.RandomGenerator;

/**
 * The outside world of one event loop's protocol classes, apart from its disk. Real or simulated.
 */
public record Environment(
    Scheduler scheduler,
    Network network,
    Workers workers,
    RandomGenerator random,
    Counters counters,
    Tracer tracer,
    ClusterClock clock,
    ProcessResources process) {
  /** Creates an environment whose clock has no readings from peers. */
  public Environment(
      Scheduler scheduler,
      Network network,
      Workers workers,
      RandomGenerator random,
      Counters counters,
      Tracer tracer,
      ProcessResources process) {
    this(
        scheduler,
        network,
        workers,
        random,
        counters,
        tracer,
        new ClusterClock(scheduler, network.getLocalAddress()),
        process);
  }

  /** Creates the environment of a process with one loop, without tracing. */
  public Environment(
      Scheduler scheduler,
      Network network,
      Workers workers,
      RandomGenerator random,
      Counters counters) {
    this(scheduler, network, workers, random, counters, Tracer.DISABLED, new ProcessResources(1));
  }

  public Environment withNetwork(Network newNetwork) {
    return new Environment(
        scheduler, newNetwork, workers, random, counters, tracer, clock, process);
  }
}
