package dev.tenure.transport;

import static dev.tenure.transport.TestEndpoint.takeNext;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.request.Request;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes invalid bytes to a node. After each test, another connection must be unaffected. */
class InvalidInputTest {
  @TempDir Path tokens;
  @AutoClose TestEndpoint node;
  @AutoClose TestEndpoint validClient;
  private Address validClientAddress;

  private final class RawConnection implements AutoCloseable {
    final Address destination;
    final Socket socket;
    final DataInputStream input;
    final Handshake handshake;

    RawConnection(Role role) throws IOException {
      this(role, node.getAddress());
    }

    RawConnection(Role role, Address destination) throws IOException {
      this.destination = destination;
      socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), destination.port());
      socket.setSoTimeout(30_000);
      socket.setTcpNoDelay(true);
      input = new DataInputStream(socket.getInputStream());
      handshake =
          new Handshake(
              Credentials.load(tokens, role),
              destination,
              1,
              ClusterMap.NO_CLUSTER,
              () -> ClusterVersion.OLDEST);
    }

    byte[] createHelloFrame() {
      return createFrame(Connection.HANDSHAKE_FRAME, handshake.createHello(destination));
    }

    /** Sends the hello of a build of version 7, whose nonce has no marker. */
    RawConnection sendOldHello(Role role) throws IOException {
      ByteWriter hello = new ByteWriter().writeInt(Handshake.MAGIC).writeVarInt(7).writeEnum(role);
      new Address("old", 1).writeTo(hello);
      hello.writeByte(1).writeLong(ClusterMap.NO_CLUSTER).writeRaw(new byte[16]);
      writeBytes(createFrame(Connection.HANDSHAKE_FRAME, hello.toByteArray()));
      return this;
    }

    RawConnection completeHandshake() throws IOException {
      writeBytes(createHelloFrame());
      ByteReader challenge = new ByteReader(readFrame(Connection.HANDSHAKE_FRAME));
      writeBytes(createFrame(Connection.HANDSHAKE_FRAME, handshake.handleFrame(challenge, true)));
      return this;
    }

    void writeBytes(byte[] bytes) throws IOException {
      socket.getOutputStream().write(bytes);
    }

    byte[] readFrame(int expectedType) throws IOException {
      int length = input.readInt();
      assertThat(input.readUnsignedByte()).isEqualTo(expectedType);
      return input.readNBytes(length);
    }

    String readFinalError() throws IOException {
      String error = new String(readFrame(Connection.ERROR_FRAME), UTF_8);
      assertThat(input.read()).isEqualTo(-1);
      return error;
    }

    /** Ends the stream, and waits until the node has closed the connection. */
    void finishStream() throws IOException {
      socket.shutdownOutput();
      input.readAllBytes();
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  @BeforeEach
  void startNode() throws Exception {
    node = TestEndpoint.startNode(TestEndpoint.createTokens(tokens));
    validClient = TestEndpoint.startClient(tokens, Role.CLIENT);
    validClient.sendText(node.getAddress(), Channel.CLIENT, "before");
    validClientAddress = takeNext(node.deliveries).sender();
  }

  @AfterEach
  void checkThatOnlyValidClientIsServed() throws InterruptedException {
    validClient.sendText(node.getAddress(), Channel.CLIENT, "after");
    assertThat(takeNext(node.deliveries))
        .isEqualTo(new TestEndpoint.Delivery(validClientAddress, Channel.CLIENT, "after"));
  }

  @Test
  void rejectsAnotherProtocol() throws IOException {
    try (RawConnection connection = new RawConnection(Role.CLIENT)) {
      connection.writeBytes("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(connection.readFinalError()).contains("exceeds the limit of 1024");
    }
  }

  @Test
  void rejectsAnotherWireVersion() throws IOException {
    try (RawConnection connection = new RawConnection(Role.CLIENT)) {
      byte[] hello = new ByteWriter().writeInt(Handshake.MAGIC).writeVarInt(99).toByteArray();
      connection.writeBytes(createFrame(Connection.HANDSHAKE_FRAME, hello));
      assertThat(connection.readFinalError()).contains("expected wire version", "got 99");
    }
  }

  @ParameterizedTest
  @CsvSource({"NODE, node old:1", "ADMIN, the ADMIN connection"})
  void finalizationClosesAndRefusesTheConnectionsOfAnOldBuild(Role role, String expectedName)
      throws IOException {
    try (RawConnection connection = new RawConnection(role).sendOldHello(role)) {
      connection.readFrame(Connection.HANDSHAKE_FRAME);
      finalizeUpgrade();
      // Below the timeout of a handshake, which also closes the connection.
      connection.socket.setSoTimeout(8_000);
      assertThat(connection.input.read()).isEqualTo(-1);
    }
    try (RawConnection connection = new RawConnection(role).sendOldHello(role)) {
      assertThat(connection.readFinalError())
          .startsWith(
              expectedName + " has a build of version 7, and the cluster requires version 9");
    }
  }

  @Test
  void finalizedNodeAcceptsAnOldClientAndANewNodeWithoutAMap() throws IOException {
    finalizeUpgrade();
    try (RawConnection client = new RawConnection(Role.CLIENT).sendOldHello(Role.CLIENT);
        RawConnection newNode = new RawConnection(Role.NODE).completeHandshake()) {
      assertThat(client.readFrame(Connection.HANDSHAKE_FRAME)).isNotEmpty();
      assertThat(newNode.handshake.isComplete()).isTrue();
    }
  }

  private void finalizeUpgrade() {
    node.loop.callAndWait(() -> {
      node.network.getPool().raiseActiveVersion(ClusterVersion.LATEST);
      return true;
    });
  }

  @Test
  void rejectsMessageBeforeAuthentication() throws IOException {
    try (RawConnection connection = new RawConnection(Role.NODE)) {
      connection.writeBytes(connection.createHelloFrame());
      connection.readFrame(Connection.HANDSHAKE_FRAME);
      connection.writeBytes(createMessageFrame(Channel.CLUSTER));
      assertThat(connection.readFinalError()).contains("expected a handshake frame");
    }
  }

  @Test
  void rejectsNodesOwnSignatureAsResponse() throws IOException {
    try (RawConnection connection = new RawConnection(Role.ADMIN)) {
      connection.writeBytes(connection.createHelloFrame());
      byte[] challenge = connection.readFrame(Connection.HANDSHAKE_FRAME);
      byte[] signature = Arrays.copyOfRange(challenge, challenge.length - 32, challenge.length);
      connection.writeBytes(
          new ByteWriter()
              .writeRaw(createFrame(Connection.HANDSHAKE_FRAME, signature))
              .writeRaw(createMessageFrame(Channel.ADMIN))
              .toByteArray());
      assertThat(connection.readFinalError()).contains("invalid credentials");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "CLIENT,ADMIN",
    "CLIENT,COMMIT",
    "CLIENT,CLUSTER",
    "CLIENT,REPLICATION",
    "ADMIN,COMMIT",
    "ADMIN,CLUSTER",
    "ADMIN,REPLICATION"
  })
  void rejectsChannelOfAnotherRole(Role role, Channel channel) throws IOException {
    try (RawConnection connection = new RawConnection(role).completeHandshake()) {
      connection.writeBytes(createMessageFrame(channel));
      assertThat(connection.readFinalError())
          .isEqualTo("the %s role may not send on the %s channel", role, channel);
    }
  }

  @Test
  void ignoresNodeAddressThatClientClaims() throws Exception {
    try (RawConnection connection = new RawConnection(Role.CLIENT).completeHandshake()) {
      connection.writeBytes(createMessageFrame(Channel.ROUTING));
      assertThat(takeNext(node.deliveries).sender()).matches(TcpNetwork::isClientAddress);
    }
  }

  @Test
  void rejectsOversizedFrameByItsHeader() throws IOException {
    try (RawConnection connection = new RawConnection(Role.ADMIN).completeHandshake()) {
      connection.writeBytes(
          new ByteWriter()
              .writeInt(Network.MAX_MESSAGE_BYTES + 1)
              .writeEnum(Channel.CLIENT)
              .toByteArray());
      assertThat(connection.readFinalError())
          .isEqualTo("frame of 33554433 bytes exceeds the limit of 33554432");
    }
  }

  @Test
  void rejectsMessageThatHandlerCannotDecode() throws IOException {
    try (RawConnection connection = new RawConnection(Role.CLIENT).completeHandshake()) {
      connection.writeBytes(createFrame(Channel.CLIENT.ordinal(), new byte[] {100, 1}));
      assertThat(connection.readFinalError()).contains("expected 100 more bytes");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0xFA,0,2,there is no stream from loop 0 to loop 2",
    "0xFA,1,0,there is no stream from loop 1 to loop 0",
    "0xF9,0,1,credit of 1 exceeds what has been spent",
    "4,0,0,expected a frame of a stream"
  })
  void rejectsInvalidFrameOfAStream(int type, byte senderLoop, byte receiverLoop, String expected)
      throws IOException {
    List<TestEndpoint> loops = TestEndpoint.startLoops(tokens, 2);
    try (RawConnection connection = new RawConnection(Role.CLIENT, loops.getFirst().getAddress())) {
      connection.completeHandshake();
      connection.writeBytes(createFrame(type, new byte[] {senderLoop, receiverLoop, 1}));
      assertThat(connection.readFinalError()).startsWith(expected);
    } finally {
      loops.forEach(TestEndpoint::close);
    }
  }

  @Test
  void rejectsEmptySegmentsBeyondTheCreditOfABlockedLoop() throws IOException {
    List<TestEndpoint> loops = TestEndpoint.startLoops(tokens, 2);
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    loops
        .getLast()
        .loop
        .execute(() -> {
          start.complete(null);
          release.join();
        });
    start.join();
    ByteWriter segments = new ByteWriter();
    for (int count = 0;
        count <= Multiplexer.REQUEST_WINDOW_BYTES / StreamQueue.computeCost(0);
        count++) {
      segments.writeRaw(createFrame(Multiplexer.SEGMENT_FRAME, new byte[] {0, 1}));
    }
    try (RawConnection connection = new RawConnection(Role.CLIENT, loops.getFirst().getAddress())) {
      connection.completeHandshake().writeBytes(segments.toByteArray());
      assertThat(connection.readFinalError()).endsWith("exceeds the credit of 0");
    } finally {
      release.complete(null);
      loops.forEach(TestEndpoint::close);
    }
  }

  @Test
  void reportsTruncatedFrame() throws IOException {
    try (RawConnection connection = new RawConnection(Role.CLIENT).completeHandshake()) {
      connection.writeBytes(Arrays.copyOf(createMessageFrame(Channel.CLIENT), 8));
      connection.finishStream();
      assertThat(node.getCount("connection_errors")).isOne();
    }
  }

  @Test
  void closesConnectionThatStallsInsideALargeFrame() throws IOException {
    byte[] frame =
        createFrame(Channel.CLIENT.ordinal(), new byte[2 * ClientInput.SMALL_FRAME_BYTES]);
    try (RawConnection connection = new RawConnection(Role.CLIENT).completeHandshake()) {
      long startNs = System.nanoTime();
      connection.writeBytes(Arrays.copyOf(frame, frame.length - 1));

      connection.input.readAllBytes();

      assertThat(Duration.ofNanos(System.nanoTime() - startNs).toSeconds()).isGreaterThan(6);
    }
  }

  @Test
  void keepsTheConnectionOfAnUploadThatWaitsBehindStalledOnes() throws Exception {
    byte[] header =
        new ByteWriter()
            .writeInt(Request.MAX_PAYLOAD_BYTES)
            .writeByte(Channel.CLIENT.ordinal())
            .toByteArray();
    long reservationCount = Runtime.getRuntime().maxMemory() / 32 / Request.MAX_PAYLOAD_BYTES + 1;
    String text = "x".repeat(Request.MAX_PAYLOAD_BYTES - 16);
    List<RawConnection> stalledConnections = new ArrayList<>();
    try {
      while (stalledConnections.size() < reservationCount) {
        stalledConnections.add(new RawConnection(Role.CLIENT).completeHandshake());
      }
      for (RawConnection connection : stalledConnections) {
        connection.writeBytes(header);
      }
      for (RawConnection connection : stalledConnections) {
        connection.readFrame(Connection.ACKNOWLEDGMENT_FRAME);
      }
      validClient.sendText(node.getAddress(), Channel.CLIENT, text);
      assertThat(node.deliveries.poll(4_500, TimeUnit.MILLISECONDS)).isNull();
    } finally {
      for (RawConnection connection : stalledConnections) {
        connection.close();
      }
    }

    assertThat(takeNext(node.deliveries).text().length()).isEqualTo(text.length());
  }

  @Test
  void dropsSmallRepliesOnlyForAClientThatDoesNotRead() throws Exception {
    try (RawConnection connection = new RawConnection(Role.CLIENT).completeHandshake()) {
      connection.writeBytes(createMessageFrame(Channel.CLIENT));
      Address address = takeNext(node.deliveries).sender();
      // Stands for the unread replies of other clients.
      node.loop.execute(() -> {
        while (!node.network.isBacklogFull(/* isClient= */ true)) {
          node.network.addBacklog(/* isClient= */ true, 1 << 20);
        }
      });

      for (int round = 0; round < 1_000; round++) {
        node.sendTexts(
            address,
            Channel.CLIENT,
            Urgency.IMMEDIATE,
            Collections.nCopies(100, "x".repeat(1_000)));
        assertThat(node.loop.callAndWait(() -> node.network.getBacklogBytes(address)))
            .isLessThan(66 << 10);
      }

      assertThat(node.getCount("sent_messages")).isBetween(64L, 50_000L);
      node.sendText(validClientAddress, Channel.CLIENT, "reply");
      assertThat(takeNext(validClient.deliveries).text()).isEqualTo("reply");
    }
  }

  @Test
  void closesOldestOfTooManyUnauthenticatedConnections() throws IOException {
    List<RawConnection> connections = new ArrayList<>();
    try {
      while (connections.size() <= Connector.MAX_UNAUTHENTICATED_CONNECTIONS) {
        RawConnection connection = new RawConnection(Role.CLIENT);
        connections.add(connection);
        connection.writeBytes(connection.createHelloFrame());
        connection.readFrame(Connection.HANDSHAKE_FRAME);
      }
      // The node closed it before it sent the last challenge, and long before the handshake
      // timeout.
      connections.getFirst().socket.setSoTimeout(2_000);
      assertThat(connections.getFirst().input.read()).isEqualTo(-1);
    } finally {
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void survivesRandomlyCorruptedStreams() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    int trialCount = 1_000;
    for (int trial = 0; trial < trialCount; trial++) {
      try (RawConnection connection = new RawConnection(Role.CLIENT)) {
        ByteWriter stream = new ByteWriter();
        if (random.nextBoolean()) {
          connection.completeHandshake();
        } else {
          stream.writeRaw(connection.createHelloFrame());
        }
        byte[] message = createMessageFrame(Channel.CLIENT);
        byte[] bytes = stream.writeRaw(message).writeRaw(message).toByteArray();
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
          bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        }
        connection.writeBytes(
            random.nextBoolean() ? bytes : Arrays.copyOf(bytes, random.nextInt(bytes.length)));
        connection.finishStream();
      }
    }
    assertThat(node.getCount("connection_errors")).isBetween(trialCount / 2L, (long) trialCount);
    node.deliveries.clear();
  }

  private static byte[] createMessageFrame(Channel channel) {
    return createFrame(channel.ordinal(), new ByteWriter().writeString("message").toByteArray());
  }

  private static byte[] createFrame(int type, byte[] payload) {
    return new ByteWriter()
        .writeInt(payload.length)
        .writeByte(type)
        .writeRaw(payload)
        .toByteArray();
  }
}
