package dev.tenure.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedProcessTest {
  @Test
  void iterationThatAPauseInterruptsFlushesBeforeTheNextInput() {
    Simulation simulation = new Simulation(1);
    SimulatedProcess process = new SimulatedProcess(simulation);
    List<String> steps = new ArrayList<>();
    process.setMessageCost(Duration.ofMillis(10));
    process.execute(() -> {
      process.chargeForMessage();
      process.runAtFlush(() -> steps.add("flush"));
    });
    simulation.runFor(Duration.ofMillis(5));

    process.pause();
    process.execute(() -> steps.add("input"));
    simulation.runFor(Duration.ofMillis(10));
    assertThat(steps).isEmpty();
    process.resume();
    simulation.runFor(Duration.ofMillis(1));

    assertThat(steps).containsExactly("flush", "input");
  }
}
