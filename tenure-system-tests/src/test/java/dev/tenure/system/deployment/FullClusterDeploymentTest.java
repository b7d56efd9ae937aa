package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.system.issues.ExpectedFailure;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runtime's own tables count against the storage limit, and space can still be freed. */
class FullClusterDeploymentTest {
  private static final long HEAP_BYTES = 4 << 20;
  private static final long LIMIT_BYTES = HEAP_BYTES / 4;
  private static final String MEMBERS =
      """
      @Indexed String status = "open";
      @Indexed String paymentStatus = "open";
      @Indexed String deliveryStatus = "open";
      public void setStatus(String newStatus) { status = newStatus; }
      """;
  private static final String DOCUMENTS =
      """
      final List<byte[]> documents = new ArrayList<>();
      public void addDocument() { documents.add(new byte[5_000]); }
      """;

  @TempDir Path directory;

  @Test
  void entriesOfACommonValueStopAtTheLimitOfTheirShard() {
    CompiledVersion version = new CompiledVersion(directory, "", MEMBERS, "");
    SimulatedCluster cluster = startCluster(version, 12);

    Stream<?> creations =
        (Stream<?>)
            version.evaluate(
                cluster,
                "java.util.stream.IntStream.range(0, 500).mapToObj(index -> client.submitCreate(Account::new, \"x\".repeat(900) + index))");
    creations.forEach(creation -> cluster.await((CompletableFuture<?>) creation));

    assertThat(getMaxUsedBytes(cluster)).isBetween(LIMIT_BYTES * 99 / 100, LIMIT_BYTES * 9 / 8);
  }

  @Test
  void fullClusterAssignsAnIndexedFieldAndDropsAField() {
    CompiledVersion first = new CompiledVersion(directory, "", MEMBERS + DOCUMENTS, "");
    SimulatedCluster cluster = startCluster(first, 3);
    fillCluster(first, cluster);

    first.call(cluster, "setStatus, \"closed\"");
    new CompiledVersion(directory, "", MEMBERS, "").deploy(cluster, "Account.documents");

    cluster.runFor(Duration.ofSeconds(1));
    assertThat(getMaxUsedBytes(cluster)).isLessThan(LIMIT_BYTES / 4);
  }

  @Test
  @ExpectedFailure(message = "storage full")
  void fullClusterAssignsTheIndexedFieldsOfManyContextsInOneEvent() {
    String members =
        """
        final List<Account> members = new ArrayList<>();
        public void addMembers() {
          for (int index = 0; index < 20; index++) members.add(new Account("m".repeat(36) + index));
        }
        public void closeMembers() { for (Account member : members) member.status = "done"; }
        """;
    CompiledVersion version = new CompiledVersion(directory, "", MEMBERS + DOCUMENTS + members, "");
    SimulatedCluster cluster = startCluster(version, 3);
    version.call(cluster, "addMembers");
    fillCluster(version, cluster);

    assertThat(version.submit(cluster, "closeMembers")).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void fullClusterRefusesCopiesOfALargeApplication() {
    CompiledVersion first = new CompiledVersion(directory, "", DOCUMENTS, "");
    SimulatedCluster cluster = startCluster(first, 3);
    fillCluster(first, cluster);

    String failure =
        new CompiledVersion(directory, "", DOCUMENTS + declareRandomTexts(), "").tryDeploy(cluster);

    assertThat(failure).contains("keeps its version", "storage full");
    assertThat(getMaxUsedBytes(cluster)).isLessThan(LIMIT_BYTES * 9 / 8);
  }

  private static void fillCluster(CompiledVersion version, SimulatedCluster cluster) {
    for (int index = 0; index < 300; index++) {
      var _ = version.submit(cluster, "addDocument");
    }
    assertThat(getMaxUsedBytes(cluster)).isBetween(LIMIT_BYTES * 99 / 100, LIMIT_BYTES * 9 / 8);
  }

  private static String declareRandomTexts() {
    Random random = new Random(1);
    return IntStream.range(0, 2)
        .mapToObj(index -> {
          byte[] bytes = new byte[45_000];
          random.nextBytes(bytes);
          return "public String getText%d() { return \"%s\"; }"
              .formatted(index, Base64.getEncoder().encodeToString(bytes));
        })
        .collect(Collectors.joining());
  }

  private static SimulatedCluster startCluster(CompiledVersion version, int nodeCount) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(version.getBundle()))
            .setNodeCount(nodeCount)
            .configureNodes(config ->
                config
                    .setBalancerEnabled(false)
                    .setPlacement(PlacementPolicy.SCATTER)
                    .setProtocolOptions(ProtocolOptions.DEFAULT.withHeapBytes(HEAP_BYTES)))
            .start();
    version.evaluate(cluster, "client.create(Account::new, \"a\")");
    return cluster;
  }

  private static long getMaxUsedBytes(SimulatedCluster cluster) {
    return cluster.getNodes().stream()
        .mapToLong(node -> node.getCounters().readGauges().get("store.used_bytes"))
        .max()
        .orElseThrow();
  }
}
