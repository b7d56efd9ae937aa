package dev.tenure.benchmarks;

import dev.tenure.benchmarks.harness.ResultLog;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.registration.Maintenance;
import dev.tenure.benchmarks.registration.RegistrationBenchmark;
import dev.tenure.benchmarks.registration.ReplayOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmark elasticity}. */
@Command(
    name = "elasticity",
    description =
        "Replay a registration workload while the cluster grows, restarts each node and shrinks.")
final class ElasticityCommand implements Callable<Integer> {
  private static final int DEFAULT_INITIAL_NODE_COUNT = 20;
  private static final int START_SECOND = 5;

  @Parameters(
      paramLabel = "WORKLOAD_DIRECTORY",
      description = "Has catalog/, and a trace that outlasts the changes.")
  Path workloadDirectory;

  @Option(names = "--add", paramLabel = "COUNT", description = "The number of nodes to add.")
  int addedCount = 20;

  @Option(names = "--drain", paramLabel = "COUNT", description = "The number of nodes to drain.")
  int drainedCount = 10;

  @Mixin SystemOptions system = new SystemOptions();
  @Mixin ReplayOptions replay = new ReplayOptions();
  @Mixin ResultLog results = new ResultLog();

  ElasticityCommand() {
    system.nodeCount = DEFAULT_INITIAL_NODE_COUNT;
  }

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    Maintenance maintenance = new Maintenance(addedCount, drainedCount, START_SECOND);
    results.appendResult(
        system,
        new RegistrationBenchmark(system, replay).runWorkload(workloadDirectory, maintenance));
    return results.getExitStatus();
  }
}
