package dev.tenure.server.cli;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.ClusterStatus;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure move}. */
@Command(
    name = "move",
    description = "Moves a context, a replica or a shard's leadership under load.",
    subcommands = {
      MoveCommand.MoveContext.class,
      MoveCommand.MoveReplica.class,
      MoveCommand.MoveLeader.class
    })
final class MoveCommand {
  /** Accepts a replica as {@code tenure status} shows it. */
  static final class LoopConverter implements ITypeConverter<Address> {
    @Override
    public Address convert(String text) {
      return Address.parseLoop(text);
    }
  }

  @Command(name = "context", description = "Moves a context to another shard.")
  static final class MoveContext implements Callable<Integer> {
    @Mixin ClusterOption cluster;

    @Parameters(paramLabel = "CLASS/ID", description = "The context, such as Course/CS101.")
    String name;

    @Option(
        names = "--to-shard",
        required = true,
        paramLabel = "SHARD",
        description = "The number of the shard that receives it.")
    int shard;

    @Option(
        names = "--descendants",
        paramLabel = "N",
        description =
            "The most contexts beneath it that move too, of those that live with their only owner (default: ${DEFAULT-VALUE}).")
    int maxDescendants = 1000;

    @Override
    public Integer call() throws IOException {
      try (AdminSession session = cluster.openAdminSession()) {
        int movedCount = new ClusterOperator(session).moveContext(name, shard, maxDescendants);
        System.out.printf("%s is on shard %d. Contexts moved: %d.%n", name, shard, movedCount);
        return ExitCode.OK;
      }
    }
  }

  @Command(name = "replica", description = "Moves one replica of a shard to another node.")
  static final class MoveReplica implements Callable<Integer> {
    @Mixin ClusterOption cluster;
    @Mixin WaitOption waitOption;
    @Mixin ShardOption shard;

    @Option(
        names = "--from",
        required = true,
        paramLabel = "HOST:PORT",
        converter = LoopConverter.class,
        description = "The node that has the replica.")
    Address source;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "HOST:PORT",
        converter = LoopConverter.class,
        description = "The node that receives it. HOST:PORT/N names its loop N.")
    Address destination;

    @Override
    public Integer call() throws IOException {
      try (AdminSession session = cluster.openAdminSession()) {
        ClusterOperator operator = new ClusterOperator(session);
        long version =
            operator.editMap(new MapEditRequest.MoveReplica(shard.id, source, destination));
        ClusterMap map =
            operator
                .awaitStatus(
                    "the move",
                    waitOption.getTimeout(),
                    status -> status.map().version() >= version && status.isSettled(shard.id))
                .map();
        System.out.printf(
            "Shard %s is on %s.%n",
            ClusterStatus.getShardName(shard.id), map.getAssignment(shard.id).replicas());
        return ExitCode.OK;
      }
    }
  }

  @Command(name = "leader", description = "Makes another replica the preferred leader of a shard.")
  static final class MoveLeader implements Callable<Integer> {
    @Mixin ClusterOption cluster;
    @Mixin WaitOption waitOption;
    @Mixin ShardOption shard;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "HOST:PORT",
        converter = LoopConverter.class,
        description = "The replica that is to lead.")
    Address destination;

    @Override
    public Integer call() throws IOException {
      try (AdminSession session = cluster.openAdminSession()) {
        ClusterOperator operator = new ClusterOperator(session);
        long version = operator.editMap(new MapEditRequest.MoveLeader(shard.id, destination));
        ClusterMap map =
            operator
                .awaitStatus(
                    "the handover",
                    waitOption.getTimeout(),
                    status ->
                        status.map().version() >= version && status.hasPreferredLeader(shard.id))
                .map();
        if (!map.getAssignment(shard.id).getPreferredLeader().sharesProcessWith(destination)) {
          throw new IOException(
              "shard "
                  + ClusterStatus.getShardName(shard.id)
                  + " was not handed over to "
                  + destination
                  + ", because its preferred leader changed meanwhile");
        }
        System.out.printf(
            "%s leads shard %s.%n", destination, ClusterStatus.getShardName(shard.id));
        return ExitCode.OK;
      }
    }
  }
}
