package dev.tenure.server.topology;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.placement.PlacementService;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The blocking steps of an upgrade that restarts one node at a time. */
public final class RollingUpgrade {
  private final ClusterOperator operator;

  public RollingUpgrade(ClusterOperator operator) {
    this.operator = operator;
  }

  /** Waits until any one node can be stopped while every shard keeps its other voters. */
  public ClusterStatus awaitSafeStop(Duration timeout) throws IOException {
    return operator.awaitStatus(
        "the recovery that must precede the stop of a node",
        timeout,
        status -> status.getProblems().isEmpty());
  }

  /**
   * Like {@link #awaitSafeStop}, but also waits until each restarted node has got back its leaders,
   * so that the next stop does not hand it several at once.
   */
  public ClusterStatus awaitReturnedLeaders(Duration timeout) throws IOException {
    return operator.awaitStatus(
        "the recovery that must precede the stop of a node",
        timeout,
        status -> listStopBlockers(status).isEmpty(),
        RollingUpgrade::listStopBlockers);
  }

  /**
   * Makes {@link ClusterVersion#LATEST} active, unless it is, and waits until every node has stored
   * that.
   *
   * @throws IllegalArgumentException if a member is old or unreachable; nothing has changed then
   */
  public void finalizeUpgrade(Duration timeout) throws IOException {
    ClusterStatus status = operator.fetchStatus();
    if (status.map().activeVersion() == ClusterVersion.LATEST) {
      return;
    }
    List<String> blockers = listFinalizationBlockers(status);
    if (!blockers.isEmpty()) {
      throw new IllegalArgumentException(
          "the upgrade was not finalized: " + String.join("; ", blockers));
    }
    long mapVersion =
        operator.editMap(
            new MapEditRequest.FinalizeUpgrade(ClusterVersion.LATEST, status.map().getProcesses()));
    operator.awaitStatus(
        "the finalization",
        timeout,
        current ->
            current.nodes().values().stream().allMatch(node -> node.mapVersion() >= mapVersion));
  }

  /**
   * Requires that no member can have a build below version 9, which misses the progress of a
   * migration whose method has moved, and so would repeat its calls.
   *
   * @throws IllegalArgumentException if the active version permits such a build, and a member is
   *     old or unreachable
   */
  public static void requireMigrationSupport(ClusterStatus status) {
    List<String> blockers = listFinalizationBlockers(status);
    if (status.map().activeVersion() < ClusterVersion.VERSION_9 && !blockers.isEmpty()) {
      throw new IllegalArgumentException(
          "no call was made, since a node with the previous build could repeat calls; upgrade every node first: "
              + String.join("; ", blockers));
    }
  }

  private static List<String> listStopBlockers(ClusterStatus status) {
    List<String> blockers = new ArrayList<>(status.getProblems());
    status
        .nodes()
        .forEach((address, node) -> {
          if (node.gauges().getOrDefault(PlacementService.AWAITED_SHARDS_GAUGE, 0L) > 0) {
            blockers.add("node %s has yet to get back the shards that it led".formatted(address));
          }
        });
    return blockers;
  }

  private static List<String> listFinalizationBlockers(ClusterStatus status) {
    List<String> blockers = new ArrayList<>();
    for (Address address : status.map().getProcesses()) {
      NodeStatus node = status.nodes().get(address);
      if (node == null) {
        blockers.add("node %s does not answer, so start it or drain it".formatted(address));
      } else if (node.getSupportedVersion() < ClusterVersion.LATEST) {
        blockers.add(
            "node %s has a build of version %d, expected %d"
                .formatted(address, node.getSupportedVersion(), ClusterVersion.LATEST));
      }
    }
    return blockers;
  }
}
