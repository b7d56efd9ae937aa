package dev.tenure.benchmarks.attribution;

import static java.util.Objects.requireNonNull;

import dev.tenure.benchmarks.harness.RunClock;
import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.load.RunRecord;
import dev.tenure.load.Summary;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Observes the nodes and the load generator of one replay from outside, with Flight Recorder and
 * {@code /proc}, and reports what delayed the slow requests and what a request costs.
 */
public final class Profiler {
  private static final String LOAD_GENERATOR = "load-generator";
  private static final double SLOW_REQUEST_MS = 8;

  /** The sampling starts this early, because opening the threads' files takes time. */
  private static final long SAMPLING_LEAD_US = 100_000;

  private record Samples(RunClock clock, List<Stall> stalls, StageCosts threadCpuUs) {}

  private final Path directory;
  private final Path settings;
  private final Map<String, Long> nodePids = new LinkedHashMap<>();
  private @Nullable FutureTask<Samples> sampling;

  private Profiler(Path directory) {
    this.directory = directory;
    this.settings = directory.resolve("attribution.jfc");
  }

  /**
   * Attaches to running nodes, because a JVM that starts with a recording ignores its AOT cache.
   */
  public static Profiler attachToNodes(List<Long> pids, Path directory)
      throws IOException, InterruptedException {
    Profiler profiler = new Profiler(Files.createDirectories(directory));
    try (InputStream settings =
        requireNonNull(Profiler.class.getResourceAsStream("attribution.jfc"))) {
      Files.copy(settings, profiler.settings);
    }
    pids.forEach(pid -> profiler.nodePids.put("node-" + profiler.nodePids.size(), pid));
    profiler.runOnNodes(
        _ -> List.of("JFR.start", "name=benchmark", "settings=" + profiler.settings));
    return profiler;
  }

  /** Returns the JVM option with which the load generator records its own stalls. */
  public String getLoadGeneratorOption() {
    return "-XX:StartFlightRecording:settings=%s,filename=%s,jdk.CPUTimeSample#enabled=false,jdk.ObjectAllocationSample#enabled=false"
        .formatted(settings, resolveRecording(LOAD_GENERATOR));
  }

  public void startSampling(RunClock clock, long loadGeneratorPid) {
    sampling = new FutureTask<>(() -> sampleThreads(clock, loadGeneratorPid));
    Thread.ofPlatform().name("scheduler-sampler").daemon().start(sampling);
  }

  /** Stops the nodes' recordings. Call it when the load generator has exited. */
  public void stopRecordings() throws IOException, InterruptedException {
    runOnNodes(node -> List.of("JFR.stop", "name=benchmark", "filename=" + resolveRecording(node)));
  }

  /** Returns the lines of the report, and writes each slow request to {@code slow-requests.csv}. */
  public List<String> createReport(RunRecord run, Summary summary)
      throws IOException, InterruptedException {
    Samples samples = awaitResult(requireNonNull(sampling));
    FlightRecords records = new FlightRecords(samples.clock());
    for (String node : nodePids.keySet()) {
      records.readRecording(node, resolveRecording(node));
    }
    records.readRecording(LOAD_GENERATOR, resolveRecording(LOAD_GENERATOR));
    List<Stall> stalls = new ArrayList<>(records.stalls);
    stalls.addAll(markCompilations(samples.stalls(), records.compilationsByProcess));
    SlowRequests slowRequests = new SlowRequests(run, summary, stalls, SLOW_REQUEST_MS);
    slowRequests.writeCsv(directory.resolve("slow-requests.csv"));

    long requestCount = summary.requestCount();
    List<String> lines = new ArrayList<>();
    lines.add(
        "node CPU by thread, us/request: " + samples.threadCpuUs().formatPerRequest(requestCount));
    lines.add("Java CPU by stage, us/request: " + records.cpuUs.formatPerRequest(requestCount));
    lines.add(
        "allocation by stage, bytes/request: "
            + records.allocatedBytes.formatPerRequest(requestCount));
    lines.add(formatStallCounts(stalls) + "; " + records.deoptimizationCount + " deoptimizations");
    lines.add(formatFetches(records.fetchCountsBySecond, summary));
    lines.addAll(slowRequests.formatReport());
    return lines;
  }

  private Samples sampleThreads(RunClock clock, long loadGeneratorPid)
      throws IOException, InterruptedException {
    Map<String, Long> pids = new HashMap<>(nodePids);
    pids.put(LOAD_GENERATOR, loadGeneratorPid);
    clock.sleepUntil(-SAMPLING_LEAD_US);
    Map<Path, Long> initialRunUsByTask = new HashMap<>();
    visitNodeThreads(
        thread -> initialRunUsByTask.put(thread.getTaskDirectory(), thread.getRunUs()));
    List<Stall> stalls = SchedulerSampler.sampleStalls(pids, clock);
    // A thread that has exited meanwhile, such as one of a node's warm-up, is not counted.
    StageCosts cpuUs = new StageCosts();
    visitNodeThreads(thread ->
        cpuUs.addCost(
            thread.getName().replaceFirst("[-#][-\\d]*$| CompilerThre", ""),
            thread.getRunUs() - initialRunUsByTask.getOrDefault(thread.getTaskDirectory(), 0L)));
    return new Samples(clock, stalls, cpuUs);
  }

  private void visitNodeThreads(Consumer<ThreadStatistics> visitor) throws IOException {
    for (long pid : nodePids.values()) {
      for (ThreadStatistics thread : ThreadStatistics.openThreads(pid, _ -> true)) {
        try (thread) {
          visitor.accept(thread);
        }
      }
    }
  }

  /** A compilation runs beside the loop, so it delays only a loop that is busy or has no core. */
  private static List<Stall> markCompilations(
      List<Stall> stalls, Map<String, List<Stall>> compilationsByProcess) {
    Map<String, StallIndex> indexes = new HashMap<>();
    compilationsByProcess.forEach(
        (process, compilations) -> indexes.put(process, new StallIndex(compilations)));
    return stalls.stream()
        .map(stall -> {
          StallIndex index = indexes.get(stall.process());
          return index != null
                  && index
                      .findStall(stall.startUs(), stall.endUs(), stall.getDurationUs() / 2)
                      .isPresent()
              ? new Stall(Cause.COMPILATION, stall.process(), stall.startUs(), stall.endUs())
              : stall;
        })
        .toList();
  }

  private static String formatStallCounts(List<Stall> stalls) {
    List<String> parts = new ArrayList<>();
    for (Cause cause : Cause.values()) {
      LongSummaryStatistics durationsUs =
          stalls.stream()
              .filter(stall -> stall.cause() == cause)
              .mapToLong(Stall::getDurationUs)
              .summaryStatistics();
      parts.add(
          String.format(
              Locale.ROOT,
              "%s %d/%.0f",
              cause,
              durationsUs.getCount(),
              Math.max(0, durationsUs.getMax()) / 1e3));
    }
    return "stalls, count/longest ms: " + String.join(", ", parts);
  }

  private static String formatFetches(Map<Long, Long> countsBySecond, Summary summary) {
    double rate = Math.max(1, summary.offeredPerSecond());
    return String.format(
        Locale.ROOT,
        "fetches per 100 requests: %.1f; first second %.1f, worst second %.1f",
        100.0
            * countsBySecond.values().stream().mapToLong(Long::longValue).sum()
            / Math.max(1, summary.requestCount()),
        100 * countsBySecond.getOrDefault(0L, 0L) / rate,
        100 * countsBySecond.getOrDefault(summary.worstSecond(), 0L) / rate);
  }

  private Path resolveRecording(String process) {
    return directory.resolve(process + ".jfr");
  }

  private void runOnNodes(Function<String, List<String>> createArguments)
      throws IOException, InterruptedException {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    List<Callable<String>> commands = new ArrayList<>();
    nodePids.forEach((node, pid) ->
        commands.add(() ->
            Subprocess.of(jcmd, pid).withArguments(createArguments.apply(node).toArray()).run()));
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      for (Future<String> command : executor.invokeAll(commands)) {
        awaitResult(command);
      }
    }
  }

  private static <T> T awaitResult(Future<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new IOException("profiling failed: " + e.getCause(), e);
    }
  }
}
