package dev.tenure.core.node;

import dev.tenure.core.admin.AdminRegistry;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.BackupService;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Generations;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.placement.MapService;
import dev.tenure.core.placement.PlacementService;
import dev.tenure.core.replication.ReplicationHost;
import dev.tenure.core.replication.StateMachine;
import dev.tenure.core.routing.RoutingService;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.shard.ShardHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The parts of a node that depend on its cluster, and so exist only once it has a map. */
final class NodeServices implements ReplicationHost.Listener {
  /** Operators alert on their increase, which a scraper misses if the first sample is above 0. */
  private static final List<String> ALERT_COUNTERS =
      List.of(
          "reply.refused",
          "routing.no_majority_replies",
          "disk.damaged_files",
          "log.damage_found",
          "replication.snapshots_unreadable",
          "outbox.refused_events");

  private final RoutingService routing;
  private final List<Address> seeds;
  private final ShardHost shards;
  private final Redistribution redistribution;
  private final BackupService backups;
  private final ReplicationHost replication;
  private final PlacementService placement;

  NodeServices(
      Environment nodeEnvironment,
      Disk disk,
      NodeConfig config,
      EventRunner runner,
      MapService maps,
      RoutingService routing) {
    ClusterMap map = Objects.requireNonNull(maps.getMap());
    Environment environment = confineToCluster(nodeEnvironment, map.clusterId());
    ALERT_COUNTERS.forEach(environment.counters()::getCounter);
    this.routing = routing;
    this.seeds = config.foundingPlan().seeds();
    this.shards =
        new ShardHost(
            environment,
            routing.getRouter(),
            runner,
            map.shardLayout().hashShardCount(),
            map.policy() == PlacementPolicy.OWNERSHIP,
            config.protocolOptions());
    this.redistribution = new Redistribution(environment, shards);
    this.backups =
        new BackupService(
            environment,
            disk,
            config.replicationOptions().diskBytes(),
            shards::getShardLayout,
            shards::getStorageLevel);
    this.replication = ReplicationHost.create(environment, disk, config.replicationOptions(), this);
    this.placement =
        new PlacementService(
            environment,
            maps,
            replication,
            new HostedShards(shards, redistribution, runner.needsInstallation()),
            config.controllerOptions());
  }

  private static Environment confineToCluster(Environment environment, long clusterId) {
    return environment.withNetwork(
        new ClusterNetwork(environment.network(), clusterId, environment.counters()));
  }

  void start() {
    routing.setLeaderSearchListener(replication::suspectLeader);
    routing.setMajorityWaitPredicate(replication::isWaitingForMajority);
    routing.setUnreachableNodeListener(placement::relayClientComplaint);
    routing.getRouter().setSuspicionListener(placement::suspectNode);
    recordRecoveries(getMap());
    replication.start();
    placement.start();
    redistribution.onLayoutChanged(getMap().shardLayout());
  }

  void updateMap(ClusterMap map) {
    recordRecoveries(map);
    placement.updateMap(map);
    redistribution.onLayoutChanged(map.shardLayout());
  }

  private void recordRecoveries(ClusterMap map) {
    if (IntStream.range(0, map.getShardCount())
        .anyMatch(shard -> Generations.isForced(map.getAssignment(shard).generation()))) {
      shards.recordRecoveredShard();
    }
  }

  ClusterMap getMap() {
    return routing.getRouter().getMap();
  }

  /**
   * Returns a lasting problem of the replicas that {@code address} is assigned, or of its files.
   */
  @Nullable String findReplicaProblem(Address address) {
    SortedMap<String, List<Integer>> shardsByProblem = new TreeMap<>();
    for (int shard : replication.getGroups()) {
      String problem = Objects.requireNonNull(replication.getStatus(shard)).problem();
      if (problem != null
          && getMap().hasShard(shard)
          && getMap().getAssignment(shard).replicas().contains(address)) {
        shardsByProblem.computeIfAbsent(problem, _ -> new ArrayList<>()).add(shard);
      }
    }
    return shardsByProblem.isEmpty()
        ? replication.getFileProblem()
        : shardsByProblem.entrySet().stream()
            .map(entry -> "each replica of shards " + entry.getValue() + " " + entry.getKey())
            .collect(Collectors.joining("; "));
  }

  /**
   * Registers a command that runs an idempotent system event on the shard in its first four bytes.
   * {@code encoder} converts the other arguments to the event's payload.
   */
  void registerSystemEvent(
      AdminRegistry registry, String name, Function<ByteReader, byte[]> encoder) {
    registry.registerCommand(
        name,
        (arguments, callback) -> {
          int shard = arguments.readInt();
          getMap().requireShard(shard);
          getShards()
              .submitSystemEvent(
                  shard,
                  encoder.apply(arguments),
                  reply -> callback.accept(AdminResult.ofReply(reply)));
        });
  }

  ShardHost getShards() {
    return shards;
  }

  BackupService getBackups() {
    return backups;
  }

  ReplicationHost getReplication() {
    return replication;
  }

  PlacementService getPlacement() {
    return placement;
  }

  @Override
  public StateMachine createStateMachine(int group) {
    StateMachine stateMachine =
        group == ClusterMap.METADATA_SHARD
            ? placement.getMetadataStateMachine()
            : backups.wrapStateMachine(group, shards.createStateMachine(group));
    return new RoutedStateMachine(group, stateMachine, routing);
  }

  @Override
  public List<Address> getHosts(int group) {
    ClusterMap map = getMap();
    return map.hasShard(group) ? map.getAssignment(group).getHosts() : List.of();
  }

  @Override
  public boolean permitsFirstElection(int group, long generation) {
    ClusterMap map = getMap();
    return map.hasShard(group) && map.getAssignment(group).permitsFirstElection(generation);
  }

  @Override
  public List<Address> getSeeds() {
    return seeds;
  }

  @Override
  public int getToleratedFaultCount() {
    return getMap().replicationFactor() / 2;
  }

  @Override
  public void onGroupChanged(int group) {
    placement.onGroupChanged(group);
  }
}
