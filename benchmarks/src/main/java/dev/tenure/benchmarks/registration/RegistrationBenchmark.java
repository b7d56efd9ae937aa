package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.harness.Measurement;
import dev.tenure.benchmarks.harness.Result;
import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.harness.TemporaryDirectory;
import dev.tenure.benchmarks.harness.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Starts a cluster, imports a catalog, replays traces, exports, stops the cluster and checks. */
public final class RegistrationBenchmark {
  private final SystemOptions system;
  private final ReplayOptions options;

  public RegistrationBenchmark(SystemOptions system, ReplayOptions options) {
    this.system = system;
    this.options = options;
    requireExists(options.checker);
    if (!system.isTenure() && (options.attributesLatency || options.maxInFlight != null)) {
      throw new IllegalArgumentException("--attribute and --saturate measure only Tenure");
    }
  }

  public Result runWorkload(Path directory, @Nullable Disruption disruption)
      throws IOException, InterruptedException, SQLException {
    Path trace = findTrace(directory);
    Phase phase =
        new Phase(String.valueOf(directory.toRealPath().getFileName()), trace, disruption);
    return runPhases(directory.resolve("catalog"), List.of(phase)).getFirst();
  }

  public Result runSurge(Path directory, Surge surge)
      throws IOException, InterruptedException, SQLException {
    try (TemporaryDirectory workload = system.createTemporaryDirectory()) {
      Phase phase = new Phase("overload", workload.resolve("trace.csv"), null);
      surge.writeTrace(findTrace(directory), phase.traceFile());
      return runPhases(directory.resolve("catalog"), List.of(phase)).getFirst();
    }
  }

  /** Generates a catalog and a trace for each case, and runs them on one cluster. */
  public List<Result> runHostileCases(List<HostileCase> cases, LoadOptions load)
      throws IOException, InterruptedException, SQLException {
    RandomGenerator random = new SplittableRandom(load.seed);
    HostileCatalog catalog = new HostileCatalog(load, random);
    RequestSampler sampler = new RequestSampler(catalog, load.rate, random);
    try (TemporaryDirectory workload = system.createTemporaryDirectory()) {
      catalog.writeFiles(workload.resolve("catalog"));
      List<Phase> phases = new ArrayList<>();
      for (HostileCase hostileCase : cases) {
        Path trace = workload.resolve("trace-" + phases.size() + ".csv");
        hostileCase.writeTrace(trace, load.sampleArrivalsUs(random), sampler);
        Pause pause =
            hostileCase.pausesNode()
                ? new Pause(system.nodeCount - 1, Math.ceilDiv(load.seconds, 3))
                : null;
        phases.add(new Phase(hostileCase.toString(), trace, pause));
      }
      return runPhases(workload.resolve("catalog"), phases);
    }
  }

  /** Runs {@code phases} on one cluster. They form one history, and so share one verdict. */
  private List<Result> runPhases(Path catalog, List<Phase> phases)
      throws IOException, InterruptedException, SQLException {
    requireExists(catalog);
    phases.forEach(this::validateDisruption);
    try (TemporaryDirectory output = system.createTemporaryDirectory()) {
      List<Measurement> measurements = new ArrayList<>();
      List<Path> histories = new ArrayList<>();
      Path export = output.resolve("export");
      try (RegistrationSystem registration = startSystem()) {
        registration.importCatalog(catalog);
        for (Phase phase : phases) {
          System.err.println("Replaying " + phase.name() + ".");
          histories.add(output.resolve("history-" + histories.size() + ".jsonl"));
          measurements.add(registration.replayTrace(phase, histories.getLast()));
        }
        registration.exportState(export);
      }
      Verdict verdict = runChecker(createCheckCommand(catalog, phases, histories, export));
      if (!verdict.passed()) {
        output.retainFiles();
      }
      return measurements.stream().map(measurement -> new Result(measurement, verdict)).toList();
    }
  }

  private RegistrationSystem startSystem() throws IOException, InterruptedException {
    if (system.isTenure()) {
      return new TenureRegistration(system, options);
    }
    return system.usesTarantool
        ? new TarantoolRegistration(system)
        : new PostgresRegistration(system);
  }

  private Subprocess createCheckCommand(
      Path catalog, List<Phase> phases, List<Path> histories, Path export) throws IOException {
    Subprocess checker = Subprocess.of("python3", options.checker, catalog);
    if (phases.size() == 1) {
      return checker.withArguments(
          histories.getFirst(), export, "--trace", phases.getFirst().traceFile());
    }
    Path combinedHistory = export.resolveSibling("history.jsonl");
    Histories.concatenateFiles(histories, combinedHistory);
    return checker.withArguments(combinedHistory, export);
  }

  private static Verdict runChecker(Subprocess checker) throws IOException {
    List<String> lines = new ArrayList<>();
    int exitStatus = checker.runForStatus(lines::add);
    lines.forEach(System.err::println);
    return new Verdict(
        exitStatus == 0, lines.isEmpty() ? "exit status " + exitStatus : lines.getLast());
  }

  private void validateDisruption(Phase phase) {
    Disruption disruption = phase.disruption();
    if (disruption == null) {
      return;
    }
    if (!system.isTenure()) {
      throw new IllegalArgumentException(
          phase.name() + " disrupts a node, which only a Tenure cluster supports");
    }
    disruption.validateNodeCount(system.nodeCount);
  }

  private static Path findTrace(Path directory) {
    Path compressedTrace = directory.resolve("trace.csv.gz");
    Path trace = Files.exists(compressedTrace) ? compressedTrace : directory.resolve("trace.csv");
    requireExists(trace);
    return trace;
  }

  private static void requireExists(Path path) {
    if (!Files.exists(path)) {
      throw new IllegalArgumentException(path + " does not exist");
    }
  }
}
