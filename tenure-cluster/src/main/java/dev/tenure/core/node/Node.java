package dev.tenure.core.node;

import dev.tenure.core.admin.AdminRegistry;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.commit.NodeMemory;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.MethodMetrics;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.map.Member;
import dev.tenure.core.placement.FoundingStatus;
import dev.tenure.core.placement.MapService;
import dev.tenure.core.placement.PlacementService;
import dev.tenure.core.placement.RelayNetwork;
import dev.tenure.core.placement.ReplicaReport;
import dev.tenure.core.replication.ReplicationHost;
import dev.tenure.core.routing.ClientRelayService;
import dev.tenure.core.routing.ClusterRouter;
import dev.tenure.core.routing.RoutingService;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.shard.ShardLeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One member of a cluster, that is, one event loop of a node process: every protocol layer, wired
 * to one {@link Environment} and {@link Disk}. The server and the simulator run this same class.
 * Every method must be called on the event loop.
 *
 * <p>A node starts by obtaining a cluster map, from its disk or through the seeds. Then it recovers
 * its replicas and serves. It has no shutdown protocol, because it must survive a crash at any
 * moment; {@link #handOverLeadership} only spares clients the wait for an election.
 */
public final class Node {
  private static final long READINESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long HANDOVER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_HANDOVER_ATTEMPTS = 6;

  private final Environment environment;
  private final Disk disk;
  private final NodeConfig config;
  private final EventRunner runner;
  private final Address address;
  private final RoutingService routing;
  private final AdminRegistry adminRegistry;
  private final MapService maps;
  private final List<Supplier<@Nullable String>> readinessChecks = new ArrayList<>();
  private @Nullable NodeServices services;
  private boolean hasCaughtUp;
  private boolean isStopping;
  private volatile boolean hasJoined;

  public Node(Environment directEnvironment, Disk disk, NodeConfig config, EventRunner runner) {
    RelayNetwork relays = new RelayNetwork(directEnvironment);
    ClientRelayService clientRelays =
        new ClientRelayService(
            directEnvironment.scheduler(),
            relays,
            directEnvironment.counters(),
            NodeMemory.computeBacklogLimit(config.protocolOptions().heapBytes()));
    environment = directEnvironment.withNetwork(clientRelays);
    this.disk = disk;
    this.config = config;
    this.runner = runner;
    address = environment.network().getLocalAddress();
    routing = new RoutingService(environment);
    routing.getRouter().addMapListener(clientRelays::updateMap);
    String machine = config.machine().isEmpty() ? address.host() : config.machine();
    Member self =
        new Member(address, config.zone(), machine, config.ipAddress(), Member.State.ACTIVE);
    maps = new MapService(environment, relays, disk, self, config.foundingPlan(), this::installMap);
    adminRegistry =
        new AdminRegistry(
            environment.network(), () -> services == null ? maps.getJoinProblem() : null);
  }

  /**
   * Recovers what the disk holds, blocking until that is read, or starts to join a cluster.
   *
   * @throws java.io.UncheckedIOException if the data directory cannot be read
   */
  public void start() {
    environment
        .counters()
        .registerGauge(NodeStatus.SUPPORTED_VERSION_GAUGE, () -> ClusterVersion.LATEST);
    adminRegistry.registerCommand(
        FoundingStatus.QUERY_COMMAND,
        (_, callback) -> callback.accept(AdminResult.ofSuccess(maps.getFoundingStatus())));
    adminRegistry.registerCommand(
        FoundingStatus.FOUND_COMMAND,
        (_, callback) -> callback.accept(AdminResult.ofSuccess(tryFoundCluster())));
    maps.start();
  }

  /**
   * Founds a cluster, if this is the first seed and all initial nodes wait with empty disks and
   * equal settings. No node founds one unasked, since a lost disk looks like a new one.
   */
  public FoundingStatus tryFoundCluster() {
    maps.tryFoundCluster();
    return maps.getFoundingStatus();
  }

  /**
   * Returns whether the node is a member, has a working disk, and has replicas that have caught up
   * with a leader and have not lacked one, or lagged, for seconds since.
   */
  public boolean isReady() {
    return findProblem() == null;
  }

  /**
   * Returns whether the node has a cluster map, and has read its replicas from its disk. Any thread
   * may call this.
   */
  public boolean hasJoined() {
    return hasJoined;
  }

  /** Makes readiness depend on {@code check} too, which returns a problem or null. */
  public void addReadinessCheck(Supplier<@Nullable String> check) {
    readinessChecks.add(check);
  }

  /** Runs {@code callback} once, when the node is ready. */
  public void runWhenReady(Runnable callback) {
    if (isReady()) {
      callback.run();
    } else {
      environment.scheduler().schedule(READINESS_INTERVAL_NS, () -> runWhenReady(callback));
    }
  }

  /**
   * Hands the shards that this node leads to other replicas, before a planned stop. Runs {@code
   * onDone} within two seconds, whether or not that succeeded. The node is never ready again.
   */
  public void handOverLeadership(Runnable onDone) {
    isStopping = true;
    if (services == null) {
      onDone.run();
    } else {
      handOverShards(services.getPlacement(), 0, onDone);
    }
  }

  /** Replaces the log segment {@code file}, which was deleted, from the state in memory. */
  public void replaceLostSegment(String file) {
    if (services != null) {
      services.getReplication().replaceLostSegment(file);
    }
  }

  public MethodMetrics getMethodMetrics() {
    return environment.counters().getMethodMetrics();
  }

  public NodeStatus getStatus() {
    ClusterMap map = getMap();
    return new NodeStatus(
        address,
        /* version= */ "",
        Objects.requireNonNullElse(findProblem(), ""),
        services == null
            ? ""
            : Objects.requireNonNullElse(services.getPlacement().getDegradation(), ""),
        map == null ? 0 : map.clusterId(),
        map == null ? 0 : map.version(),
        services == null ? List.of() : services.getPlacement().createReports(),
        environment.counters().getValues(),
        environment.counters().readGauges(),
        environment.counters().getRequestLatency().takeSnapshot());
  }

  /** Returns the node's durable map, or null until it has joined. */
  public @Nullable ClusterMap getMap() {
    return maps.getMap();
  }

  /** Returns the node's Raft replicas, or null until it has joined. */
  public @Nullable ReplicationHost getReplicationHost() {
    return services == null ? null : services.getReplication();
  }

  /** Returns the contents of the node's shards, or null until it has joined. */
  public @Nullable ShardHost getShardHost() {
    return services == null ? null : services.getShards();
  }

  /** Returns the leaders of the shards that this node leads. */
  public List<ShardLeader> getLeaders() {
    return services == null ? List.of() : services.getShards().getLeaders();
  }

  public ClusterRouter getRouter() {
    return routing.getRouter();
  }

  public AdminRegistry getAdminRegistry() {
    return adminRegistry;
  }

  private void installMap(ClusterMap map) {
    routing.updateMap(map);
    if (services == null) {
      services = new NodeServices(environment, disk, config, runner, maps, routing);
      ClusterCommands.registerCommands(adminRegistry, services);
      DeadLetterCommands.registerCommands(adminRegistry, services);
      TokenRegistry.registerCommand(adminRegistry, services);
      DataCommands.registerCommands(adminRegistry, services);
      services.getBackups().registerCommands(adminRegistry);
      services.start();
      environment
          .counters()
          .registerGauge(
              NodeStatus.ACTIVE_VERSION_GAUGE, () -> routing.getRouter().getMap().activeVersion());
      hasJoined = true;
    } else {
      services.updateMap(map);
    }
  }

  /**
   * Repeats the handover, since a shard may be handed to this node meanwhile. In the interval after
   * each attempt, the node redirects clients to the new leaders.
   */
  private void handOverShards(PlacementService placement, int attemptCount, Runnable onDone) {
    if (attemptCount < MAX_HANDOVER_ATTEMPTS && (placement.handOverShards() || attemptCount == 0)) {
      environment
          .scheduler()
          .schedule(
              HANDOVER_INTERVAL_NS, () -> handOverShards(placement, attemptCount + 1, onDone));
    } else {
      onDone.run();
    }
  }

  private @Nullable String findProblem() {
    String problem = isStopping ? "this node is stopping" : findReplicationProblem();
    return problem != null
        ? problem
        : readinessChecks.stream()
            .map(Supplier::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  private static boolean isCaughtUp(ReplicaReport report, ReplicationHost replication) {
    return (report.isLeader() || report.role() == ReplicaReport.Role.FOLLOWER)
        && Objects.requireNonNull(replication.getStatus(report.shard())).isCaughtUp();
  }

  private @Nullable String findReplicationProblem() {
    ClusterMap map = getMap();
    if (map == null || services == null) {
      return maps.getJoinProblem();
    }
    if (map.findMember(address) == null) {
      return NodeStatus.DRAINED_PROBLEM;
    }
    String diskFailure = services.getPlacement().getDiskFailure();
    String problem = diskFailure != null ? diskFailure : services.findReplicaProblem(address);
    if (problem != null || hasCaughtUp) {
      return problem;
    }
    ReplicationHost replication = services.getReplication();
    List<Integer> waitingShards =
        services.getPlacement().createReports().stream()
            .filter(report -> !isCaughtUp(report, replication))
            .map(ReplicaReport::shard)
            .filter(shard -> map.getAssignment(shard).replicas().contains(address))
            .toList();
    hasCaughtUp = waitingShards.isEmpty();
    return hasCaughtUp
        ? null
        : "the replicas of shards " + waitingShards + " have not caught up with a leader";
  }
}
