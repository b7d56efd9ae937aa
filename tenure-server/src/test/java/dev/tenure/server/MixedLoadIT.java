package dev.tenure.server;

import static dev.tenure.client.TenureClient.asContext;
import static dev.tenure.server.SmallCluster.repeatUntilCommitted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Message;
import dev.tenure.server.fault.FaultInjection;
import dev.tenure.server.fault.NodeFault;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Small nodes with many shards, near their storage limit, under every kind of load at once. */
@Timeout(300)
class MixedLoadIT {
  private static final int SHARD_COUNT = 24;
  private static final int CABINET_COUNT = 96;
  private static final int DOCUMENT_BYTES = 7_000;
  private static final int DOCUMENTS_PER_EVENT = 8;
  private static final int SUBSCRIPTION_COUNT = 150;
  private static final int MESSAGE_BYTES = 1_000_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  private SmallCluster cluster;
  private TenureClient client;
  private AdminSession session;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        new SmallCluster(
            directory,
            Cabinet.class,
            settings ->
                settings
                    .withNodeOption("--shards", String.valueOf(SHARD_COUNT))
                    .withNodeOption("--fault-injection", "true"));
    client = cluster.client;
    session = new AdminSession(cluster.processes.getDescriptor());
  }

  @AfterEach
  void stopCluster() {
    session.close();
    cluster.close();
  }

  @Test
  void noNodeExitsAndTheClusterServesAfterwards() throws Exception {
    TenureClient retryingClient = client.withRetries(TIMEOUT);
    List<Ref<Cabinet>> cabinets =
        IntStream.range(0, CABINET_COUNT)
            .mapToObj(index -> retryingClient.create(Cabinet::new, "cabinet" + index))
            .toList();
    Ref<Cabinet> owner = retryingClient.create(Cabinet::new, "owner");
    cabinets.stream()
        .limit(8)
        .forEach(member -> retryingClient.call(owner, Cabinet::addMember, asContext(member)));
    Set<Integer> recipients = ConcurrentHashMap.newKeySet();
    IntStream.range(0, SUBSCRIPTION_COUNT)
        .forEach(index ->
            client.subscribe(
                Cabinet.TOPIC, "reader" + index, byte[].class, _ -> recipients.add(index)));
    fillStorage(cabinets);
    openStalledBackup();
    overwriteUntilSpooled(cabinets);

    retryingClient.call(owner, Cabinet::publishDocument, MESSAGE_BYTES);
    List<CompletableFuture<? extends Outcome<?>>> requests = new ArrayList<>();
    submitLoad(requests, cabinets, owner);
    setFaults(NodeFault.STALL_DISK);
    submitLoad(requests, cabinets, owner);
    setFaults();
    submitLoad(requests, cabinets, owner);
    Map<String, Long> outcomeCounts = SmallCluster.submitBurst(requests.size(), requests::get);

    cluster.assertNodesAnswer();
    assertThat(outcomeCounts).containsKey("committed");
    waitUntil(() -> recipients.size() == SUBSCRIPTION_COUNT, "every subscription has the message");
    for (Ref<Cabinet> cabinet : cabinets) {
      repeatUntilCommitted(() -> client.submit(cabinet, Cabinet::clearDocuments));
      waitUntil(
          () -> retryingClient.call(cabinet, Cabinet::getPendingTimerCount) == 0,
          "every timer has fired");
    }
    retryingClient.create(Cabinet::new, "last");
    assertThat(
            retryingClient.findContexts(Cabinet.class, "status", "open").count()
                + retryingClient.findContexts(Cabinet.class, "status", "closed").count())
        .isEqualTo(CABINET_COUNT + 2);
    cluster.assertNodesAnswer();
  }

  /** Adds documents until a node uses 85% of its storage limit. */
  private void fillStorage(List<Ref<Cabinet>> cabinets) throws IOException {
    for (int key = 0; !isStorageNearlyFull(); key += DOCUMENTS_PER_EVENT) {
      putDocuments(cabinets, key);
    }
  }

  private void putDocuments(List<Ref<Cabinet>> cabinets, int firstKey) {
    for (Ref<Cabinet> cabinet : cabinets) {
      repeatUntilCommitted(() ->
          client.submit(
              cabinet, Cabinet::putDocuments, firstKey, DOCUMENTS_PER_EVENT, DOCUMENT_BYTES));
    }
  }

  private boolean isStorageNearlyFull() throws IOException {
    Map<String, Long> gauges = new ClusterOperator(session).fetchStatus().sumGauges();
    return gauges.get("store.used_bytes") >= 0.85 * gauges.get("store.limit_bytes");
  }

  /** Opens the stream of each shard as the command {@code backup} does, and reads none. */
  private void openStalledBackup() {
    Map<Integer, Message> arguments = new TreeMap<>();
    IntStream.range(0, SHARD_COUNT)
        .forEach(shard -> arguments.put(shard, writer -> writer.writeInt(shard).writeLong(1)));
    assertThat(session.runOnLeaders("backup-open", arguments, TIMEOUT).values())
        .allMatch(AdminResult::isSuccess);
  }

  /**
   * Overwrites documents until the backup's files exceed one node's storage limit. The copy of the
   * data cannot, so they have taken writes, although nothing reads them.
   */
  private void overwriteUntilSpooled(List<Ref<Cabinet>> cabinets) throws IOException {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    Map<String, Long> gauges;
    do {
      assertThat(System.nanoTime()).as("the time until writes are spooled").isLessThan(deadlineNs);
      putDocuments(cabinets, 0);
      gauges = new ClusterOperator(session).fetchStatus().sumGauges();
    } while (gauges.get("backup.spool_bytes")
        <= gauges.get("store.limit_bytes") / cluster.processes.getNodes().size());
  }

  /** Submits requests for three seconds, whatever their outcomes. */
  private void submitLoad(
      List<CompletableFuture<? extends Outcome<?>>> requests,
      List<Ref<Cabinet>> cabinets,
      Ref<Cabinet> owner)
      throws InterruptedException {
    for (int round = 0; round < 60; round++) {
      int key = round % DOCUMENTS_PER_EVENT;
      for (int index = 0; index < 3 * CABINET_COUNT; index++) {
        Ref<Cabinet> cabinet = cabinets.get(index % CABINET_COUNT);
        requests.add(client.submit(cabinet, Cabinet::putDocuments, key, 1, DOCUMENT_BYTES));
      }
      requests.add(client.submit(cabinets.get(round), Cabinet::toggleStatus));
      requests.add(client.submit(cabinets.get(round), Cabinet::startTimer));
      requests.add(client.submit(owner, Cabinet::sumMemberBytes));
      Thread.sleep(50);
    }
  }

  private void setFaults(NodeFault... faults) {
    assertThat(
            session
                .runOnNodes(
                    cluster.processes.getNodes().stream().map(LocalNode::getAddress).toList(),
                    FaultInjection.COMMAND,
                    FaultInjection.encodeFaults(List.of(faults)),
                    TIMEOUT)
                .values())
        .allMatch(AdminResult::isSuccess);
  }

  private static void waitUntil(BooleanSupplier condition, String description)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as("the time until %s", description).isLessThan(deadlineNs);
      Thread.sleep(50);
    }
  }
}
