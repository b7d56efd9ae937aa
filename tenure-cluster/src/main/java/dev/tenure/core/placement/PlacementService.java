package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.ClusterMessage.Admit;
import dev.tenure.core.placement.ClusterMessage.Poll;
import dev.tenure.core.placement.ClusterMessage.Report;
import dev.tenure.core.placement.ClusterMessage.Split;
import dev.tenure.core.replication.ReplicationHost;
import dev.tenure.core.replication.StateMachine;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Placement on a node that has a map: its {@link Reconciler} and {@link HealthService}, its replica
 * of the metadata group and, while that replica leads, the {@link Controller}. Event loop only.
 */
public final class PlacementService {
  /** The number of the shards that a node has yet to get back after its start. */
  public static final String AWAITED_SHARDS_GAUGE = "placement.awaited_shards";

  private final MapService maps;
  private final ReplicationHost replication;
  private final LocalShards shards;
  private final HealthService health;
  private final LoadMonitor loads;
  private final Evacuator evacuator;
  private final Reconciler reconciler;
  private final MetadataStateMachine metadata;

  public PlacementService(
      Environment environment,
      MapService maps,
      ReplicationHost replication,
      LocalShards shards,
      ControllerOptions options) {
    this.maps = maps;
    this.replication = replication;
    this.shards = shards;
    this.loads = new LoadMonitor(environment, maps, shards);
    this.health = new HealthService(environment, maps, replication, loads);
    this.evacuator =
        new Evacuator(environment.network().getLocalAddress(), replication, loads, health);
    Handovers handovers =
        new Handovers(environment, replication, loads, health, options.isBalancerEnabled());
    this.reconciler = new Reconciler(environment, replication, shards, maps, loads, handovers);
    this.metadata =
        new MetadataStateMachine(
            maps.getStore(), replica -> new Controller(environment, maps, replica, options));
  }

  /** Creates and deletes replicas to match the map. The replication host must have started. */
  public void start() {
    maps.setPlacementHandler(this::handleMessage);
    reconciler.start();
    health.start(() -> evacuator.evacuateShards(getMap(), /* isStopping= */ false));
  }

  public void updateMap(ClusterMap map) {
    reconciler.updateMap(map);
  }

  /** See {@link MapService#offerMap}. */
  public void offerMap(ClusterMap map) {
    maps.offerMap(map);
  }

  public void onGroupChanged(int shard) {
    reconciler.reconcileShard(shard);
    if (shard == ClusterMap.METADATA_SHARD) {
      health.onMetadataGroupChanged();
    }
  }

  /** Starts to monitor the link to {@code node}, which has not answered in time. */
  public void suspectNode(Address node) {
    health.suspectNode(node);
  }

  /** Tells {@code node} that a client reaches this node, but not that one. */
  public void relayClientComplaint(Address node) {
    health.relayClientComplaint(node);
  }

  /** Returns why this node is much slower or harder to reach than the others, or null. */
  public @Nullable String getDegradation() {
    return health.getDegradation();
  }

  public StateMachine getMetadataStateMachine() {
    return metadata;
  }

  /** Returns the controller, or null unless this node leads the metadata group. */
  public @Nullable Controller getController() {
    return metadata.getController();
  }

  public List<ReplicaReport> createReports() {
    return reconciler.createReports();
  }

  /** Returns why the node cannot write its log or its map, or null if it can. */
  public @Nullable String getDiskFailure() {
    String logFailure = replication.getDiskFailure();
    return logFailure != null ? logFailure : maps.getStore().getWriteFailure();
  }

  /**
   * Asks other replicas to take over the shards that this node leads, and to return none until it
   * restarts. Returns whether it asked any.
   */
  public boolean handOverShards() {
    replication.announceStop();
    return evacuator.evacuateShards(getMap(), /* isStopping= */ true);
  }

  private ClusterMap getMap() {
    return Objects.requireNonNull(maps.getMap());
  }

  private void handleMessage(Address sender, ClusterMessage message) {
    ClusterMap map = getMap();
    Controller controller = getController();
    if (message instanceof Poll && getDiskFailure() == null) {
      maps.sendMessage(sender, reconciler.createNodeReport());
    } else if (message instanceof Split split && map.hasShard(split.shard())) {
      shards.splitShard(split.shard(), split.destinationShard(), split.byteCount());
    } else if (message instanceof ClusterMessage.HealthMessage healthMessage) {
      health.handleMessage(sender, healthMessage);
    } else if (message instanceof Report report && controller != null) {
      controller.handleReport(report);
    } else if (message instanceof Admit admit && controller != null) {
      controller.admitMember(admit.member(), admit.loopCount());
    } else if (message instanceof ClusterMessage.Load load) {
      loads.recordPeerLoad(sender, load);
    }
  }
}
