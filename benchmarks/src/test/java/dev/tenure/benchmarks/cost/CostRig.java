package dev.tenure.benchmarks.cost;

import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.examples.registration.cli.Catalog;
import dev.tenure.examples.registration.cli.CatalogReader;
import dev.tenure.examples.registration.cli.Importer;
import dev.tenure.examples.registration.cli.Trace;
import dev.tenure.instrument.ApplicationLoader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Measures the CPU time of a registration request on an {@link IdealCluster} whose participants all
 * count as busy. {@code scripts/compare-cost} runs several at once; see docs/benchmarks.md.
 */
public final class CostRig {
  private static final int LOOP_COUNT = 5;
  private static final int RATE = 75_000;
  private static final int WARM_UP_COUNT = 350_000;
  private static final int MEASURED_COUNT = 300_000;
  private static final long CACHE_WARMING_NS = 8_000_000_000L;

  private final IdealCluster cluster;
  private final TenureClient client;
  private final Trace trace;
  private int sentCount;

  private CostRig(Path applicationJar, Trace trace) throws IOException {
    CodeBundle bundle = CodeBundle.of(ApplicationLoader.selectClassFiles(applicationJar));
    String disabledFeatures = System.getProperty("disable");
    ProtocolOptions options =
        ProtocolOptions.parse(
            disabledFeatures == null ? List.of() : List.of(disabledFeatures.split(",", -1)));
    this.cluster =
        new IdealCluster(
            new VersionedRunner(bundle, ApplicationLoader::loadClassFiles),
            LOOP_COUNT,
            options.withOnePhaseBusyPercent(0));
    this.client = new TenureClient(cluster);
    this.trace = trace;
  }

  /**
   * The arguments are the application's jar, the workload's directory, and a prefix for files. It
   * writes its thread's id to PREFIX.ready, waits for PREFIX.start, and writes PREFIX.result.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path workloadDirectory = Path.of(arguments[1]);
    CostRig rig =
        new CostRig(Path.of(arguments[0]), Trace.readTrace(workloadDirectory.resolve("trace.csv")));
    rig.importCatalog(CatalogReader.readCatalog(workloadDirectory.resolve("catalog")));
    rig.sendRequests(WARM_UP_COUNT);
    Path threadId = Path.of("/proc/thread-self").toRealPath().getFileName();
    Files.writeString(Path.of(arguments[2] + ".ready"), threadId.toString());
    while (!Files.exists(Path.of(arguments[2] + ".start"))) {
      Thread.sleep(10);
    }
    Files.writeString(Path.of(arguments[2] + ".result"), rig.measureRequests());
    // The slower rigs keep their neighbours until they have finished too.
    rig.sendRequests(rig.trace.getRequestCount() - rig.sentCount);
  }

  private void importCatalog(Catalog catalog) {
    Importer importer = new Importer(client, catalog, new PrintWriter(Writer.nullWriter()));
    CompletableFuture<Boolean> completion = CompletableFuture.supplyAsync(importer::importCatalog);
    cluster.runUntil(completion::isDone);
    completion.join();
    long endNs = cluster.getNowNs() + CACHE_WARMING_NS;
    cluster.runUntil(() -> cluster.getNowNs() >= endNs);
  }

  /** Returns each counter's change for one request, unless that rounds to 0. */
  private String measureRequests() {
    Map<String, Long> initialCounters = cluster.sumCounters();
    sendRequests(MEASURED_COUNT);
    StringBuilder report = new StringBuilder();
    cluster
        .sumCounters()
        .forEach((name, value) -> {
          double change =
              (value - initialCounters.getOrDefault(name, 0L)) / (double) MEASURED_COUNT;
          report.append(change < 0.0005 ? "" : "  %s %.3f%n".formatted(name, change));
        });
    return report.toString();
  }

  private void sendRequests(int count) {
    for (int endIndex = sentCount + count; sentCount < endIndex; cluster.runRound()) {
      long roundEndIndex = sentCount + RATE * IdealCluster.ROUND_NS / 1_000_000_000;
      while (sentCount < Math.min(endIndex, roundEndIndex)) {
        var _ = trace.submitRequest(client, sentCount++);
      }
    }
  }
}
