package dev.tenure.core.node;

import dev.tenure.core.backup.BackupService;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Network;
import dev.tenure.core.placement.ClusterMap;
import dev.tenure.core.placement.MapService;
import dev.tenure.core.placement.PlacementPolicy;
import dev.tenure.core.placement.PlacementService;
import dev.tenure.core.replication.ReplicationHost;
import dev.tenure.core.replication.StateMachine;
import dev.tenure.core.routing.RoutingService;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.shard.ShardHost;
import java.util.Objects;

/** The parts of a node that depend on its cluster, and so exist only once it has a map. */
final class NodeServices implements ReplicationHost.Listener {
  private final RoutingService routing;
  private final ShardHost shards;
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
    this.routing = routing;
    this.shards =
        new ShardHost(
            environment,
            routing.getRouter(),
            runner,
            map.getShardCount(),
            map.policy() == PlacementPolicy.OWNERSHIP,
            config.protocolOptions());
    this.backups = new BackupService(environment);
    this.replication = ReplicationHost.create(environment, disk, config.replicationOptions(), this);
    this.placement =
        new PlacementService(
            environment,
            maps,
            replication,
            new HostedShards(environment, shards),
            config.controllerOptions());
  }

  private static Environment confineToCluster(Environment environment, long clusterId) {
    Network network = new ClusterNetwork(environment.network(), clusterId, environment.counters());
    return new Environment(
        environment.scheduler(),
        network,
        environment.workers(),
        environment.random(),
        environment.counters(),
        environment.tracer());
  }

  void start() {
    routing.setLeaderSearchListener(replication::suspectLeader);
    routing.setMajorityWaitPredicate(replication::isWaitingForMajority);
    replication.start();
    placement.start();
  }

  ClusterMap getMap() {
    return routing.getRouter().getMap();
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
  public void onGroupChanged(int group) {
    placement.onGroupChanged(group);
  }
}
