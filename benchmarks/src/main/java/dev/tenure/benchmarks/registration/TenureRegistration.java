package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.Measurement;
import dev.tenure.benchmarks.harness.Subprocess;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.harness.TenureCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;

/** The registration example on Tenure, driven through {@code bin/registration}. */
final class TenureRegistration implements RegistrationSystem {
  private final TenureCluster cluster;
  private final Path executable;
  private final List<String> replayOptions;

  TenureRegistration(SystemOptions system, List<String> replayOptions) throws IOException {
    this.cluster =
        TenureCluster.start(
            system, system.resolveInHome("examples/registration/target/registration.jar"));
    this.executable = system.resolveInHome("bin/registration");
    this.replayOptions = replayOptions;
  }

  @Override
  public void importCatalog(Path catalogDirectory) throws IOException {
    createCommand("import", catalogDirectory).run(System.err::println);
  }

  @Override
  public Measurement replayTrace(Phase phase, Path historyFile) throws IOException {
    Path summaryFile = historyFile.resolveSibling("summary.json");
    Map<String, Long> initialCounters = cluster.fetchCounters();
    Subprocess replay =
        createCommand("replay", phase.traceFile())
            .withArguments("--history", historyFile, "--summary", summaryFile)
            .withArguments(replayOptions.toArray());
    if (phase.disruption() == null) {
      replay.run(System.err::println);
    } else {
      runWithDisruption(replay, phase.disruption());
    }
    return new Measurement(
        phase.name(),
        JsonMapper.shared().readTree(summaryFile),
        cluster.describeUsage(initialCounters));
  }

  @Override
  public void exportState(Path exportDirectory) throws IOException {
    createCommand("export", exportDirectory).run(System.err::println);
  }

  @Override
  public void close() throws IOException {
    cluster.close();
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
