package dev.tenure.server.topology;

import dev.tenure.core.admin.AdminClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.FoundingStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Founds a cluster from nodes that wait with empty data directories. */
public final class ClusterFounding {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(10);

  private final AdminSession session;
  private final List<Address> nodes;
  private final boolean requiresAllNodes;
  private final Map<Address, FoundingStatus> statuses = new LinkedHashMap<>();
  private boolean hasRequestedFounding;
  private String problem = "";

  /** Null unless the {@link FoundingCheck} is still to pass. */
  private @Nullable Message checkArguments;

  /**
   * Founds nothing if one of {@code nodes} answers that it belongs to a cluster.
   *
   * @param requiresAllNodes whether to found nothing until each of them has answered
   */
  public ClusterFounding(AdminSession session, List<Address> nodes, boolean requiresAllNodes) {
    this.requiresAllNodes = requiresAllNodes;
    this.session = session;
    this.nodes = nodes.stream().distinct().toList();
  }

  /** Makes the founding wait for the founder's {@link FoundingCheck}. */
  public void enableApplicationCheck(List<String> droppedNames) {
    checkArguments = FoundingCheck.createArguments(droppedNames);
  }

  /**
   * Returns the id of the nodes' cluster, which it founds if they have none, or {@link
   * ClusterMap#NO_CLUSTER} if the call must be repeated.
   *
   * @throws IOException if the nodes differ in their options, or their application fails the check
   */
  public long tryFoundCluster() throws IOException {
    requestStatuses(
        nodes.stream().filter(node -> !statuses.containsKey(node)).toList(),
        FoundingStatus.QUERY_COMMAND);
    boolean hasAnswers =
        requiresAllNodes ? statuses.keySet().containsAll(nodes) : !statuses.isEmpty();
    if (hasAnswers && findClusterId() == ClusterMap.NO_CLUSTER) {
      List<Address> founders =
          statuses.values().stream().map(FoundingStatus::founder).distinct().toList();
      if (founders.size() > 1) {
        throw new IOException(
            "cannot found the cluster: the nodes differ in their first seed: " + founders);
      }
      boolean isFounderEmpty = statuses.containsKey(founders.getFirst());
      if (isFounderEmpty && !tryCheckApplication(founders.getFirst())) {
        return ClusterMap.NO_CLUSTER;
      }
      hasRequestedFounding |= isFounderEmpty;
      requestStatuses(
          founders, isFounderEmpty ? FoundingStatus.FOUND_COMMAND : FoundingStatus.QUERY_COMMAND);
    }
    return findClusterId();
  }

  /** Returns false if the nodes had a cluster before the first call. */
  public boolean isNewCluster() {
    return hasRequestedFounding;
  }

  /** Returns why the last call founded no cluster. */
  public String getProblem() {
    return problem;
  }

  /** Returns false if {@code founder} did not answer. */
  private boolean tryCheckApplication(Address founder) throws IOException {
    if (checkArguments == null) {
      return true;
    }
    AdminResult result =
        session.sendToNode(founder, FoundingCheck.COMMAND, checkArguments, CHECK_TIMEOUT).join();
    if (!result.isSuccess()) {
      problem = result.getText();
      return false;
    } else if (!result.getText().isEmpty()) {
      throw new IOException("cannot found the cluster: " + result.getText());
    }
    checkArguments = null;
    return true;
  }

  private long findClusterId() {
    return statuses.values().stream()
        .mapToLong(FoundingStatus::clusterId)
        .filter(id -> id != ClusterMap.NO_CLUSTER)
        .findFirst()
        .orElse(ClusterMap.NO_CLUSTER);
  }

  private void requestStatuses(List<Address> targets, String command) throws IOException {
    for (var answer :
        session.runOnNodes(targets, command, AdminClient.NO_ARGUMENTS, QUERY_TIMEOUT).entrySet()) {
      if (!answer.getValue().isSuccess()) {
        problem =
            Objects.requireNonNullElse(
                session.describeHandshakeFailure(answer.getKey()), answer.getValue().getText());
        continue;
      }
      FoundingStatus status = FoundingStatus.readFrom(new ByteReader(answer.getValue().body()));
      statuses.put(answer.getKey(), status);
      if (command.equals(FoundingStatus.FOUND_COMMAND)) {
        problem = status.problem();
        if (status.isRefused()) {
          throw new IOException("cannot found the cluster: " + problem);
        }
      }
    }
  }
}
