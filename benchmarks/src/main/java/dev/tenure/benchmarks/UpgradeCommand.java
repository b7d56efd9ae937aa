package dev.tenure.benchmarks;

import dev.tenure.benchmarks.harness.ResultLog;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.registration.RegistrationBenchmark;
import dev.tenure.benchmarks.registration.ReplayOptions;
import dev.tenure.benchmarks.registration.Upgrade;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code benchmark upgrade}. */
@Command(
    name = "upgrade",
    description =
        "Replay a registration workload while a cluster of --home is upgraded to this checkout, rolled back, upgraded again and finalized.")
final class UpgradeCommand implements Callable<Integer> {
  private static final int START_SECOND = 5;

  @Parameters(
      paramLabel = "WORKLOAD_DIRECTORY",
      description = "Has catalog/, and a trace that outlasts three restarts of every node.")
  Path workloadDirectory;

  @Mixin SystemOptions system = new SystemOptions();
  @Mixin ReplayOptions replay = new ReplayOptions();
  @Mixin ResultLog results = new ResultLog();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    Path oldCommand = system.resolveInHome("bin/tenure");
    Path newCommand = SystemOptions.getOwnHome().resolve("bin/tenure");
    if (Files.isSameFile(oldCommand, newCommand)) {
      throw new IllegalArgumentException("--home must be a built checkout of the previous version");
    }
    Upgrade upgrade = new Upgrade(oldCommand, newCommand, START_SECOND);
    results.appendResult(
        system, new RegistrationBenchmark(system, replay).runWorkload(workloadDirectory, upgrade));
    return results.getExitStatus();
  }
}
