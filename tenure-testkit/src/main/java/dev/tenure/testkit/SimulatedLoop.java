package dev.tenure.testkit;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.deployment.DeploymentService;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.ProcessResources;
import dev.tenure.core.environment.Tracer;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.node.Node;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.replication.ReplicationHost;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.testkit.history.Violation;
import dev.tenure.testkit.simulation.SimulatedDisk;
import dev.tenure.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One event loop of a {@link SimulatedNode}: its directory, and the real {@link Node} that it runs.
 */
public final class SimulatedLoop {
  private final SimulatedCluster cluster;
  private final Address address;
  private final SimulatedDisk disk;
  private final Counters counters;
  private @Nullable SimulatedProcess thread;
  private @Nullable Node node;
  private long checkedStepCount;

  SimulatedLoop(SimulatedCluster cluster, Address address, Counters counters) {
    this.cluster = cluster;
    this.address = address;
    this.counters = counters;
    this.disk = new SimulatedDisk(cluster.getSimulation());
  }

  public Address getAddress() {
    return address;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the protocol state of the latest process, for inspection. */
  public Node getNode() {
    return Objects.requireNonNull(node);
  }

  public boolean isRunning() {
    return !getThread().isCrashed() && !getThread().isPaused();
  }

  /** Returns this loop's view of {@code shard}, or null if it is not running or has no replica. */
  public @Nullable GroupStatus getReplicaStatus(int shard) {
    ReplicationHost replication = getNode().getReplicationHost();
    return replication == null || !isRunning() ? null : replication.getStatus(shard);
  }

  /** Returns the shards of a loop that has joined the cluster. */
  public ShardHost getShardHost() {
    return Objects.requireNonNull(
        getNode().getShardHost(), () -> address + " has not joined the cluster");
  }

  /** Runs {@code task} on this loop, unless the process crashes first. */
  public void execute(Runnable task) {
    getThread().execute(task);
  }

  @Override
  public String toString() {
    return address.toString();
  }

  SimulatedProcess getThread() {
    return Objects.requireNonNull(thread);
  }

  Counters getCounters() {
    return counters;
  }

  void start(NodeConfig config, ProcessResources process, Duration wallClockOffset) {
    SimulatedProcess newThread = new SimulatedProcess(cluster.getSimulation());
    newThread.setWallClockOffset(wallClockOffset);
    Network endpoint = cluster.getNetwork().attachProcess(newThread, address).network();
    Environment environment =
        new Environment(
            newThread,
            endpoint,
            newThread,
            cluster.getSimulation().splitRandom(),
            counters,
            Tracer.DISABLED,
            process);
    EventRunner runner = cluster.createRunner();
    Node newNode = new Node(environment, disk.attachProcess(newThread), config, runner);
    newNode
        .getAdminRegistry()
        .registerCommand(
            NodeStatus.COMMAND,
            (_, callback) -> callback.accept(AdminResult.ofSuccess(newNode.getStatus())));
    if (runner instanceof VersionedRunner versionedRunner) {
      DeploymentService.start(environment, newNode, versionedRunner);
    }
    if (process.getLoopCount() > 1) {
      newThread.setIterationListener(this::checkNewMemberships);
    }
    thread = newThread;
    node = newNode;
    newThread.execute(newNode::start);
  }

  /** Fails if two voters of a group share a process, unless one is replacing the other. */
  void checkVoters() {
    ReplicationHost replication = getNode().getReplicationHost();
    if (replication == null) {
      return;
    }
    for (int group : replication.getGroups()) {
      if (!Objects.requireNonNull(getNode().getMap()).hasShard(group)) {
        continue;
      }
      GroupStatus status = Objects.requireNonNull(replication.getStatus(group));
      Assignment assignment = Objects.requireNonNull(getNode().getMap()).getAssignment(group);
      // Without retiring replicas, no voter is being replaced.
      List<Address> voters =
          status.isLeader()
                  && assignment.retiring().isEmpty()
                  && assignment.version() >= status.lastGoalVersion()
              ? status.voters()
              : assignment.replicas();
      if (voters.stream().map(Address::getProcess).distinct().count() < voters.size()) {
        throw new Violation(
            "placement", "two voters of shard " + group + " share a process: " + voters);
      }
    }
  }

  private void checkNewMemberships() {
    long stepCount = counters.getCounter("replication.membership_steps").getValue();
    if (stepCount != checkedStepCount) {
      checkedStepCount = stepCount;
      checkVoters();
    }
  }
}
