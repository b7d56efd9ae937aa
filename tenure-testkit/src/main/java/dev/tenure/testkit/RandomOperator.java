package dev.tenure.testkit;

import dev.tenure.core.environment.Address;
import dev.tenure.core.execution.Displacement;
import dev.tenure.core.execution.Relocation;
import dev.tenure.core.execution.SubtreeMember;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests random administrative changes. The cluster may decline any of them. */
final class RandomOperator {
  private static final Logger LOG = LoggerFactory.getLogger(RandomOperator.class);
  private static final int MAX_MOVED_CONTEXTS = 4;
  private static final int MAX_JOIN_COUNT = 3;
  private static final int MAX_ADDED_SHARDS = 4;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private int joinCount;

  RandomOperator(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
  }

  SimulatedNode pickNode() {
    return cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
  }

  void addNode() {
    if (++joinCount <= MAX_JOIN_COUNT) {
      cluster.addNode();
    }
  }

  void editMap() {
    int shard = random.nextInt(ClusterMap.METADATA_SHARD, cluster.getShardCount());
    SimulatedNode destination = pickNode();
    Address node = destination.getAddress();
    MapEditRequest edit =
        switch (random.nextInt(6)) {
          case 0 -> new MapEditRequest.SetDraining(List.of(node), true);
          case 1 -> new MapEditRequest.MoveLeader(shard, node);
          default ->
              new MapEditRequest.MoveReplica(
                  shard,
                  cluster.findLeader(shard).orElseGet(this::pickNode).getAddress(),
                  pickLoop(destination));
        };
    sendEdit(edit);
  }

  void addShards() {
    sendEdit(
        new MapEditRequest.AddShards(
            cluster.getShardCount() + random.nextInt(1, MAX_ADDED_SHARDS + 1)));
  }

  private void sendEdit(MapEditRequest edit) {
    cluster
        .getClients()
        .getFirst()
        .sendAdminCommand(
            ClusterMap.METADATA_SHARD,
            MapEditRequest.COMMAND,
            edit,
            result ->
                LOG.info(
                    "{}: {} {}",
                    edit,
                    result.status(),
                    result.isSuccess() ? "" : result.getText()));
  }

  /**
   * Declares the running replicas intact of each shard that cannot elect a leader without {@code
   * lostNode}.
   */
  void declareDisksIntact(Address lostNode) {
    for (int shard = ClusterMap.METADATA_SHARD; shard < cluster.getShardCount(); shard++) {
      if (cluster.findLeaderLoop(shard).isEmpty() && needsLostNode(shard, lostNode)) {
        declareReplicasIntact(shard);
      }
    }
  }

  /**
   * Returns whether an unverified voter reports that it awaits {@code lostNode}, and the verified
   * voters are no majority. Any other shard without a leader has a failed election.
   */
  private boolean needsLostNode(int shard, Address lostNode) {
    Map<Address, GroupStatus> replicas = new TreeMap<>();
    for (SimulatedLoop loop : cluster.getLoops()) {
      GroupStatus status = loop.isRunning() ? loop.getReplicaStatus(shard) : null;
      if (status != null) {
        replicas.put(loop.getAddress(), status);
      }
    }
    Predicate<Address> isVerified =
        voter -> {
          GroupStatus status = replicas.get(voter);
          return status != null && !status.isRecovering();
        };
    for (Map.Entry<Address, GroupStatus> replica : replicas.entrySet()) {
      GroupStatus status = replica.getValue();
      // A status has the committed voters. A learner reports a problem only if a log promotes it.
      int voterCount =
          status.voters().size() + (status.voters().contains(replica.getKey()) ? 0 : 1);
      if (status.isRecovering()
          && String.valueOf(status.problem()).contains(lostNode.toString())
          && 2 * status.voters().stream().filter(isVerified).count() <= voterCount) {
        return true;
      }
    }
    return false;
  }

  private void declareReplicasIntact(int shard) {
    for (SimulatedLoop loop : cluster.getLoops()) {
      if (loop.isRunning() && loop.getReplicaStatus(shard) != null) {
        LOG.info("Declaring the replica of shard {} on {} intact", shard, loop);
        loop.execute(
            () -> Objects.requireNonNull(loop.getNode().getReplicationHost()).declareIntact(shard));
      }
    }
  }

  private Address pickLoop(SimulatedNode node) {
    int loopCount = node.getLoops().size();
    return node.getAddress().withLoop(loopCount == 1 ? 0 : random.nextInt(loopCount));
  }

  void transferLeadership() {
    int shard = random.nextInt(cluster.getShardCount());
    cluster
        .findLeaderLoop(shard)
        .ifPresent(leader -> {
          List<Address> voters = Objects.requireNonNull(leader.getReplicaStatus(shard)).voters();
          Objects.requireNonNull(leader.getNode().getReplicationHost())
              .transferLeadership(shard, voters.get(random.nextInt(voters.size())));
        });
  }

  /** Half of the moves are like the automatic ones, whose triggers a seed's load rarely reaches. */
  private byte[] drawMove(ContextKey context, int destination) {
    if (random.nextBoolean()) {
      return SystemEvents.encodeMove(
          List.of(context), destination, random.nextInt(MAX_MOVED_CONTEXTS));
    }
    long precedence = random.nextBoolean() ? Displacement.Cause.NOT_GATHERED : random.nextInt(3);
    Displacement.Cause cause = new Displacement.Cause(precedence, 1 << random.nextInt(10));
    return SystemEvents.encodeRelocation(
        new Relocation(destination, cause),
        List.of(SubtreeMember.ofRoot(context)),
        /* isSpreading= */ !cause.isGathering());
  }

  void moveContext() {
    int shard = random.nextInt(cluster.getShardCount());
    cluster
        .findLeaderLoop(shard)
        .ifPresent(leader -> {
          List<ContextKey> contexts =
              Objects.requireNonNull(leader.getShardHost().getStore(shard)).getContexts().stream()
                  .filter(context -> !context.isSystem())
                  .sorted()
                  .toList();
          if (!contexts.isEmpty()) {
            ContextKey context = contexts.get(random.nextInt(contexts.size()));
            int destination = random.nextInt(cluster.getShardCount());
            byte[] move = drawMove(context, destination);
            leader.execute(() ->
                leader
                    .getShardHost()
                    .submitSystemEvent(
                        shard,
                        move,
                        reply -> {
                          LOG.info(
                              "Move of {} to shard {}: {}", context, destination, reply.status());
                          leader
                              .getCounters()
                              .increment(
                                  "operator.moves_"
                                      + reply.status().name().toLowerCase(Locale.ROOT));
                        }));
          }
        });
  }
}
