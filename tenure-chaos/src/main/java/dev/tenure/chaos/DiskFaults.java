package dev.tenure.chaos;

import dev.tenure.faults.DataCopy;
import dev.tenure.server.fault.NodeFault;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.util.List;

/** Faults of a running node's disk, and damage to the files of a killed node. */
final class DiskFaults {
  /** How many syncs a node performs between the copy of its files and its death. */
  private static final int SYNCS_AFTER_COPY = 8;

  /** Modifies the data directory of a killed node, given an earlier copy of it. */
  @FunctionalInterface
  private interface Damage {
    void applyTo(DataCopy copy) throws IOException;
  }

  private DiskFaults() {}

  static String stallDisk(Injection injection) throws IOException {
    return injection.applyNodeFaults("fault.stalled_operations", NodeFault.STALL_DISK)
        + " disk operations stalled";
  }

  static String fillDisk(Injection injection) throws IOException {
    return failDisk(injection, NodeFault.FILL_DISK);
  }

  static String failSyncs(Injection injection) throws IOException {
    return failDisk(injection, NodeFault.FAIL_SYNCS);
  }

  static String emptyDisk(Injection injection) throws IOException {
    LocalNode node = injection.selectLeader();
    node.wipeData();
    injection.awaitDuration();
    injection.launchNodes(List.of(node));
    return injection.cluster.awaitHealth().getNodeReplicas(node.getAddress()).size()
        + " replicas caught up";
  }

  static String restoreOldDisk(Injection injection) throws IOException {
    return damageFiles(injection, DataCopy::restoreFiles);
  }

  static String corruptLog(Injection injection) throws IOException {
    return damageFiles(injection, DataCopy::corruptNewLogBytes);
  }

  static String tearLog(Injection injection) throws IOException {
    return damageFiles(injection, DataCopy::tearNewLogBytes);
  }

  private static String failDisk(Injection injection, NodeFault fault) throws IOException {
    ChaosCluster cluster = injection.cluster;
    LocalNode node = injection.selectLeader();
    cluster.setFaults(node, fault);
    String problem =
        cluster
            .awaitStatus(
                node + " reports its disk failure",
                status -> status.getNodeProblem(node.getAddress()).contains("injected"))
            .getNodeProblem(node.getAddress());
    injection.awaitDuration();
    cluster.setFaults(node);
    return "the node reported: " + problem;
  }

  private static String damageFiles(Injection injection, Damage damage) throws IOException {
    ChaosCluster cluster = injection.cluster;
    LocalNode node = injection.selectLeader();
    DataCopy copy = DataCopy.copyData(node);
    Polling.sleepFor(injection.settings.interval());
    long requiredSyncCount = cluster.fetchCounter(node, "log.syncs") + SYNCS_AFTER_COPY;
    Polling.waitUntil(
        node + " has extended its log",
        () -> {
          cluster.writeShards(injection.getDataShards(node));
          return cluster.fetchCounter(node, "log.syncs") >= requiredSyncCount;
        });
    injection.markStart();
    node.kill();
    damage.applyTo(copy);
    injection.awaitDuration();
    injection.launchNodes(List.of(node));
    cluster.awaitHealth();
    return cluster.fetchCounter(node, "replication.verified_by_marker") == 0
        ? "the node detected that its log was incomplete"
        : "the node's log matched its boot marker";
  }
}
