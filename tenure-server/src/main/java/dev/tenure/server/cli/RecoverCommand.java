package dev.tenure.server.cli;

import dev.tenure.core.environment.Address;
import dev.tenure.core.execution.IndexStates;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.ReplicaReport;
import dev.tenure.core.recovery.RecoveryClient;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.server.topology.Deployments;
import dev.tenure.server.topology.RecoveryPlan;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure recover}. */
@Command(
    name = "recover",
    description = "Restarts a shard whose replicas cannot prove that they hold all of its data.")
final class RecoverCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;
  @Mixin WaitOption waitOption;

  @Option(
      names = "--shard",
      paramLabel = "SHARD",
      converter = ShardConverter.class,
      description =
          "A shard's number, or 'metadata'. With --disks-intact, the default is every shard that has no leader.")
  @Nullable Integer shard;

  @Option(
      names = "--disks-intact",
      description =
          "Declare that no running node has an old copy of its data directory. Discards nothing.")
  boolean areDisksIntact;

  @Option(
      names = "--accept-data-loss",
      description =
          "Continue from one replica. Without this option the command only prints its plan.")
  boolean isDataLossAccepted;

  @Option(
      names = "--survivor",
      paramLabel = "HOST:PORT",
      converter = MoveCommand.LoopConverter.class,
      description =
          "The replica to keep, which must be a most recent one. Required while a replica of the shard does not answer.")
  @Nullable Address requestedSurvivor;

  @Override
  public Integer call() throws IOException {
    if (areDisksIntact && isDataLossAccepted) {
      throw new IllegalArgumentException("pass either --disks-intact or --accept-data-loss");
    }
    try (AdminSession session = cluster.openAdminSession()) {
      ClusterOperator operator = new ClusterOperator(session);
      ClusterStatus status = operator.fetchStatus();
      if (shard != null) {
        status.map().requireShard(shard);
      }
      if (areDisksIntact) {
        declareDisksIntact(operator, status);
      } else if (shard != null
          && (status.findLeader(shard) == null || !status.hasUnfinishedRecovery())) {
        recoverFromOneReplica(operator, status, shard);
      } else if (!status.hasUnfinishedRecovery()) {
        throw new IllegalArgumentException(
            "no recovery is unfinished; pass --shard or --disks-intact");
      }
      finishRecovery(session, operator);
      printLeaderlessShards(operator.fetchStatus(), null);
      return ExitCode.OK;
    }
  }

  private void declareDisksIntact(ClusterOperator operator, ClusterStatus status)
      throws IOException {
    List<Integer> leaderlessShards =
        (shard == null ? status.map().getShardIds() : List.of(shard))
            .stream().filter(id -> status.findLeader(id) == null).toList();
    List<Integer> declaredShards = new ArrayList<>();
    for (int id : leaderlessShards) {
      if (declareReplicasIntact(operator, status.getReplicas(id))) {
        declaredShards.add(id);
      }
    }
    operator.awaitStatus(
        "the election",
        waitOption.getTimeout(),
        current -> declaredShards.stream().allMatch(id -> current.findLeader(id) != null));
    List<String> lostShards =
        leaderlessShards.stream()
            .filter(id -> !declaredShards.contains(id))
            .map(ClusterStatus::getShardName)
            .toList();
    if (!lostShards.isEmpty()) {
      throw new IOException("no intact replica of shards " + lostShards + " answers");
    }
    System.out.printf(
        "%d shards have a leader again. Nothing was discarded.%n", declaredShards.size());
  }

  /** Returns whether any of {@code replicas} is intact. */
  private static boolean declareReplicasIntact(
      ClusterOperator operator, List<ReplicaReport> replicas) {
    boolean isAnyIntact = false;
    for (ReplicaReport replica : replicas) {
      try {
        operator.declareIntact(replica.shard(), replica.node());
        isAnyIntact = true;
      } catch (IOException refusal) {
        System.err.println(replica.node() + ": " + refusal.getMessage());
      }
    }
    return isAnyIntact;
  }

  /** Reconciles the recovered shards with the others, if all have leaders. */
  private void finishRecovery(AdminSession session, ClusterOperator operator) throws IOException {
    ClusterStatus status =
        operator.awaitStatus(
            "the election",
            waitOption.getTimeout(),
            current ->
                !current.hasUnfinishedRecovery()
                    || listLeaderlessShards(current).stream().noneMatch(current::hasMajority));
    if (!status.hasUnfinishedRecovery()) {
      return;
    }
    if (!listLeaderlessShards(status).isEmpty()) {
      System.out.println("No recovered shard serves until every shard has a leader.");
      return;
    }
    boolean canRepairIndexes =
        status.nodes().values().stream()
            .allMatch(node -> node.getSupportedVersion() >= IndexStates.MIN_ACTIVE_VERSION);
    new RecoveryClient(
            new SessionConnection(session),
            status.map(),
            canRepairIndexes,
            new SecureRandom().nextLong(),
            (damage, contexts, id, omittedCount) ->
                damage
                    .describe(operator.describeContexts(id, contexts), id, omittedCount)
                    .forEach(System.out::println))
        .reconcileShards();
    Deployments.loadStoredVersion(session);
    System.out.println("Every recovered shard is reconciled with the others, and serves.");
    if (canRepairIndexes) {
      IndexUpdate.repairIndexes(cluster.descriptorFile, session, status.map().activeVersion());
    } else {
      System.out.println(
          "Warning: a node runs the previous build, so no index was rebuilt, and look-ups may be wrong. Deploy without each @Indexed, and then with it.");
    }
  }

  /** Names the shards without a leader, including the metadata group, but not {@code excluded}. */
  private static void printLeaderlessShards(ClusterStatus status, @Nullable Integer excluded) {
    List<String> names =
        status.map().getShardIds().stream()
            .filter(id -> !id.equals(excluded) && status.findLeader(id) == null)
            .map(ClusterStatus::getShardName)
            .toList();
    if (!names.isEmpty()) {
      System.out.printf(
          "Other shards without a leader: %s. Run 'tenure recover --shard SHARD' for each, or start their nodes and then run 'tenure recover'.%n",
          String.join(", ", names));
    }
  }

  private static List<Integer> listLeaderlessShards(ClusterStatus status) {
    return IntStream.range(0, status.map().getShardCount())
        .filter(id -> status.findLeader(id) == null)
        .boxed()
        .toList();
  }

  private void recoverFromOneReplica(ClusterOperator operator, ClusterStatus status, int id)
      throws IOException {
    RecoveryPlan plan = RecoveryPlan.of(status, id, requestedSurvivor);
    ReplicaReport survivor = plan.survivor();
    System.out.printf(
        "Shard %s continues from the replica on %s, whose log ends at index %d.%n",
        ClusterStatus.getShardName(id), survivor.node(), survivor.lastIndex());
    System.out.println("Acknowledged events that this replica lacks are lost.");
    if (id == ClusterMap.METADATA_SHARD) {
      System.out.println(
          "Moves that no answering node has seen are undone. A drained node can be listed again: it leaves by itself if it was running during its drain and still has its data directory. Otherwise drain it again.");
    }
    if (!plan.lostNodes().isEmpty()) {
      System.out.printf(
          "The replicas on %s do not answer and may be more recent. They are discarded if they return.%n",
          plan.lostNodes());
    }
    if (!isDataLossAccepted) {
      printLeaderlessShards(status, id);
      throw new IllegalArgumentException(
          "nothing was changed; pass --accept-data-loss --survivor %s to recover, or --disks-intact if a majority of the replicas has only rebooted"
              .formatted(survivor.node()));
    }
    if (requestedSurvivor == null) {
      plan.requireNoLostNodes();
    }
    operator.recoverShard(plan, status.map(), waitOption.getTimeout());
    System.out.println(
        "Recovered. Start any lost nodes again, or add nodes and drain the lost ones.");
  }
}
