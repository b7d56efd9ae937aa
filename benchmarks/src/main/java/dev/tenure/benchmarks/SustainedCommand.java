package dev.tenure.benchmarks;

import dev.tenure.benchmarks.harness.Result;
import dev.tenure.benchmarks.harness.ResultLog;
import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.harness.TemporaryDirectory;
import dev.tenure.benchmarks.registration.RegistrationBenchmark;
import dev.tenure.benchmarks.registration.ReplayOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmark sustained}. */
@Command(
    name = "sustained",
    description =
        "Replay registration workloads of rising rate, each on a fresh cluster, until one is not sustained.")
final class SustainedCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "WORKLOAD_DIRECTORY",
      description = "Existing workloads, in order of rising rate.")
  List<Path> workloadDirectories = new ArrayList<>();

  @Option(
      names = "--rates",
      split = ",",
      paramLabel = "RATE",
      description = "Generate a workload for each rate instead.")
  List<Integer> rates = new ArrayList<>();

  @Option(
      names = "--generator",
      paramLabel = "FILE",
      description = "The generator of the opening workload.")
  Path generator = SystemOptions.resolveTool("generate_workload.py");

  @Option(
      names = {"-G", "--generator-option"},
      paramLabel = "OPTION",
      description = "An option for the generator, as in -G=--seconds=10. Repeatable.")
  List<String> generatorOptions = new ArrayList<>();

  @Mixin SystemOptions system = new SystemOptions();
  @Mixin ReplayOptions replay = new ReplayOptions();
  @Mixin ResultLog results = new ResultLog();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    if (rates.isEmpty() == workloadDirectories.isEmpty()) {
      throw new IllegalArgumentException("give either workload directories or --rates");
    }
    RegistrationBenchmark benchmark = new RegistrationBenchmark(system, replay);
    String conclusion = "No rate was sustained.";
    for (int index = 0; index < rates.size() + workloadDirectories.size(); index++) {
      try (TemporaryDirectory generated = system.createTemporaryDirectory()) {
        Path workload =
            rates.isEmpty()
                ? workloadDirectories.get(index)
                : generateWorkload(rates.get(index), generated.resolve("opening"));
        Result result = benchmark.runWorkload(workload, null);
        results.appendResult(system, result);
        if (!result.isSustained()) {
          break;
        }
        conclusion =
            "Sustained %,.0f requests/s."
                .formatted(result.measurement().summary().offeredPerSecond());
      }
    }
    System.out.println(conclusion);
    return results.getExitStatus();
  }

  private Path generateWorkload(int rate, Path directory) throws IOException {
    Subprocess.of("python3", generator, "opening")
        .withArguments(directory, "--rate", rate)
        .withArguments(generatorOptions.toArray())
        .run(System.err::println);
    return directory;
  }
}
