package dev.tenure.server.cli;

import dev.tenure.client.Connection;
import dev.tenure.core.schema.Schema;
import dev.tenure.server.data.Migrator;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.Deployments;
import dev.tenure.server.topology.RollingUpgrade;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure migrate}. */
@Command(
    name = "migrate",
    description =
        "Calls a method once on each context of a class. After an interruption, it resumes.")
final class MigrateCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;

  @Parameters(
      paramLabel = "CLASS.METHOD",
      description =
          "A public method without parameters, such as Student.splitName. It may be @Internal.")
  String name;

  @Option(names = "--again", description = "Start over if this migration has finished before.")
  boolean isRepeated;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description =
          "The most calls at a time for each shard, up to 256. Default: ${DEFAULT-VALUE}.")
  int concurrency = 16;

  @Override
  public Integer call() throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      RollingUpgrade.requireMigrationSupport(new ClusterOperator(session).fetchStatus());
      Schema schema = Deployments.downloadSchema(session);
      Connection client = cluster.openConnection();
      try {
        runMigration(
            new Migrator(new SessionConnection(session), client, schema, name, concurrency));
      } finally {
        client.close();
      }
    }
    return ExitCode.OK;
  }

  private void runMigration(Migrator migrator) throws IOException {
    boolean hasRun = migrator.migrateContexts(isRepeated, new CountReporter()::reportCount);
    System.out.printf(
        hasRun
            ? "Called %s on %d contexts.%n"
            : "%s has already been called on %d contexts. To call it on every context again, add --again.%n",
        name,
        migrator.countContexts());
  }
}
