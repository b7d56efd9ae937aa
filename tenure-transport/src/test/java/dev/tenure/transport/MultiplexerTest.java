package dev.tenure.transport;

import static dev.tenure.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import dev.tenure.transport.TestEndpoint.Delivery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes of three loops each, and a client. */
@Timeout(120)
class MultiplexerTest {
  private static final String MEBIBYTE = "x".repeat(1 << 20);

  @TempDir Path tokens;
  @AutoClose TestEndpoint client;
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private List<TestEndpoint> senders;
  private List<TestEndpoint> receivers;

  @BeforeEach
  void startNodes() throws IOException, InterruptedException {
    senders = TestEndpoint.startLoops(TestEndpoint.createTokens(tokens), 3);
    receivers = TestEndpoint.startLoops(tokens, 3);
    client = TestEndpoint.startClient(tokens, Role.CLIENT);
    for (TestEndpoint receiver : receivers) {
      for (TestEndpoint sender : senders) {
        assertDelivery(sender, receiver);
      }
    }
  }

  @AfterEach
  void closeNodes() {
    release.complete(null);
    senders.forEach(TestEndpoint::close);
    receivers.forEach(TestEndpoint::close);
  }

  @Test
  void messagesForAllLoopsOfAProcessShareOneWrite() throws InterruptedException {
    for (TestEndpoint receiver : receivers) {
      assertDelivery(client, receiver);
    }
    long writeCount = client.getCount("writes");
    client.loop.execute(() ->
        receivers.forEach(receiver ->
            client.network.send(
                receiver.getAddress(), Channel.CLIENT, writer -> writer.writeString("request"))));

    for (TestEndpoint receiver : receivers) {
      assertThat(takeNext(receiver.deliveries).text()).isEqualTo("request");
    }
    assertThat(client.getCount("writes")).isEqualTo(writeCount + 1);
  }

  @Test
  void eachPairOfLoopsKeepsItsOrderBeyondTheWindow() throws InterruptedException {
    Random random = new Random(1);
    List<String> texts =
        IntStream.range(0, 1_000)
            .mapToObj(index -> index + "x".repeat(random.nextInt(index % 10 == 0 ? 100_000 : 99)))
            .toList();
    assertThat(texts.stream().mapToInt(String::length).sum())
        .isBetween(Multiplexer.WINDOW_BYTES, Network.MAX_PEER_BACKLOG_BYTES / 2);
    for (TestEndpoint sender : senders) {
      for (TestEndpoint receiver : receivers) {
        sender.sendTexts(receiver.getAddress(), Channel.COMMIT, Urgency.IMMEDIATE, texts);
      }
    }

    for (TestEndpoint receiver : receivers) {
      int[] nextIndexes = new int[senders.size()];
      for (int count = 0; count < senders.size() * texts.size(); count++) {
        Delivery delivery = takeNext(receiver.deliveries);
        assertThat(delivery.text()).isEqualTo(texts.get(nextIndexes[delivery.sender().loop()]++));
      }
    }
  }

  @Test
  void blockedLoopStopsOnlyItsOwnStreamsAndLosesNothing() throws InterruptedException {
    TestEndpoint sender = senders.get(1);
    TestEndpoint blocked = receivers.getFirst();
    blockLoop(blocked);
    blockLoop(senders.getFirst());
    sender.sendTexts(
        blocked.getAddress(), Channel.COMMIT, Urgency.IMMEDIATE, Collections.nCopies(12, MEBIBYTE));

    for (int round = 0; round < 100; round++) {
      assertDelivery(sender, receivers.get(1));
      assertDelivery(receivers.get(2), sender);
    }
    assertThat(getBacklogBytes(sender, blocked.getAddress()))
        .isGreaterThanOrEqualTo(12L * MEBIBYTE.length() - Multiplexer.WINDOW_BYTES);

    release.complete(null);
    for (int index = 0; index < 12; index++) {
      assertThat(takeNext(blocked.deliveries).text()).hasSameSizeAs(MEBIBYTE);
    }
    waitUntil(() -> getBacklogBytes(sender, blocked.getAddress()) == 0);
  }

  @Test
  void messageOvertakesTheLargeOneOfAnotherStream() throws InterruptedException {
    TestEndpoint sender = senders.getFirst();
    TestEndpoint receiver = receivers.getFirst();
    List<String> texts = List.of(MEBIBYTE.repeat(3), "small");
    // The I/O loop then finds both messages, the large one first.
    blockLoop(sender.network.getPool().getLoop());
    for (int index = 0; index < texts.size(); index++) {
      TestEndpoint each = senders.get(index);
      each.sendText(receiver.getAddress(), Channel.COMMIT, texts.get(index));
      CompletableFuture<Void> flush = new CompletableFuture<>();
      each.loop.execute(() -> each.loop.runAfterFlush(() -> flush.complete(null)));
      flush.join();
    }
    release.complete(null);

    assertThat(takeNext(receiver.deliveries).text().length()).isEqualTo("small".length());
    assertThat(takeNext(receiver.deliveries).text()).hasSameSizeAs(texts.getFirst());
  }

  @Test
  void requestsThatALoopDoesNotReadStayInTheClientsBacklog() throws InterruptedException {
    TestEndpoint blocked = receivers.get(1);
    blockLoop(blocked);
    String text = "x".repeat(200_000);
    client.sendTexts(
        blocked.getAddress(), Channel.CLIENT, Urgency.IMMEDIATE, Collections.nCopies(20, text));

    assertDelivery(client, receivers.get(2));
    assertThat(getBacklogBytes(client, blocked.getAddress())).isGreaterThan(18L * text.length());
    release.complete(null);
    for (int index = 0; index < 20; index++) {
      assertThat(takeNext(blocked.deliveries).text()).hasSameSizeAs(text);
    }
  }

  @Test
  void shorterRepliesOvertakeALargeOne() throws InterruptedException {
    TestEndpoint node = receivers.get(2);
    Address clientAddress = assertDelivery(client, node);
    List<String> texts = List.of(MEBIBYTE.repeat(6), "x".repeat(200_000), "small");
    node.sendTexts(clientAddress, Channel.CLIENT, Urgency.IMMEDIATE, texts);

    for (String expected : texts.reversed()) {
      assertThat(takeNext(client.deliveries).text().length()).isEqualTo(expected.length());
    }
    waitUntil(() -> getBacklogBytes(node, clientAddress) == 0);
  }

  @Test
  void releasesTheBacklogOfAClosedConnectionAndReconnects() throws InterruptedException {
    TestEndpoint sender = senders.get(2);
    Address destination = receivers.get(1).getAddress();
    blockLoop(receivers.get(1));
    sender.sendText(destination, Channel.COMMIT, MEBIBYTE.repeat(8));
    assertThat(getBacklogBytes(sender, destination)).isPositive();
    receivers.getFirst().close();
    waitUntil(() -> getBacklogBytes(sender, destination) == 0);

    release.complete(null);
    receivers.forEach(TestEndpoint::close);
    receivers =
        TestEndpoint.startLoops(tokens, 2, destination.getProcess(), destination.getProcess());
    assertThat(resendUntilDelivery(sender, receivers.get(1)).text()).isEqualTo("retry");
  }

  @Test
  void malformedMessageClosesTheConnectionAndNotTheLoop() throws InterruptedException {
    TestEndpoint node = receivers.get(1);
    List<String> handledTexts = Collections.synchronizedList(new ArrayList<>());
    Address firstAddress = assertDelivery(client, node);
    node.loop.callAndWait(() -> {
      node.network.registerHandler(
          Channel.CLIENT,
          (_, reader) -> {
            handledTexts.add(reader.readString());
            throw new MalformedDataException("invalid request");
          });
      return true;
    });
    client.sendTexts(node.getAddress(), Channel.CLIENT, Urgency.IMMEDIATE, List.of("a", "b"));
    waitUntil(() -> client.getCount("connection_errors") == 1);

    assertThat(resendUntilDelivery(client, node).sender()).isNotEqualTo(firstAddress);
    assertThat(handledTexts).containsExactly("a");
  }

  @Test
  void loopsLoseNothingWhenTwoNodesConnectAtOnce() throws InterruptedException {
    List<TestEndpoint> others = TestEndpoint.startLoops(tokens, 3);
    List<String> texts = IntStream.range(0, 200).mapToObj(String::valueOf).toList();
    try {
      for (String text : texts) {
        others.get(1).sendText(senders.get(2).getAddress(), Channel.COMMIT, text);
        senders.get(2).sendText(others.get(1).getAddress(), Channel.COMMIT, text);
      }
      for (TestEndpoint endpoint : List.of(others.get(1), senders.get(2))) {
        List<String> actual = new ArrayList<>();
        while (actual.size() < texts.size()) {
          actual.add(takeNext(endpoint.deliveries).text());
        }
        assertThat(actual).containsExactlyInAnyOrderElementsOf(texts);
      }
    } finally {
      others.forEach(TestEndpoint::close);
    }
  }

  /** Returns the address under which {@code receiver} knows {@code sender}. */
  private static Address assertDelivery(TestEndpoint sender, TestEndpoint receiver)
      throws InterruptedException {
    sender.sendText(receiver.getAddress(), Channel.ROUTING, "ping");
    Delivery delivery = takeNext(receiver.deliveries);
    assertThat(delivery.text()).isEqualTo("ping");
    return delivery.sender();
  }

  private static Delivery resendUntilDelivery(TestEndpoint sender, TestEndpoint receiver)
      throws InterruptedException {
    Delivery delivery = null;
    while (delivery == null) {
      sender.sendText(receiver.getAddress(), Channel.ROUTING, "retry");
      delivery = receiver.deliveries.poll(10, TimeUnit.MILLISECONDS);
    }
    return delivery;
  }

  private static long getBacklogBytes(TestEndpoint endpoint, Address destination) {
    return endpoint.loop.callAndWait(() -> endpoint.network.getBacklogBytes(destination));
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(1);
    }
  }

  private void blockLoop(TestEndpoint endpoint) {
    blockLoop(endpoint.loop);
  }

  private void blockLoop(EventLoop loop) {
    CompletableFuture<Void> start = new CompletableFuture<>();
    loop.execute(() -> {
      start.complete(null);
      release.join();
    });
    start.join();
  }
}
