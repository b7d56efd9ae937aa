package dev.tenure.benchmarks.registration;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.benchmarks.attribution.CoreUsage;
import dev.tenure.benchmarks.attribution.Profiler;
import dev.tenure.benchmarks.harness.Measurement;
import dev.tenure.benchmarks.harness.RunClock;
import dev.tenure.benchmarks.harness.ServerUsage;
import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.harness.TenureCluster;
import dev.tenure.load.Summary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The registration example on Tenure, driven through {@code bin/registration}. */
final class TenureRegistration implements RegistrationSystem {
  private static final String JAVA_OPTIONS_VARIABLE = "REGISTRATION_JAVA_OPTIONS";
  private static final String BY_EVENTS = "--by-events";

  /** The start of the line that the load generator prints in each second of a run. */
  private static final Pattern PROGRESS_LINE = Pattern.compile(" *-?\\d+ \\[");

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
    setupDetails.put("import_usage", cluster.describeUsage(cluster.fetchChanges(initialCounters)));
    if (options.idleSeconds > 0) {
      measureIdleCpu(Duration.ofSeconds(options.idleSeconds).dividedBy(2));
    }
  }

  @Override
  public Measurement replayTrace(Phase phase, Path historyFile)
      throws IOException, InterruptedException {
    Path summaryFile = historyFile.resolveSibling("summary.json");
    Profiler profiler =
        options.attributesLatency
            ? Profiler.attachToNodes(cluster.readProcessIds(), Path.of(historyFile + ".profile"))
            : null;
    Map<String, Long> initialCounters = cluster.fetchCounters();
    Subprocess replay =
        createCommand("replay", phase.traceFile())
            .withArguments("--history", historyFile, "--summary", summaryFile)
            .withArguments(options.replayOptions.toArray());
    if (options.maxInFlight != null) {
      replay = replay.withArguments("--max-in-flight", options.maxInFlight);
    }
    if (profiler != null) {
      String inherited = System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, "");
      replay =
          Subprocess.of(
                  "env",
                  JAVA_OPTIONS_VARIABLE + "=" + inherited + " " + profiler.getLoadGeneratorOption())
              .withArguments(replay.command().toArray());
    }
    List<String> report = new ArrayList<>();
    try (CoreUsage coreUsage = new CoreUsage(cluster.readProcessIds())) {
      runReplay(replay, phase.disruption(), profiler, coreUsage);
      report.addAll(coreUsage.createReport());
    }
    Map<String, Long> changes = cluster.fetchChanges(initialCounters);
    Map<String, Object> details = new TreeMap<>(setupDetails);
    details.putAll(cluster.describeUsage(changes));
    // A history has no shard counts.
    details.put("operations", JsonMapper.shared().readTree(summaryFile).required("operations"));
    HistoryFile history = new HistoryFile(historyFile);
    Summary summary = Summary.of(history);
    if (profiler != null) {
      profiler.stopRecordings();
      report.addAll(profiler.createReport(history, summary));
    }
    if (options.maxInFlight != null) {
      report.add(Saturation.describeRun(history));
    }
    if (phase.disruption() != null) {
      report.addAll(phase.disruption().describeEffect(history));
    }
    return new Measurement(phase.name(), summary, ServerUsage.ofCounters(changes), details, report);
  }

  @Override
  public void exportState(Path exportDirectory) throws IOException {
    // The check is of what events can read, and not of a backup. Builds without the option always
    // export by events.
    boolean hasOption = Subprocess.of(executable, "export", "--help").run().contains(BY_EVENTS);
    createCommand("export", exportDirectory)
        .withArguments(hasOption ? new Object[] {BY_EVENTS} : new Object[0])
        .run(System.err::println);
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

  /** Starts the sampling and the disruption on the clock that the replay announces. */
  private void runReplay(
      Subprocess replay,
      @Nullable Disruption disruption,
      @Nullable Profiler profiler,
      CoreUsage coreUsage)
      throws IOException {
    CompletableFuture<RunClock> clock = new CompletableFuture<>();
    CompletableFuture<Void> completion =
        disruption == null
            ? CompletableFuture.completedFuture(null)
            : clock.thenAcceptAsync(started -> applyDisruption(disruption, started));
    replay.runWithPid((pid, line) -> {
      System.err.println(line);
      if (PROGRESS_LINE.matcher(line).lookingAt()) {
        coreUsage.recordSample();
      }
      RunClock.parseLine(line)
          .ifPresent(started -> {
            clock.complete(started);
            if (profiler != null) {
              profiler.startSampling(started, pid);
            }
          });
    });
    if (!clock.isDone() && (disruption != null || profiler != null)) {
      throw new IOException("the load generator did not print its time zero");
    }
    if (disruption != null
        && !clock.join().isMeasured(SECONDS.toMicros(disruption.startSecond()))) {
      throw new IllegalArgumentException("the trace ended before the start of " + disruption);
    }
    boolean hasEndedUnderLoad = completion.isDone();
    try {
      completion.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    if (!hasEndedUnderLoad && disruption != null && disruption.mustEndUnderLoad()) {
      throw new IllegalArgumentException("the trace ended before the end of " + disruption);
    }
  }

  private void applyDisruption(Disruption disruption, RunClock clock) {
    try {
      disruption.applyTo(cluster, clock);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("could not apply " + disruption, e);
    }
  }

  private Subprocess createCommand(String subcommand, Path operand) {
    return Subprocess.of(executable, subcommand, "--cluster", cluster.getDescriptorFile(), operand);
  }
}
