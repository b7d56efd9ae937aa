package dev.tenure.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.testkit.simulation.SimulatedDisk;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import dev.tenure.testkit.simulation.SimulatedProcess;
import dev.tenure.testkit.simulation.Simulation;
import java.time.Duration;

/** One process with a simulated disk. */
final class DiskFixture {
  final Simulation simulation;
  final SimulatedDisk device;
  Environment environment;
  Disk disk;
  private SimulatedProcess process;

  DiskFixture(long seed) {
    simulation = new Simulation(seed);
    device = new SimulatedDisk(simulation);
    restartProcess();
  }

  void restartProcess() {
    if (process != null) {
      process.crash();
    }
    process = new SimulatedProcess(simulation);
    environment = new SimulatedNetwork(simulation).attachProcess(process, new Address("node", 0));
    disk = device.attachProcess(process);
  }

  void overwriteBytes(String file, long offset, byte[] bytes) {
    disk.writeFile(file, offset, bytes, failure -> assertThat(failure).isNull());
    completeOperations();
  }

  void completeOperations() {
    simulation.runFor(Duration.ofSeconds(3));
  }
}
