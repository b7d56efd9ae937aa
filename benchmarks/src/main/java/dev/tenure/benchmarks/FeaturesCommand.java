package dev.tenure.benchmarks;

import dev.tenure.benchmarks.feature.Feature;
import dev.tenure.benchmarks.feature.FeatureBenchmark;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.harness.TenureCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmark features}. */
@Command(
    name = "features",
    description = "Time each feature through the Java client and HTTP, one request at a time.")
final class FeaturesCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FEATURE", description = "By default, all: ${COMPLETION-CANDIDATES}.")
  List<Feature> features = new ArrayList<>();

  @Option(
      names = "--duration-ms",
      paramLabel = "MS",
      description = "The time for each feature and size, in the warm-up and in the measurement.")
  int durationMs = 1000;

  @Option(names = "--scale", paramLabel = "FACTOR", description = "Multiplies the large inputs.")
  double scale = 1;

  @Mixin SystemOptions system = new SystemOptions();

  FeaturesCommand() {
    system.nodeCount = 3;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!system.isTenure()) {
      throw new IllegalArgumentException("a peer does not apply to the features of Tenure");
    }
    if (!(scale > 0)) {
      throw new IllegalArgumentException("--scale (" + scale + ") must be positive");
    }
    List<Feature> selected = features.isEmpty() ? List.of(Feature.values()) : features;
    Duration duration = Duration.ofMillis(durationMs);
    try (TenureCluster cluster = TenureCluster.start(system, SystemOptions.getOwnJar())) {
      System.err.println("Warming up");
      cluster.awaitWarmUp();
      // Connects only here, since a node closes an HTTP connection that is idle for its warm-up.
      try (FeatureBenchmark benchmark = new FeatureBenchmark(cluster.getDescriptorFile(), scale)) {
        benchmark.measureFeatures(selected, duration);
        System.err.println("Measuring");
        benchmark.measureFeatures(selected, duration).forEach(System.out::println);
      }
    }
    return ExitCode.OK;
  }
}
