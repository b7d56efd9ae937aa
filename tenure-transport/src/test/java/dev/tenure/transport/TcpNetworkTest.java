package dev.tenure.transport;

import static dev.tenure.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import dev.tenure.transport.TestEndpoint.Delivery;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class TcpNetworkTest {
  private static final List<String> NUMBERS =
      IntStream.range(0, 1_000).mapToObj(String::valueOf).toList();

  @TempDir Path tokens;
  @AutoClose TestEndpoint first;
  @AutoClose TestEndpoint second;

  @BeforeEach
  void startNodes() throws IOException {
    TestEndpoint.createTokens(tokens);
    first = TestEndpoint.startNode(tokens);
    second = TestEndpoint.startNode(tokens);
  }

  @Test
  void identifiesNodeByItsListeningAddress() throws InterruptedException {
    first.sendText(second.getAddress(), Channel.COMMIT, "request");
    assertThat(takeNext(second.deliveries))
        .isEqualTo(new Delivery(first.getAddress(), Channel.COMMIT, "request"));
    second.sendText(first.getAddress(), Channel.REPLICATION, "reply");
    assertThat(takeNext(first.deliveries))
        .isEqualTo(new Delivery(second.getAddress(), Channel.REPLICATION, "reply"));
  }

  @Test
  void preconnectsWithoutMessage(@TempDir Path otherTokens)
      throws IOException, InterruptedException {
    // The rejection of the handshake is what makes the connection observable.
    try (TestEndpoint foreign = TestEndpoint.startNode(TestEndpoint.createTokens(otherTokens))) {
      first.loop.execute(
          () -> first.network.preconnectToNodes(List.of(foreign.getAddress(), first.getAddress())));
      assertThat(takeNext(first.rejections)).isNotEmpty();
      assertThat(first.getCount("sent_messages")).isZero();
    }
  }

  @Test
  void deliversToLocalAddressWithoutSocket() throws InterruptedException {
    first.sendText(first.getAddress(), Channel.COMMIT, "local");
    assertThat(takeNext(first.deliveries).sender()).isEqualTo(first.getAddress());
    assertThat(first.getCount("writes")).isZero();
  }

  @Test
  void dropsLocalCommitMessagesBeyondTheBacklogLimit() throws InterruptedException {
    first.sendTexts(
        first.getAddress(),
        Channel.COMMIT,
        Urgency.IMMEDIATE,
        Collections.nCopies(40, "x".repeat(1 << 20)));
    for (int index = 0; index < 16; index++) {
      assertThat(takeNext(first.deliveries).text()).hasSize(1 << 20);
    }
    first.sendText(first.getAddress(), Channel.COMMIT, "later");
    assertThat(takeNext(first.deliveries).text().length()).isEqualTo("later".length());
  }

  @Test
  void routesEachReplyToItsOwnClient() throws InterruptedException {
    try (TestEndpoint client = TestEndpoint.startClient(tokens, Role.CLIENT);
        TestEndpoint admin = TestEndpoint.startClient(tokens, Role.ADMIN)) {
      client.sendText(first.getAddress(), Channel.CLIENT, "from client");
      admin.sendText(first.getAddress(), Channel.ADMIN, "from admin");
      for (Delivery request : List.of(takeNext(first.deliveries), takeNext(first.deliveries))) {
        first.sendText(request.sender(), request.channel(), request.text());
      }
      assertThat(takeNext(client.deliveries).text()).isEqualTo("from client");
      assertThat(takeNext(admin.deliveries).text()).isEqualTo("from admin");
    }
  }

  @ParameterizedTest
  @EnumSource
  void writesMessagesOfOneIterationTogether(Urgency urgency) throws InterruptedException {
    connectNodes();
    first.sendTexts(second.getAddress(), Channel.COMMIT, urgency, NUMBERS);
    assertThat(takeTexts(second, NUMBERS.size())).isEqualTo(NUMBERS);
    assertThat(first.getCount("writes")).isEqualTo(2);
  }

  @Test
  void holdsBackgroundMessageForLaterWrite() throws InterruptedException {
    connectNodes();
    Address destination = second.getAddress();
    first.loop.execute(() -> {
      // This timer is scheduled first and is shorter, so it fires before the background flush.
      first.loop.schedule(
          20_000_000,
          () ->
              first.network.send(
                  destination, Channel.COMMIT, writer -> writer.writeString("urgent")));
      first.network.send(
          destination,
          Channel.COMMIT,
          writer -> writer.writeString("background"),
          Urgency.BACKGROUND);
    });
    assertThat(takeTexts(second, 2)).containsExactly("background", "urgent");
    assertThat(first.getCount("writes")).isEqualTo(2);
  }

  @Test
  void losesNothingWhenBothNodesConnectAtOnce() throws InterruptedException {
    for (String text : NUMBERS) {
      first.sendText(second.getAddress(), Channel.COMMIT, text);
      second.sendText(first.getAddress(), Channel.COMMIT, text);
    }
    assertThat(takeTexts(first, NUMBERS.size())).containsExactlyInAnyOrderElementsOf(NUMBERS);
    assertThat(takeTexts(second, NUMBERS.size())).containsExactlyInAnyOrderElementsOf(NUMBERS);
  }

  @Test
  void deliversLargestMessageAndDropsLargerOne() throws InterruptedException {
    connectNodes();
    int lengthPrefixBytes = 4;
    String largest = "x".repeat(Network.MAX_MESSAGE_BYTES - lengthPrefixBytes);
    first.sendTexts(
        second.getAddress(), Channel.COMMIT, Urgency.IMMEDIATE, List.of(largest + "x", largest));
    assertThat(takeNext(second.deliveries).text().length()).isEqualTo(largest.length());
    assertThat(first.getCount("dropped_messages")).isOne();
  }

  @Test
  void boundsBacklogOfPeerThatDoesNotRead() throws Exception {
    try (ServerSocket silentPeer = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      Address address = new Address("127.0.0.1", silentPeer.getLocalPort());
      first.sendTexts(
          address,
          Channel.COMMIT,
          Urgency.IMMEDIATE,
          Collections.nCopies(100, "x".repeat(1 << 20)));
      assertThat(first.getCount("sent_messages")).isEqualTo(Peer.MAX_BACKLOG_BYTES >> 20);
      connectNodes();
    }
  }

  @Test
  void requestsThatANodeDoesNotReadStayInTheClientsBacklog() throws InterruptedException {
    String text = "x".repeat(200_000);
    List<String> texts = Collections.nCopies(60, text);
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (TestEndpoint client = TestEndpoint.startClient(tokens, Role.CLIENT)) {
      // The kernel enlarges the buffers of a connection that carries much data.
      client.sendTexts(first.getAddress(), Channel.CLIENT, Urgency.IMMEDIATE, texts);
      takeTexts(first, texts.size());
      first.loop.execute(() -> {
        first.deliveries.add(new Delivery(first.getAddress(), Channel.CLIENT, "blocked"));
        release.join();
      });
      takeNext(first.deliveries);

      long backlogBytes =
          client.loop.callAndWait(() -> {
            texts.forEach(each ->
                client.network.send(
                    first.getAddress(), Channel.CLIENT, writer -> writer.writeString(each)));
            return client.network.getBacklogBytes(first.getAddress());
          });

      assertThat((long) texts.size() * text.length() - backlogBytes).isLessThan(2_500_000);
    } finally {
      release.complete(null);
    }
  }

  @Test
  void reconnectsToRestartedNode() throws InterruptedException {
    connectNodes();
    second.close();
    first.sendText(second.getAddress(), Channel.COMMIT, "while down");
    second = TestEndpoint.startNode(tokens, second.getAddress());
    Delivery delivery = null;
    while (delivery == null) {
      first.sendText(second.getAddress(), Channel.COMMIT, "retry");
      delivery = second.deliveries.poll(10, TimeUnit.MILLISECONDS);
    }
    assertThat(delivery.sender()).isEqualTo(first.getAddress());
  }

  @Test
  void sendsNothingAfterHandlerBreaksInvariant() throws InterruptedException {
    IllegalStateException violation = new IllegalStateException("violation");
    second.network.registerHandler(
        Channel.COMMIT,
        (sender, _) -> {
          second.network.send(sender, Channel.COMMIT, writer -> writer.writeString("incorrect"));
          throw violation;
        });
    first.sendTexts(second.getAddress(), Channel.COMMIT, Urgency.IMMEDIATE, List.of("a", "b"));
    assertThat(takeNext(second.failures)).isSameAs(violation);
    assertThat(second.getCount("received_messages")).isOne();
    assertThat(second.getCount("writes")).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void rejectsTokenOfAnotherCluster(Role role) throws Exception {
    Path otherTokens = TestEndpoint.createTokens(tokens.resolve("other"));
    try (TestEndpoint outsider =
        role == Role.NODE
            ? TestEndpoint.startNode(otherTokens)
            : TestEndpoint.startClient(otherTokens, role)) {
      outsider.sendText(first.getAddress(), Channel.ROUTING, "query");
      assertThat(takeNext(outsider.rejections))
          .contains("invalid credentials", role.getTokenFileName());
      assertThat(first.getCount("received_messages")).isZero();
    }
  }

  @Test
  void rejectsNodeThatAnswersAtAnotherAddress() throws InterruptedException {
    first.sendText(new Address("localhost", second.getAddress().port()), Channel.COMMIT, "alias");
    assertThat(takeNext(first.rejections)).contains("has the address " + second.getAddress());
  }

  @Test
  void requiresTlsOutsideLoopback() {
    Credentials credentials = Credentials.load(tokens, Role.NODE);
    assertThatThrownBy(
            () -> TcpNetwork.resolveListenAddress(new Address("0.0.0.0", 7400), credentials))
        .hasMessageContainingAll("requires TLS", "tenure credentials create");
  }

  private void connectNodes() throws InterruptedException {
    first.sendText(second.getAddress(), Channel.COMMIT, "connect");
    assertThat(takeNext(second.deliveries).text()).isEqualTo("connect");
  }

  private static List<String> takeTexts(TestEndpoint endpoint, int count)
      throws InterruptedException {
    List<String> texts = new ArrayList<>();
    while (texts.size() < count) {
      texts.add(takeNext(endpoint.deliveries).text());
    }
    return texts;
  }
}
