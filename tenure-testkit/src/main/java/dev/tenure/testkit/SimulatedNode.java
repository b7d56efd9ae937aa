package dev.tenure.testkit;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.EventLog;
import dev.tenure.core.environment.ProcessResources;
import dev.tenure.core.node.Node;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.testkit.simulation.SimulatedDisk;
import dev.tenure.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One machine of a {@link SimulatedCluster}: a disk, and the process that runs the real {@link
 * Node} on each of its loops. Faults affect all loops together. Methods that return or use a single
 * loop mean loop 0.
 */
public final class SimulatedNode {
  private final SimulatedCluster cluster;
  private final Address address;
  private final List<SimulatedLoop> loops = new ArrayList<>();
  private final Counters counters = new Counters();
  private NodeConfig config;
  private ProcessResources process;
  private Duration clockSkew = Duration.ZERO;

  SimulatedNode(SimulatedCluster cluster, Address address, NodeConfig config, int loopCount) {
    this.cluster = cluster;
    this.address = address;
    this.config = config;
    startProcess(loopCount);
  }

  public Address getAddress() {
    return address;
  }

  public List<SimulatedLoop> getLoops() {
    return Collections.unmodifiableList(loops);
  }

  public SimulatedDisk getDisk() {
    return loops.getFirst().getDisk();
  }

  /** Returns the protocol state of the latest process, for inspection. */
  public Node getNode() {
    return loops.getFirst().getNode();
  }

  /** Returns the counts of all of this machine's processes together. */
  public Counters getCounters() {
    return counters;
  }

  /** Returns whether the process is neither crashed nor paused. */
  public boolean isRunning() {
    return loops.getFirst().isRunning();
  }

  /** Stops the process until {@link #resume}, as SIGSTOP or a long garbage collection does. */
  public void pause() {
    forEachThread(SimulatedProcess::pause);
  }

  public void resume() {
    forEachThread(SimulatedProcess::resume);
  }

  /**
   * Pauses the current process for {@code paused} after each {@code running}, as a CPU quota does,
   * until the result is run.
   */
  public Runnable throttle(Duration running, Duration paused) {
    List<Runnable> repairs = new ArrayList<>();
    forEachThread(thread -> repairs.add(thread.throttle(running.toNanos(), paused.toNanos())));
    return () -> repairs.forEach(Runnable::run);
  }

  /** Kills the process. The machine stays up, so everything that was written survives. */
  public void crash() {
    forEachThread(SimulatedProcess::crash);
  }

  /** Kills the process, and loses the boot marker and a random part of the unsynced writes. */
  public void losePower() {
    crash();
    forEachDisk(SimulatedDisk::losePower);
  }

  /** Starts a new process on the same disk, after killing the current one if it is alive. */
  public void restart() {
    restartWithLoops(loops.size());
  }

  /** Like {@link #restart}, but with {@code loopCount} loops. The data of any others is lost. */
  public void restartWithLoops(int loopCount) {
    crash();
    startProcess(loopCount);
  }

  /** Applies {@code action} to the directory of each loop. */
  public void forEachDisk(Consumer<SimulatedDisk> action) {
    loops.forEach(loop -> action.accept(loop.getDisk()));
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

  /** Sets the heap from which this node's later processes derive their limits. */
  public void setHeapBytes(long heapBytes) {
    config =
        new NodeConfig(
            config.foundingPlan(),
            config.zone(),
            config.machine(),
            config.ipAddress(),
            config.protocolOptions().withHeapBytes(heapBytes),
            config.controllerOptions(),
            config.replicationOptions());
  }

  /** Sets the CPU time that the current process spends on each message that it receives. */
  public void setMessageCost(Duration cost) {
    forEachThread(thread -> thread.setMessageCost(cost));
  }

  /** Sets how long each later run on a worker takes, which is 0 by default. */
  public void setWorkerDuration(Duration duration) {
    forEachThread(thread -> thread.setWorkerDuration(duration));
  }

  /** Sets the fraction of its duration for which each later task of a worker has a CPU. */
  public void setWorkerCpuShare(double share) {
    forEachThread(thread -> thread.setWorkerCpuShare(share));
  }

  /** Sets whether the current process has yet to compile the code of a leader. */
  public void setWarmingUp(boolean isWarmingUp) {
    process.setWarmingUp(isWarmingUp);
  }

  /** Sets how far this machine's wall clock is ahead of the cluster's. */
  public void setClockSkew(Duration skew) {
    clockSkew = skew;
    updateWallClock();
  }

  /** Returns this node's view of {@code shard}, or null if it is not running or has no replica. */
  public @Nullable GroupStatus getReplicaStatus(int shard) {
    for (SimulatedLoop loop : loops) {
      GroupStatus status = loop.getReplicaStatus(shard);
      if (status != null) {
        return status;
      }
    }
    return null;
  }

  /** Returns the shards of a node that has joined the cluster. */
  public ShardHost getShardHost() {
    return loops.getFirst().getShardHost();
  }

  /** Runs {@code task} on the node's event loop, unless the process crashes first. */
  public void execute(Runnable task) {
    loops.getFirst().execute(task);
  }

  @Override
  public String toString() {
    return address.host();
  }

  void updateWallClock() {
    forEachThread(thread -> thread.setWallClockOffset(getWallClockOffset()));
  }

  private Duration getWallClockOffset() {
    return cluster.getClockOffset().plus(clockSkew);
  }

  private void forEachThread(Consumer<SimulatedProcess> action) {
    loops.forEach(loop -> action.accept(loop.getThread()));
  }

  private void startProcess(int loopCount) {
    while (loops.size() < loopCount) {
      loops.add(new SimulatedLoop(cluster, address.withLoop(loops.size()), counters));
    }
    loops.subList(loopCount, loops.size()).clear();
    process =
        new ProcessResources(
            loopCount, new EventLog(EventLog.DEFAULT_SLOW_EVENT_THRESHOLD, cluster::addLogLine));
    loops.forEach(loop -> loop.start(config, process, getWallClockOffset()));
  }
}
