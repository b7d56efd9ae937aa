package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.testkit.simulation.SimulatedDisk;
import dev.tenure.testkit.simulation.SimulatedProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** One simulated machine that runs only a {@link ReplicationHost}. */
final class RaftNode implements ReplicationHost.Listener {
  final Address address;
  SimulatedDisk disk;
  UnaryOperator<Disk> diskWrapper = UnaryOperator.identity();
  SimulatedProcess process;
  ReplicationHost host;
  List<Address> mappedHosts = List.of();
  List<Address> seeds = List.of();
  int toleratedFaultCount = 1;

  private final RaftCluster cluster;
  private final Map<Integer, CheckedStateMachine> stateMachines = new HashMap<>();

  RaftNode(RaftCluster cluster, Address address) {
    this.cluster = cluster;
    this.address = address;
    disk = new SimulatedDisk(cluster.simulation);
  }

  /** Starts a new process, killing any that runs. */
  void restartProcess() {
    if (process != null) {
      process.crash();
    }
    process = new SimulatedProcess(cluster.simulation);
    stateMachines.clear();
    Environment attached = cluster.network.attachProcess(process, address);
    Environment environment =
        new Environment(process, attached.network(), process, attached.random(), cluster.counters);
    host =
        ReplicationHost.create(
            environment,
            diskWrapper.apply(disk.attachProcess(process)),
            ReplicationOptions.SMALL,
            this);
    host.start();
  }

  void losePower() {
    process.crash();
    disk.losePower();
  }

  boolean isRunning() {
    return !process.isCrashed() && !process.isPaused();
  }

  boolean isLeader(int group) {
    return isRunning() && stateMachines.containsKey(group) && getStateMachine(group).isLeader();
  }

  CheckedStateMachine getStateMachine(int group) {
    return stateMachines.get(group);
  }

  @Override
  public StateMachine createStateMachine(int group) {
    stateMachines.put(group, new CheckedStateMachine(cluster.getHistory(group)));
    return getStateMachine(group);
  }

  @Override
  public List<Address> getHosts(int group) {
    return mappedHosts;
  }

  @Override
  public boolean permitsFirstElection(int group, long generation) {
    return true;
  }

  @Override
  public int getToleratedFaultCount() {
    return toleratedFaultCount;
  }

  @Override
  public List<Address> getSeeds() {
    return seeds;
  }

  @Override
  public void onGroupChanged(int group) {
    cluster.recordStatus(host.getStatus(group));
  }

  @Override
  public String toString() {
    return address + " " + host.getGroups().stream().map(host::getStatus).toList() + "\n";
  }
}
