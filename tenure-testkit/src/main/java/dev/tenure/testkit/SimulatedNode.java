package dev.tenure.testkit;

import dev.tenure.core.deployment.DeploymentService;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Network;
import dev.tenure.core.node.Node;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.replication.ReplicationHost;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.testkit.simulation.SimulatedDisk;
import dev.tenure.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One machine of a {@link SimulatedCluster}: a disk, and the process that runs the real {@link
 * Node}.
 */
public final class SimulatedNode {
  private final SimulatedCluster cluster;
  private final Address address;
  private final NodeConfig config;
  private final SimulatedDisk disk;
  private final Counters counters = new Counters();
  private Duration clockSkew = Duration.ZERO;
  private SimulatedProcess process;
  private Node node;

  SimulatedNode(SimulatedCluster cluster, Address address, NodeConfig config) {
    this.cluster = cluster;
    this.address = address;
    this.config = config;
    this.disk = new SimulatedDisk(cluster.getSimulation());
    startProcess();
  }

  public Address getAddress() {
    return address;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the protocol state of the latest process, for inspection. */
  public Node getNode() {
    return node;
  }

  /** Returns the counts of all of this machine's processes together. */
  public Counters getCounters() {
    return counters;
  }

  /** Returns whether the process is neither crashed nor paused. */
  public boolean isRunning() {
    return !process.isCrashed() && !process.isPaused();
  }

  /** Stops the process until {@link #resume}, as SIGSTOP or a long garbage collection does. */
  public void pause() {
    process.pause();
  }

  public void resume() {
    process.resume();
  }

  /** Kills the process. The machine stays up, so everything that was written survives. */
  public void crash() {
    process.crash();
  }

  /** Kills the process, and loses the boot marker and a random part of the unsynced writes. */
  public void losePower() {
    process.crash();
    disk.losePower();
  }

  /** Starts a new process on the same disk, after killing the current one if it is alive. */
  public void restart() {
    process.crash();
    startProcess();
  }

  /**
   * Cuts this node off from all other nodes until {@link SimulatedCluster#healPartitions}. Clients
   * still reach it.
   */
  public void isolate() {
    cluster
        .getNetwork()
        .partition(
            List.of(address), cluster.getNodes().stream().map(SimulatedNode::getAddress).toList());
  }

  /** Sets the CPU time that the current process spends on each message that it receives. */
  public void setMessageCost(Duration cost) {
    process.setMessageCost(cost);
  }

  /** Sets how far this machine's wall clock is ahead of the cluster's. */
  public void setClockSkew(Duration skew) {
    clockSkew = skew;
    updateWallClock();
  }

  /** Returns this node's view of {@code shard}, or null if it is not running or has no replica. */
  public @Nullable GroupStatus getReplicaStatus(int shard) {
    ReplicationHost replication = node.getReplicationHost();
    return replication == null || !isRunning() ? null : replication.getStatus(shard);
  }

  /** Returns the shards of a node that has joined the cluster. */
  public ShardHost getShardHost() {
    return Objects.requireNonNull(
        node.getShardHost(), () -> address + " has not joined the cluster");
  }

  /** Runs {@code task} on the node's event loop, unless the process crashes first. */
  public void execute(Runnable task) {
    process.execute(task);
  }

  @Override
  public String toString() {
    return address.host();
  }

  void updateWallClock() {
    process.setWallClockOffset(cluster.getClockOffset().plus(clockSkew));
  }

  private void startProcess() {
    process = new SimulatedProcess(cluster.getSimulation());
    updateWallClock();
    Network endpoint = cluster.getNetwork().attachProcess(process, address).network();
    Environment environment =
        new Environment(
            process, endpoint, process, cluster.getSimulation().splitRandom(), counters);
    EventRunner runner = cluster.createRunner();
    node = new Node(environment, disk.attachProcess(process), config, runner);
    if (runner instanceof VersionedRunner versionedRunner) {
      DeploymentService.start(environment, node, versionedRunner);
    }
    process.execute(node::start);
  }
}
