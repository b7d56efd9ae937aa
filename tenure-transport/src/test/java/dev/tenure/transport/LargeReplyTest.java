package dev.tenure.transport;

import static dev.tenure.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Urgency;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LargeReplyTest {
  @TempDir Path tokens;
  @AutoClose TestEndpoint node;
  @AutoClose TestEndpoint client;
  private Address clientAddress;

  @BeforeEach
  void connectClient() throws Exception {
    TestEndpoint.createTokens(tokens);
    node = TestEndpoint.startNode(tokens);
    client = TestEndpoint.startClient(tokens, Role.CLIENT);
    client.sendText(node.getAddress(), Channel.CLIENT, "request");
    clientAddress = takeNext(node.deliveries).sender();
  }

  @Test
  void shorterRepliesOvertakeLargeOne() throws InterruptedException {
    String large = createText(4_000_000);
    String medium = createText(200_000);
    node.sendTexts(
        clientAddress,
        Channel.CLIENT,
        Urgency.IMMEDIATE,
        List.of("before", large, medium, "after"));
    assertDeliveries("before", "after", medium, large);
  }

  @Test
  void shorterRelayedReplyOvertakesLargeOne() throws InterruptedException {
    String large = createText(200_000);
    node.sendTexts(clientAddress, Channel.CLIENT_RELAY, Urgency.IMMEDIATE, List.of(large, "small"));
    for (String expected : List.of("small", large)) {
      TestEndpoint.Delivery delivery = takeNext(client.deliveries);
      assertThat(delivery.channel()).isEqualTo(Channel.CLIENT_RELAY);
      assertThat(delivery.text()).isEqualTo(expected);
    }
  }

  @Test
  void repliesPassBetweenFragmentsOfStartedReply() throws InterruptedException {
    String large = createText(4_000_000);
    String medium = createText(200_000);
    node.loop.execute(() -> {
      long writeCount = node.getCount("writes");
      sendReply(large);
      // This timer follows the one that writes the first fragments.
      node.loop.schedule(
          0,
          () -> {
            assertThat(node.getCount("writes")).isGreaterThan(writeCount);
            sendReply(medium);
            sendReply("small");
          });
    });
    assertDeliveries("small", medium, large);
  }

  @Test
  void fragmentLimitGrowsWithTheIterationTime() {
    assertThat(FragmentWriter.computeFragmentLimit(100_000)).isEqualTo(4);
    assertThat(FragmentWriter.computeFragmentLimit(300_000_000)).isEqualTo(300);
  }

  @Test
  void replyCountsAsArrivingWhileTheNodeIsBusy() throws InterruptedException {
    String large = createText(4_000_000);
    CompletableFuture<Void> nodeRelease = new CompletableFuture<>();
    node.loop.execute(() -> {
      sendReply(large);
      // This timer follows the one that writes the first fragments.
      node.loop.schedule(0, nodeRelease::join);
    });
    try {
      while (!isClientReceiving()) {
        Thread.sleep(1);
      }
      Thread.sleep(300);
      assertThat(isClientReceiving()).isTrue();
    } finally {
      nodeRelease.complete(null);
    }
    assertDeliveries(large);
    assertThat(isClientReceiving()).isFalse();
  }

  @Test
  void deliversEveryLengthAroundFragmentBoundary() throws InterruptedException {
    for (int fragmentCount = 1; fragmentCount <= 2; fragmentCount++) {
      for (int shortfall = 0; shortfall < 6; shortfall++) {
        String text = createText(fragmentCount * FragmentWriter.FRAGMENT_BYTES - shortfall);
        node.sendText(clientAddress, Channel.CLIENT, text);
        assertDeliveries(text);
      }
    }
    assertThat(node.loop.callAndWait(node.network::getClientBacklogBytes)).isZero();
  }

  @Test
  void releasesBacklogOfClosedConnection() throws InterruptedException {
    CompletableFuture<Void> isQueued = new CompletableFuture<>();
    client.loop.execute(() -> {
      isQueued.join();
      client.loop.close();
    });
    String large = createText(20_000_000);
    long backlogBytes =
        node.loop.callAndWait(() -> {
          sendReply(large);
          return node.network.getClientBacklogBytes();
        });
    isQueued.complete(null);
    assertThat(backlogBytes).isGreaterThan(large.length());
    while (node.loop.callAndWait(node.network::getClientBacklogBytes) != 0) {
      Thread.sleep(1);
    }
  }

  private boolean isClientReceiving() {
    return client.loop.callAndWait(() -> client.network.isReceivingFrom(node.getAddress()));
  }

  private void sendReply(String text) {
    node.network.send(clientAddress, Channel.CLIENT, writer -> writer.writeString(text));
  }

  private void assertDeliveries(String... expectedTexts) throws InterruptedException {
    for (String expected : expectedTexts) {
      String actual = takeNext(client.deliveries).text();
      assertThat(actual.length()).isEqualTo(expected.length());
      assertThat(actual.equals(expected)).as("the content is unchanged").isTrue();
    }
  }

  private static String createText(int length) {
    return new String(new Random(length).ints(length, 'a', 'z').toArray(), 0, length);
  }
}
