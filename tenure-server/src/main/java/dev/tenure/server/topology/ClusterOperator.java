package dev.tenure.server.topology;

import dev.tenure.core.admin.AdminClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.execution.FieldInspection;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Generations;
import dev.tenure.core.node.ClusterCommands;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.node.DataCommands;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.placement.MapEdits;
import dev.tenure.core.unit.ContextKey;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;

/** Blocking operations on the members and shards of a running cluster. */
public final class ClusterOperator {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Opening a connection to every member of a large cluster takes time of its own. */
  private static final Duration QUERY_TIMEOUT_PER_NODE = Duration.ofMillis(20);

  private final AdminSession session;

  /** Creates an operator that uses {@code session}, which the caller closes. */
  public ClusterOperator(AdminSession session) {
    this.session = session;
  }

  public ClusterStatus fetchStatus() throws IOException {
    ClusterMap knownMap = session.awaitMap();
    Map<Address, NodeStatus> nodes = queryNodes(knownMap.getProcesses());
    ClusterMap map = fetchNewestMap(knownMap, nodes.values());
    nodes.putAll(
        queryNodes(
            map.getProcesses().stream()
                .filter(node -> knownMap.findMember(node) == null)
                .toList()));
    nodes.values().removeIf(node -> map.findMember(node.address()) == null);
    Map<Address, String> handshakeFailures = new TreeMap<>();
    for (Address node : map.getProcesses()) {
      String failure = nodes.containsKey(node) ? null : session.describeHandshakeFailure(node);
      if (failure != null) {
        handshakeFailures.put(node, failure);
      }
    }
    return new ClusterStatus(map, nodes, handshakeFailures);
  }

  /**
   * Returns the first status for which {@code condition} holds.
   *
   * @throws IOException with {@code description} if {@code timeout} passes first
   */
  public ClusterStatus awaitStatus(
      String description, Duration timeout, Predicate<ClusterStatus> condition) throws IOException {
    return awaitStatus(description, timeout, condition, ClusterStatus::getProblems);
  }

  /** Like the other overload, but {@code diagnosis} lists the problems for the exception. */
  public ClusterStatus awaitStatus(
      String description,
      Duration timeout,
      Predicate<ClusterStatus> condition,
      Function<ClusterStatus, List<String>> diagnosis)
      throws IOException {
    long startNs = System.nanoTime();
    while (true) {
      ClusterStatus status = fetchStatus();
      if (condition.test(status)) {
        return status;
      }
      if (System.nanoTime() - startNs > timeout.toNanos()) {
        throw new IOException(
            "%s has not finished after %d s, and continues in the background; problems: %s"
                .formatted(description, timeout.toSeconds(), diagnosis.apply(status)));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /**
   * Waits until those of {@code nodes} that answer have stored that they are drained, which {@code
   * map} shows. Returns the ones that have not within {@code timeout}.
   */
  public List<Address> awaitStoredDrains(List<Address> nodes, ClusterMap map, Duration timeout) {
    long startNs = System.nanoTime();
    List<Address> pendingNodes = nodes;
    while (true) {
      pendingNodes =
          queryNodes(pendingNodes).values().stream()
              .filter(node ->
                  node.clusterId() == map.clusterId()
                      && node.mapVersion() < map.version()
                      && !node.isDrained())
              .map(NodeStatus::address)
              .toList();
      if (pendingNodes.isEmpty() || System.nanoTime() - startNs > timeout.toNanos()) {
        return pendingNodes;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /**
   * Commits {@code edit}, and returns the version of the map that has it. Nodes install that map,
   * and replicas move, afterwards.
   */
  public long editMap(MapEditRequest edit) throws IOException {
    byte[] version =
        awaitSuccess(
            session.sendToLeader(
                ClusterMap.METADATA_SHARD, MapEditRequest.COMMAND, edit, COMMAND_TIMEOUT));
    return new ByteReader(version).readVarLong();
  }

  /**
   * Moves the context called {@code name}, and at most {@code maxDescendants} contexts beneath it,
   * to {@code shard}. Returns how many contexts moved.
   */
  public int moveContext(String name, int shard, int maxDescendants) throws IOException {
    ContextMoveRequest request =
        new ContextMoveRequest(parseContextName(shard, name), shard, maxDescendants);
    return SystemEvents.decodeMovedCount(
        awaitSuccess(
            session.sendToLeader(shard, ContextMoveRequest.COMMAND, request, COMMAND_TIMEOUT)));
  }

  /** Raises the number of shards to {@code shardCount}, and returns a map in which all are open. */
  public ClusterMap addShards(int shardCount, Duration timeout) throws IOException {
    ClusterStatus current = fetchStatus();
    if (shardCount > current.map().getShardCount()) {
      ClusterMap grownMap;
      try {
        grownMap = MapEdits.addShards(current.map(), shardCount);
      } catch (IllegalArgumentException e) {
        throw new IOException(e.getMessage(), e);
      }
      ApplicationStorage.requireRoomForShards(
          current, grownMap, Deployments.downloadBundle(session).length);
    }
    editMap(new MapEditRequest.AddShards(shardCount));
    return awaitStatus(
            "the start of the shards",
            timeout,
            status -> status.map().shardLayout().openShardCount() >= shardCount)
        .map();
  }

  /** Returns the result of a {@link FieldInspection} of the context {@code name}. */
  public byte[] inspectContext(String name, boolean isComplete) throws IOException {
    ContextKey context = parseContextName(/* shard= */ 0, name);
    int shard = session.awaitMap().shardLayout().getHashShard(context);
    return awaitSuccess(
        session.sendToLeader(
            shard,
            DataCommands.INSPECT,
            DataCommands.encodeInspect(shard, context, isComplete),
            COMMAND_TIMEOUT));
  }

  /** Returns the names of {@code contexts}, such as {@code Course/CS101}. */
  public List<String> describeContexts(int shard, List<ContextKey> contexts) throws IOException {
    byte[] names =
        awaitSuccess(
            session.sendToLeader(
                shard,
                ContextMoveRequest.DESCRIBE_COMMAND,
                writer -> writer.writeList(contexts, ContextKey::writeTo),
                COMMAND_TIMEOUT));
    return new ByteReader(names).readList(ByteReader::readString);
  }

  /**
   * Carries out {@code plan}, which was made for {@code map} and can lose acknowledged events. It
   * discards no replica until the survivor leads, for which it waits at most {@code timeout}.
   */
  public void recoverShard(RecoveryPlan plan, ClusterMap map, Duration timeout) throws IOException {
    int shard = plan.survivor().shard();
    awaitSuccess(
        session.sendToNode(
            plan.survivor().node(),
            ClusterCommands.RECOVER_SHARD,
            writer -> map.writeTo(writer.writeInt(shard)),
            COMMAND_TIMEOUT));
    ClusterStatus status =
        awaitStatus("the recovery", timeout, current -> current.findLeader(shard) != null);
    long generation =
        Generations.getGeneration(Objects.requireNonNull(status.findLeader(shard)).term());
    // A replica that does not answer is discarded when it returns, like a lost one.
    session.runOnNodes(
        plan.resetNodes(),
        ClusterCommands.RESET_REPLICA,
        writer -> writer.writeInt(shard).writeVarLong(generation),
        COMMAND_TIMEOUT);
  }

  /**
   * Declares that the replica of {@code shard} on {@code node} holds all that it ever acknowledged.
   *
   * @throws IOException if the node does not answer, or the replica is empty or damaged
   */
  public void declareIntact(int shard, Address node) throws IOException {
    awaitSuccess(
        session.sendToNode(
            node,
            ClusterCommands.DECLARE_INTACT,
            writer -> writer.writeInt(shard),
            COMMAND_TIMEOUT));
  }

  private ContextKey parseContextName(int shard, String name) throws IOException {
    byte[] key =
        awaitSuccess(
            session.sendToLeader(
                shard,
                ContextMoveRequest.PARSE_COMMAND,
                writer -> writer.writeString(name),
                COMMAND_TIMEOUT));
    return ContextKey.readFrom(new ByteReader(key));
  }

  private Map<Address, NodeStatus> queryNodes(List<Address> addresses) {
    Duration timeout = QUERY_TIMEOUT.plus(QUERY_TIMEOUT_PER_NODE.multipliedBy(addresses.size()));
    Map<Address, NodeStatus> nodes = new TreeMap<>();
    session
        .runOnNodes(addresses, NodeStatus.COMMAND, AdminClient.NO_ARGUMENTS, timeout)
        .values()
        .stream()
        .filter(AdminResult::isSuccess)
        .map(result -> NodeStatus.readFrom(new ByteReader(result.body())))
        .forEach(node -> nodes.put(node.address(), node));
    return nodes;
  }

  private ClusterMap fetchNewestMap(ClusterMap knownMap, Collection<NodeStatus> nodes) {
    return nodes.stream()
        .filter(node ->
            node.clusterId() == knownMap.clusterId() && node.mapVersion() > knownMap.version())
        .max(Comparator.comparingLong(NodeStatus::mapVersion))
        .map(node ->
            session
                .sendToNode(
                    node.address(),
                    ClusterCommands.GET_MAP,
                    AdminClient.NO_ARGUMENTS,
                    QUERY_TIMEOUT)
                .join())
        .filter(AdminResult::isSuccess)
        .map(result -> ClusterMap.readFrom(new ByteReader(result.body())))
        .orElse(knownMap);
  }

  private static byte[] awaitSuccess(CompletableFuture<AdminResult> result) throws IOException {
    return result.join().getBodyOrThrow();
  }
}
