package dev.tenure.server;

import static dev.tenure.client.TenureClient.asContext;
import static dev.tenure.server.SmallCluster.repeatUntilCommitted;
import static dev.tenure.server.SmallCluster.submitBurst;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodReferences;
import dev.tenure.server.local.LocalNode;
import dev.tenure.transport.EventLoop;
import dev.tenure.transport.Role;
import dev.tenure.transport.TcpNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test asks the nodes to hold several times their heap, over the binary protocol. */
class MemoryLimitsIT {
  private static final int SHARD_COUNT = 6;
  private static final int LARGE_BYTES = 3_000_000;

  private static SmallCluster cluster;
  private static TenureClient client;
  private static List<Ref<Depot>> depots;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new SmallCluster(directory);
    client = cluster.client;
    depots =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(index -> client.create(Depot::new, "depot" + index))
            .toList();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void assertClusterServes() throws Exception {
    cluster.assertNodesAnswer();
    depots.forEach(
        depot -> repeatUntilCommitted(() -> client.submit(depot, Depot::setDocument, new byte[0])));
  }

  @ParameterizedTest
  @CsvSource({"200, 3000000", "10000, 100000"})
  void concurrentLargeReadsAreAnsweredOrRefused(int readCount, int resultBytes) {
    Ref<Depot> depot = storeDocument(0, resultBytes);

    assertAnsweredOrRefused(submitBurst(readCount, _ -> client.submit(depot, Depot::getDocument)));
  }

  @Test
  void concurrentRemoteReadsOfLargeValuesAreAnsweredOrRefused() {
    IntStream.range(0, SHARD_COUNT).forEach(index -> storeDocument(index, 1_000_000));

    assertAnsweredOrRefused(
        submitBurst(
            600,
            index ->
                client.submit(
                    getDepot(index),
                    Depot::measureDocument,
                    asContext(getDepot(index / SHARD_COUNT)))));
  }

  @Test
  void concurrentLargeWritesAreAnsweredOrRefused() {
    byte[] document = new byte[1_000_000];

    assertAnsweredOrRefused(
        submitBurst(
            400,
            index -> {
              document[0] = (byte) index;
              return client.submit(getDepot(index), Depot::setDocument, document);
            }));
  }

  @Test
  void writesWithLargeResultsAreAnsweredOrRefused() {
    Ref<Depot> depot = storeDocument(0, 1_000_000);

    Map<String, Long> outcomeCounts =
        submitBurst(400, _ -> client.submit(depot, Depot::checkOutDocument));

    // Only a later request acknowledges the stored results.
    outcomeCounts.remove("storage full");
    assertAnsweredOrRefused(outcomeCounts);
  }

  @Test
  void eventThatIsTooLargeForTheHeapIsRefused() {
    assertThat(submitBurst(1, _ -> client.submit(getDepot(0), Depot::addMessages, 120, 100_000)))
        .containsOnlyKeys("too large");
  }

  @Test
  void clientThatReadsNoRepliesCannotExhaustANode() throws Exception {
    Ref<Depot> depot = storeDocument(0, LARGE_BYTES);
    byte[] payload =
        Invocation.ofCall(
                depot,
                MethodReferences.createModel(Depot.class.getMethod("getDocument")),
                new Object[0],
                null)
            .encode();
    CompletableFuture<Void> end = new CompletableFuture<>();
    try (EventLoop loop = new EventLoop("test-loop", Throwable::printStackTrace)) {
      Semaphore replies = new Semaphore(0);
      TcpNetwork network = openNetwork(loop, replies);
      sendToAllNodes(loop, network, createRequest(Request.Kind.PROBE, 0, new byte[0]));
      assertThat(replies.tryAcquire(3, 10, TimeUnit.SECONDS)).isTrue();
      // The first reply blocks the client's loop, which then reads nothing.
      loop.execute(() ->
          network.registerHandler(
              Channel.CLIENT,
              (_, reader) -> {
                if (reader.getRemaining() > LARGE_BYTES) {
                  end.join();
                }
              }));
      for (int index = 0; index < 300; index++) {
        sendToAllNodes(
            loop,
            network,
            createRequest(Request.Kind.ONLY_COPY, client.getHashShard(depot), payload));
      }
      try {
        repeatUntilCommitted(() -> client.submit(depot, Depot::getDocument));
        cluster.assertNodesAnswer();
      } finally {
        end.complete(null);
      }
    }
  }

  @Test
  void manyConnectionsSendLargeRequestsAtOnce() throws Exception {
    int connectionCount = 60;
    Address node = cluster.processes.getNode(0).getAddress();
    Request request = createRequest(Request.Kind.PROBE, 0, new byte[LARGE_BYTES]);
    Semaphore replies = new Semaphore(0);
    try (EventLoop loop = new EventLoop("test-loop", Throwable::printStackTrace)) {
      for (TcpNetwork network : openNetworks(loop, connectionCount, replies)) {
        loop.execute(() -> network.send(node, Channel.CLIENT, request));
      }
      assertThat(replies.tryAcquire(connectionCount, 10, TimeUnit.SECONDS))
          .as("each is answered")
          .isTrue();
    }
  }

  @Test
  void connectionsBeyondTheLimitAreRejected() throws Exception {
    Address node = cluster.processes.getNode(0).getAddress();
    Semaphore replies = new Semaphore(0);

    try (EventLoop loop = new EventLoop("test-loop", Throwable::printStackTrace)) {
      for (TcpNetwork network : openNetworks(loop, 700, replies)) {

        loop.execute(() ->
            network.send(node, Channel.CLIENT, createRequest(Request.Kind.PROBE, 0, new byte[0])));
      }
      assertThat(replies.tryAcquire(600, 10, TimeUnit.SECONDS))
          .as("those below it are served")
          .isTrue();
      assertThat(replies.tryAcquire(100, 1, TimeUnit.SECONDS)).as("all are served").isFalse();
      cluster.assertNodesAnswer();
    }
  }

  private static Ref<Depot> getDepot(int index) {
    return depots.get(index % SHARD_COUNT);
  }

  private static Ref<Depot> storeDocument(int depotIndex, int byteCount) {
    repeatUntilCommitted(
        () -> client.submit(getDepot(depotIndex), Depot::setDocument, new byte[byteCount]));
    return getDepot(depotIndex);
  }

  private static void assertAnsweredOrRefused(Map<String, Long> outcomeCounts) {

    assertThat(outcomeCounts.keySet())
        .as("%s", outcomeCounts)
        .contains("committed")
        .isSubsetOf("committed", "overloaded", "deadline exceeded");
  }

  private static Request createRequest(Request.Kind kind, int shard, byte[] payload) {
    return new Request(
        kind,
        new RequestId(shard, UUID.randomUUID(), 1, Integer.MAX_VALUE),
        0,
        0,
        6_000,
        false,
        payload);
  }

  private static void sendToAllNodes(EventLoop loop, TcpNetwork network, Request request) {
    for (LocalNode node : cluster.processes.getNodes()) {
      loop.execute(() -> network.send(node.getAddress(), Channel.CLIENT, request));
    }
  }

  private static List<TcpNetwork> openNetworks(EventLoop loop, int count, Semaphore replies) {
    List<TcpNetwork> networks = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      networks.add(openNetwork(loop, replies));
    }
    return networks;
  }

  private static TcpNetwork openNetwork(EventLoop loop, Semaphore replies) {
    TcpNetwork network =
        TcpNetwork.createForClient(
            loop, cluster.processes.getDescriptor().loadCredentials(Role.CLIENT), new Counters());
    network.registerHandler(Channel.CLIENT, (_, _) -> replies.release());
    return network;
  }
}
