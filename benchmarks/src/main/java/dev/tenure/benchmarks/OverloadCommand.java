package dev.tenure.benchmarks;

import dev.tenure.benchmarks.harness.ResultLog;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.registration.RegistrationBenchmark;
import dev.tenure.benchmarks.registration.ReplayOptions;
import dev.tenure.benchmarks.registration.Surge;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code benchmark overload}. */
@Command(
    name = "overload",
    description =
        "Replay a registration workload with a surge. -R=--retries=N repeats refused requests.")
final class OverloadCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "WORKLOAD_DIRECTORY",
      description = "Has catalog/ and trace.csv or trace.csv.gz.")
  Path workloadDirectory;

  @Mixin Surge surge = new Surge();
  @Mixin SystemOptions system = new SystemOptions();
  @Mixin ReplayOptions replay = new ReplayOptions();
  @Mixin ResultLog results = new ResultLog();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    results.appendResult(
        system, new RegistrationBenchmark(system, replay).runSurge(workloadDirectory, surge));
    return results.getExitStatus();
  }
}
