package dev.tenure.chaos;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Injects faults one after another under a workload, reports their impact and checks the history.
 */
public final class ChaosRun {
  private final ChaosCluster cluster;
  private final FaultSettings settings;
  private final Path outputDirectory;
  private final PrintWriter output;
  private final SplittableRandom random;

  public ChaosRun(
      ChaosCluster cluster,
      FaultSettings settings,
      long seed,
      Path outputDirectory,
      PrintWriter output) {
    this.cluster = cluster;
    this.settings = settings;
    this.outputDirectory = outputDirectory;
    this.output = output;
    random = new SplittableRandom(seed);
  }

  /**
   * Runs list appends under the faults of {@code schedule}.
   *
   * @throws Violation if the cluster breaks a guarantee
   */
  public List<FaultRecord> runListAppends(int requestsPerSecond, FaultSchedule schedule)
      throws IOException {
    try (ChaosWorkload workload =
        new ListWorkload(cluster, requestsPerSecond, random.split(), outputDirectory)) {
      return runWorkload(workload, schedule);
    }
  }

  /** Like {@link #runListAppends}, for the catalog and the trace in {@code workloadDirectory}. */
  List<FaultRecord> runRegistration(Path workloadDirectory, FaultSchedule schedule)
      throws IOException {
    try (ChaosWorkload workload =
        new RegistrationWorkload(cluster, workloadDirectory, outputDirectory)) {
      return runWorkload(workload, schedule);
    }
  }

  private List<FaultRecord> runWorkload(ChaosWorkload workload, FaultSchedule schedule)
      throws IOException {
    List<FaultRecord> faults;
    try (ResourceSampler _ =
        new ResourceSampler(cluster, outputDirectory.resolve("resources.csv"))) {
      workload.startLoad();
      faults = injectFaults(workload, schedule);
      workload.finishLoad();
    }
    reportImpacts(workload, faults);
    cluster.awaitHealth();
    output.println("No violation: " + workload.checkHistory() + ".");
    return faults;
  }

  private List<FaultRecord> injectFaults(ChaosWorkload workload, FaultSchedule schedule)
      throws IOException {
    List<FaultRecord> faults = new ArrayList<>();
    long startNs = System.nanoTime();
    while (true) {
      Polling.sleepFor(settings.interval());
      Optional<FaultSpec> next = schedule.pollFault(Duration.ofNanos(System.nanoTime() - startNs));
      if (next.isEmpty() || !workload.isRunning()) {
        return faults;
      }
      output.printf("%5.0f s  %s: ", (System.nanoTime() - startNs) / 1e9, next.get());
      faults.add(Injection.injectFault(cluster, next.get(), settings, random.split()));
      output.println(
          faults.getLast().observation()
              + (workload.isRunning() ? "" : " (the trace ended during this fault)"));
    }
  }

  /** The second half of an interval is left out, since the next fault may delay its requests. */
  private void reportImpacts(ChaosWorkload workload, List<FaultRecord> faults) throws IOException {
    List<FaultImpact> impacts =
        faults.stream()
            .map(fault -> new FaultImpact(fault, settings.interval().dividedBy(2)))
            .toList();
    workload.readSamples(sample -> impacts.forEach(impact -> impact.recordSample(sample)));
    String table = FaultImpact.formatTable(impacts);
    Files.writeString(outputDirectory.resolve("faults.txt"), table);
    output.printf("%n%s%n", table);
  }
}
