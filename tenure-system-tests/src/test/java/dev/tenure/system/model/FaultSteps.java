package dev.tenure.system.model;

import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Runs a step beside a fault that loses nothing. */
final class FaultSteps {
  private static final List<Fault> PROCESS_FAULTS =
      List.of(Fault.CRASH, Fault.PAUSE, Fault.LEADER_CHANGE, Fault.REORDERING);

  /** The recovery of one shard would lose the moved contexts and the shares of counters. */
  private static final List<Fault> PLACEMENT_FAULTS =
      List.of(Fault.CONTEXT_MOVE, Fault.COUNTER_SPLIT);

  interface Step {
    void runStep() throws IOException;
  }

  private FaultSteps() {}

  static void runBesideFault(SeedRun run, Step step) throws IOException {
    Fault fault =
        run.drawElement(
            run.hasDisjointShards || run.drawChance(2) ? PROCESS_FAULTS : PLACEMENT_FAULTS);
    Duration delay = Duration.ofMillis(run.random.nextInt(20));
    run.log("inject " + fault + " after " + delay);
    FaultInjector injector = new FaultInjector(run.cluster, Duration.ofMillis(500));
    var injection =
        run.cluster.getSimulation().schedule(delay.toNanos(), () -> injector.injectFault(fault));
    run.hasFault = true;
    step.runStep();
    run.hasFault = false;
    injection.cancel();
    injector.healFaults();
    run.cluster.runUntilSettled();
    injector.getCounters().values().forEach(count -> run.addCount("fault", count));
  }
}
