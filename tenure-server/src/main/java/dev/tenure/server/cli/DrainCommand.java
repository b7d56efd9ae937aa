package dev.tenure.server.cli;

import dev.tenure.core.environment.Address;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure drain}. */
@Command(
    name = "drain",
    description =
        "Moves every replica off nodes, running or lost, and removes them from the cluster.")
final class DrainCommand implements Callable<Integer> {
  /** A node whose disk has failed answers, but never stores its drain. */
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(10);

  @Mixin ClusterOption cluster;
  @Mixin WaitOption waitOption;

  @Option(names = "--cancel", description = "Make nodes that are still draining active again.")
  boolean isCancel;

  @Parameters(paramLabel = "HOST:PORT", arity = "1..*", description = "The nodes.")
  List<Address> nodes;

  @Override
  public Integer call() throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      ClusterOperator operator = new ClusterOperator(session);
      operator.editMap(new MapEditRequest.SetDraining(nodes, !isCancel));
      if (isCancel) {
        System.out.println("Cancelled the drain of " + nodes + ".");
      } else {
        ClusterStatus drainedStatus =
            operator.awaitStatus(
                "the drain",
                waitOption.getTimeout(),
                status -> nodes.stream().allMatch(node -> status.map().findMember(node) == null),
                status ->
                    Stream.concat(
                            nodes.stream()
                                .flatMap(node -> status.describeDrainBlockers(node).stream()),
                            status.getProblems().stream())
                        .distinct()
                        .toList());
        for (Address node : operator.awaitStoredDrains(nodes, drainedStatus.map(), STORE_TIMEOUT)) {
          System.out.println(
              "Node "
                  + node
                  + " has not stored that it is drained. Delete its data before any 'tenure recover --shard metadata'.");
        }
        System.out.println(
            "Drained " + nodes + ". It is safe to stop those nodes and delete their data.");
      }
      return ExitCode.OK;
    }
  }
}
