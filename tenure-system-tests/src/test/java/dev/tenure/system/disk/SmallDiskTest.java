package dev.tenure.system.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.replication.ReplicationOptions;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.issues.ExpectedFailure;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallDiskTest {
  @ParameterizedTest
  @ValueSource(longs = {32 << 20, 60 << 20})
  void filesFitTheDiskAfterOverwritesThatExceedIt(long diskBytes) {
    CodeBundle bundle = CodeBundle.of(ApplicationJars.readClassFiles(Document.class));
    SimulatedCluster cluster =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(bundle))
            .configureNodes(config ->
                config.setReplicationOptions(ReplicationOptions.DEFAULT.fitToDisk(diskBytes)))
            .start();
    Ref<Document> document = cluster.getClient().create(Document::new, "a");

    for (int index = 0; index < 800; index++) {
      cluster.getClient().call(document, Document::replaceText, 100_000 + index);
    }

    assertFilesFit(cluster, diskBytes);
  }

  /**
   * The data is large against the minimum of the log, and compaction is slower than the writers.
   */
  @Test
  void writersSlowDownBeforeTheDocumentedDiskSizeFills() {
    int documentCount = 100;
    int documentBytes = 10_000;
    long diskBytes = 7L * documentCount * documentBytes;
    CodeBundle bundle = CodeBundle.of(ApplicationJars.readClassFiles(Document.class));
    ReplicationOptions options = new ReplicationOptions(64 << 10, 256 << 10, 1 << 20);
    SimulatedCluster cluster =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(bundle))
            .configureNodes(config -> config.setReplicationOptions(options.fitToDisk(diskBytes)))
            .start();
    TenureClient client = cluster.getClient().withRetries(Duration.ofSeconds(30));
    List<Ref<Document>> documents =
        IntStream.range(0, documentCount)
            .mapToObj(index -> client.<Document, String>create(Document::new, "d" + index))
            .toList();

    for (int round = 0; round < 40; round++) {
      int length = documentBytes - round;
      for (int start = 0; start < documentCount; start += 20) {
        documents.subList(start, start + 20).stream()
            .map(document -> client.submit(document, Document::replaceText, length))
            .toList()
            .forEach(call -> assertThat(cluster.await(call)).isInstanceOf(Outcome.Committed.class));
      }
      assertFilesFit(cluster, diskBytes);
    }
  }

  @Test
  @ExpectedFailure(message = "the size of a node's files")
  void burstThatExceedsHalfOfTheDiskIsRefused() {
    long diskBytes = 4 << 20;
    CodeBundle bundle = CodeBundle.of(ApplicationJars.readClassFiles(Document.class));
    ReplicationOptions options = new ReplicationOptions(64 << 10, 256 << 10, 1 << 20);
    SimulatedCluster cluster =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(bundle))
            .configureNodes(config -> config.setReplicationOptions(options.fitToDisk(diskBytes)))
            .start();
    Ref<Document> document = cluster.getClient().create(Document::new, "a");
    List<TenureClient> clients =
        IntStream.range(0, 60).mapToObj(_ -> new TenureClient(cluster.addClient())).toList();
    clients.forEach(client -> client.call(document, Document::replaceText, 1));
    SimulatedNode leader = cluster.awaitLeader(cluster.findHomeShard(document));
    cluster.getNodes().stream().filter(node -> !node.equals(leader)).forEach(SimulatedNode::pause);

    for (int index = 0; index < clients.size(); index++) {
      var _ = clients.get(index).submit(document, Document::replaceText, 100_000 + index);
    }
    cluster.runFor(Duration.ofSeconds(3));

    assertFilesFit(cluster, diskBytes);
  }

  private static void assertFilesFit(SimulatedCluster cluster, long diskBytes) {
    for (SimulatedNode node : cluster.getNodes()) {
      SimulatedDisk disk = node.getDisk();
      assertThat(disk.listFiles().stream().mapToLong(file -> disk.getContents(file).length).sum())
          .as("the size of a node's files")
          .isLessThan(diskBytes);
    }
  }
}
