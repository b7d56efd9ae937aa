package dev.tenure.testkit.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.node.Node;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.testkit.simulation.SimulatedDisk;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import dev.tenure.testkit.simulation.SimulatedProcess;
import dev.tenure.testkit.simulation.Simulation;
import java.util.concurrent.TimeUnit;

/** A simulated node with its own settings, which no simulated cluster waits for. */
final class StandaloneNode {
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final SimulatedDisk disk;
  private Address address;
  private NodeConfig config;
  private SimulatedProcess process;
  private Node node;

  StandaloneNode(
      Simulation simulation, SimulatedNetwork network, Address address, NodeConfig config) {
    this.simulation = simulation;
    this.network = network;
    this.address = address;
    this.config = config;
    this.disk = new SimulatedDisk(simulation);
    startProcess();
  }

  Node getNode() {
    return node;
  }

  /** Starts a process with other options on the same disk. */
  void restart(Address newAddress, NodeConfig newConfig) {
    crash();
    address = newAddress;
    config = newConfig;
    startProcess();
  }

  /** Asks the node to found a cluster every few milliseconds, as an operator's command does. */
  StandaloneNode foundCluster() {
    simulation.schedule(
        TimeUnit.MILLISECONDS.toNanos(2),
        () -> {
          if (node.getMap() == null) {
            process.execute(node::tryFoundCluster);
            foundCluster();
          }
        });
    return this;
  }

  void crash() {
    process.crash();
  }

  /** Loses power, and returns the node of the process that starts afterwards. */
  Node cyclePower() {
    crash();
    disk.losePower();
    startProcess();
    return node;
  }

  private void startProcess() {
    process = new SimulatedProcess(simulation);
    node =
        new Node(
            network.attachProcess(process, address),
            disk.attachProcess(process),
            config,
            new ApplicationRunner(Clusters.APPLICATION));
    process.execute(node::start);
  }
}
