package dev.tenure.server;

import static dev.tenure.server.SmallCluster.classifyOutcome;
import static dev.tenure.server.SmallCluster.repeatUntilCommitted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Adds data and outcomes until the nodes refuse more, which must be before a heap is exhausted. */
class StorageLimitIT {
  @TempDir Path directory;
  private SmallCluster cluster;
  private TenureClient client;
  private Ref<Depot> depot;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new SmallCluster(directory);
    client = cluster.client;
    depot = client.create(Depot::new, "depot");
  }

  @AfterEach
  void stopCluster() throws Exception {
    try {
      cluster.assertNodesAnswer();
    } finally {
      cluster.close();
    }
  }

  @Test
  void fullClusterServesReadsBackupsAndDeletionsAfterARestart() throws Exception {
    repeatUntilFull(_ -> client.submit(depot, Depot::addMessages, 500, 1_000));

    assertThat(Files.readString(cluster.processes.getNode(0).getLogFile()))
        .contains("Storage is nearly full");
    assertThat(runTenure("status", "--check")).isEqualTo(1);
    assertThat(Files.readString(directory.resolve("output"))).contains("storage is full");
    assertThat(runTenure("backup", directory.resolve("backup").toString())).isZero();
    restartNodes();
    repeatUntilCommitted(() -> client.submit(depot, Depot::getDocument));
    repeatUntilCommitted(() -> client.submit(depot, Depot::incrementCount));
    repeatUntilCommitted(() -> client.submit(depot, Depot::discardMessages, 5_000));
    repeatUntilCommitted(() -> client.submit(depot, Depot::addMessages, 500, 1_000));
  }

  @Test
  void fullClusterSurvivesBurstsOfLargeReadsAndWrites() {
    List<Ref<Depot>> depots =
        IntStream.range(0, 6)
            .mapToObj(index -> client.create(Depot::new, "depot" + index))
            .toList();
    byte[] document = new byte[1_000_000];
    depots.forEach(
        each -> repeatUntilCommitted(() -> client.submit(each, Depot::setDocument, document)));
    repeatUntilFull(_ -> client.submit(depot, Depot::addMessages, 100, 10_000));

    Map<String, Long> outcomeCounts =
        SmallCluster.submitBurst(
            600,
            index -> {
              Ref<Depot> target = depots.get(index / 3 % depots.size());
              document[0] = (byte) index;
              return switch (index % 3) {
                case 0 -> client.submit(target, Depot::setDocument, document);
                case 1 -> client.submit(target, Depot::getDocument);
                default ->
                    client.submit(target, Depot::measureDocument, TenureClient.asContext(depot));
              };
            });

    assertThat(outcomeCounts.keySet())
        .as("%s", outcomeCounts)
        .contains("committed")
        .isSubsetOf("committed", "overloaded", "deadline exceeded");
  }

  @Test
  void smallContextsFillTheStorageBeforeTheHeap() {
    repeatUntilFull(_ -> client.submit(depot, Depot::addMembers, 2_000));

    repeatUntilCommitted(() -> client.submit(depot, Depot::getDocument));
  }

  @Test
  void storedOutcomesFitInTheHeapAfterARestart() throws IOException {
    client.call(depot, Depot::setDocument, new byte[600_000]);

    repeatUntilFull(
        index -> client.withIdempotencyKey("key" + index).submit(depot, Depot::getDocument));

    restartNodes();
    repeatUntilCommitted(() -> client.withIdempotencyKey("key0").submit(depot, Depot::getDocument));
    repeatUntilCommitted(() -> client.submit(depot, Depot::getDocument));
  }

  private static void repeatUntilFull(
      IntFunction<CompletableFuture<? extends Outcome<?>>> request) {
    String kind = "";
    int failureCount = 0;
    for (int index = 0; !kind.equals("storage full"); index++) {
      assertThat(index).as("requests without a storage limit").isLessThan(1_000);
      assertThat(failureCount).as("consecutive failures, the last as %s", kind).isLessThan(5);
      kind = classifyOutcome(request.apply(index).join());
      failureCount = kind.equals("committed") ? 0 : failureCount + 1;
    }
  }

  private void restartNodes() throws IOException {
    for (LocalNode node : cluster.processes.getNodes()) {
      assertThat(node.isRunning()).as("%s runs", node).isTrue();
    }
    cluster.processes.killAllNodes();
    cluster.processes.startStoppedNodes();
  }

  private int runTenure(String command, String argument) throws Exception {
    return new ProcessBuilder(
            Path.of(System.getProperty("tenure.home"), "bin", "tenure").toString(),
            command,
            "--cluster",
            cluster.processes.getDescriptorFile().toString(),
            argument)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("output").toFile())
        .start()
        .waitFor();
  }
}
