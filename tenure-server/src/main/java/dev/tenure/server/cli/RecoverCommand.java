package dev.tenure.server.cli;

import dev.tenure.core.placement.ReplicaReport;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.server.topology.RecoveryPlan;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure recover}. */
@Command(
    name = "recover",
    description =
        "Restarts a shard that has permanently lost its majority from one surviving replica.")
final class RecoverCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;
  @Mixin WaitOption waitOption;
  @Mixin ShardOption shard;

  @Option(
      names = "--accept-data-loss",
      description = "Carry out the recovery. Without this option the command only prints its plan.")
  boolean isDataLossAccepted;

  @Override
  public Integer call() throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      ClusterOperator operator = new ClusterOperator(session);
      RecoveryPlan plan = RecoveryPlan.of(operator.fetchStatus(), shard.id);
      ReplicaReport survivor = plan.survivor();
      System.out.printf(
          "Shard %s continues from the replica on %s, whose log ends at index %d.%n",
          ClusterStatus.getShardName(shard.id), survivor.node(), survivor.lastIndex());
      System.out.println("Acknowledged events that this replica lacks are lost.");
      System.out.printf(
          "The nodes %s must never start again with their present data.%n", plan.lostNodes());
      if (!isDataLossAccepted) {
        throw new IllegalArgumentException(
            "nothing was changed; pass --accept-data-loss to recover");
      }
      operator.recoverShard(plan);
      operator.awaitStatus(
          "the recovery", waitOption.getTimeout(), status -> status.findLeader(shard.id) != null);
      System.out.println(
          "Recovered. Drain the lost nodes, or start them with empty data directories.");
      return ExitCode.OK;
    }
  }
}
