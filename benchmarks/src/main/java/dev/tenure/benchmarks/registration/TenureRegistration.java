package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.Measurement;
import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.harness.TenureCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;

/** The registration example on Tenure, driven through {@code bin/registration}. */
final class TenureRegistration implements RegistrationSystem {
  private final TenureCluster cluster;
  private final Path executable;
  private final ReplayOptions options;

  /** The figures of the steps before the first replay, which every measurement includes. */
  private final Map<String, Object> setupDetails = new TreeMap<>();

  TenureRegistration(SystemOptions system, ReplayOptions options) throws IOException {
    long startNs = System.nanoTime();
    this.cluster =
        TenureCluster.start(
            system, system.resolveInHome("examples/registration/target/registration.jar"));
    this.executable = system.resolveInHome("bin/registration");
    this.options = options;
    setupDetails.put("start_seconds", getSecondsSince(startNs));
  }

  @Override
  public void importCatalog(Path catalogDirectory) throws IOException, InterruptedException {
    Map<String, Long> initialCounters = cluster.fetchCounters();
    long startNs = System.nanoTime();
    createCommand("import", catalogDirectory).run(System.err::println);
    setupDetails.put("import_seconds", getSecondsSince(startNs));
    setupDetails.put("import_usage", cluster.describeUsage(initialCounters));
    if (options.idleSeconds > 0) {
      measureIdleCpu(Duration.ofSeconds(options.idleSeconds).dividedBy(2));
    }
  }

  @Override
  public Measurement replayTrace(Phase phase, Path historyFile) throws IOException {
    Path summaryFile = historyFile.resolveSibling("summary.json");
    Map<String, Long> initialCounters = cluster.fetchCounters();
    Subprocess replay =
        createCommand("replay", phase.traceFile())
            .withArguments("--history", historyFile, "--summary", summaryFile)
            .withArguments(options.replayOptions.toArray());
    if (phase.disruption() == null) {
      replay.run(System.err::println);
    } else {
      runWithDisruption(replay, phase.disruption());
    }
    Map<String, Object> details = new TreeMap<>(setupDetails);
    details.putAll(cluster.describeUsage(initialCounters));
    return new Measurement(phase.name(), JsonMapper.shared().readTree(summaryFile), details);
  }

  @Override
  public void exportState(Path exportDirectory) throws IOException {
    createCommand("export", exportDirectory).run(System.err::println);
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }

  /** Omits the first {@code interval}, in which the nodes finish the work of the import. */
  private void measureIdleCpu(Duration interval) throws IOException, InterruptedException {
    Thread.sleep(interval);
    DoubleSummaryStatistics percent = cluster.measureCpuPercent(interval);
    System.err.printf(
        "An idle node used %.2f%% of a core on average, and %.2f%% at most.%n",
        percent.getAverage(), percent.getMax());
    setupDetails.put("mean_idle_cpu_percent", percent.getAverage());
    setupDetails.put("max_idle_cpu_percent", percent.getMax());
  }

  private static double getSecondsSince(long startNs) {
    return (System.nanoTime() - startNs) / 1e9;
  }

  /** Starts {@code disruption} when the replay prints the progress line of its second. */
  private void runWithDisruption(Subprocess replay, Disruption disruption) throws IOException {
    CompletableFuture<Void> trigger = new CompletableFuture<>();
    CompletableFuture<Void> completion = trigger.thenRunAsync(() -> applyDisruption(disruption));
    replay.run(line -> {
      System.err.println(line);
      if (line.strip().startsWith(disruption.startSecond() + " [")) {
        trigger.complete(null);
      }
    });
    if (!trigger.isDone()) {
      throw new IllegalArgumentException("the trace ended before the start of " + disruption);
    }
    boolean hasEndedUnderLoad = completion.isDone();
    completion.join();
    if (!hasEndedUnderLoad && disruption instanceof Maintenance) {
      throw new IllegalArgumentException("the trace ended before the end of " + disruption);
    }
  }

  private void applyDisruption(Disruption disruption) {
    try {
      disruption.applyTo(cluster);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("could not apply " + disruption, e);
    }
  }

  private Subprocess createCommand(String subcommand, Path operand) {
    return Subprocess.of(executable, subcommand, "--cluster", cluster.getDescriptorFile(), operand);
  }
}
