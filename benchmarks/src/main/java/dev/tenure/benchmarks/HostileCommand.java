package dev.tenure.benchmarks;

import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.harness.Result;
import dev.tenure.benchmarks.harness.ResultLog;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.registration.HostileCase;
import dev.tenure.benchmarks.registration.RegistrationBenchmark;
import dev.tenure.benchmarks.registration.ReplayOptions;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code benchmark hostile}. */
@Command(
    name = "hostile",
    description = "Run hostile registration traffic, case after case on one cluster.")
final class HostileCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CASE", description = "By default, all: ${COMPLETION-CANDIDATES}.")
  List<HostileCase> cases = new ArrayList<>();

  @Mixin LoadOptions load = new LoadOptions();
  @Mixin SystemOptions system = new SystemOptions();
  @Mixin ReplayOptions replay = new ReplayOptions();
  @Mixin ResultLog results = new ResultLog();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    load.validateRanges();
    List<HostileCase> selectedCases =
        cases.isEmpty()
            ? Stream.of(HostileCase.values())
                .filter(candidate -> system.isTenure() || !candidate.pausesNode())
                .toList()
            : cases;
    for (Result result :
        new RegistrationBenchmark(system, replay).runHostileCases(selectedCases, load)) {
      results.appendResult(system, result);
    }
    return results.getExitStatus();
  }
}
