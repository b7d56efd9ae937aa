package dev.tenure.transport;

import static dev.tenure.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client reaches a node through a proxy, which can stop forwarding and keep its sockets open. */
@Timeout(120)
class SilentConnectionTest {
  @TempDir Path tokens;
  @AutoClose ServerSocket proxy;
  @AutoClose TestEndpoint node;
  @AutoClose TestEndpoint client;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private volatile int stalledConnectionCount;
  private volatile int forwardingPauseMs;

  @BeforeEach
  void connectThroughProxy() throws IOException, InterruptedException {
    TestEndpoint.createTokens(tokens);
    proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    Address listenAddress;
    // Any outgoing connection could take an ephemeral port before the node binds it.
    try (TestEndpoint reservation = TestEndpoint.startNode(tokens)) {
      listenAddress = reservation.getAddress();
    }
    node =
        TestEndpoint.startNode(
            tokens, new Address("127.0.0.1", proxy.getLocalPort()), listenAddress);
    client = TestEndpoint.startClient(tokens, Role.CLIENT);
    Thread.startVirtualThread(() -> acceptConnections(listenAddress.port()));
    sendText("first");
    takeNext(node.deliveries);
  }

  @Test
  void replacesAConnectionThatIsNotForwarded() throws InterruptedException {
    stalledConnectionCount = connectionCount.get();
    do {
      sendText("again");
    } while (node.deliveries.poll(200, TimeUnit.MILLISECONDS) == null);
    assertThat(connectionCount).hasValue(2);
  }

  @Test
  void keepsAConnectionOnWhichALargeMessageArrivesSlowly() throws InterruptedException {
    forwardingPauseMs = 25;
    String text = "x".repeat(1 << 20);
    sendText(text);
    assertThat(takeNext(node.deliveries).text()).isEqualTo(text);
    assertThat(connectionCount).hasValue(1);
  }

  private void sendText(String text) {
    client.sendText(node.getAddress(), Channel.CLIENT, text);
  }

  private void acceptConnections(int nodePort) {
    try {
      while (true) {
        Socket caller = proxy.accept();
        Socket callee = new Socket(InetAddress.getLoopbackAddress(), nodePort);
        int index = connectionCount.getAndIncrement();
        Thread.startVirtualThread(() -> forwardBytes(caller, callee, index));
        Thread.startVirtualThread(() -> forwardBytes(callee, caller, index));
      }
    } catch (IOException _) {
      // The test has closed the proxy.
    }
  }

  private void forwardBytes(Socket source, Socket target, int connectionIndex) {
    try (source;
        target) {
      byte[] buffer = new byte[5_000];
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        if (connectionIndex >= stalledConnectionCount) {
          target.getOutputStream().write(buffer, 0, length);
          Thread.sleep(forwardingPauseMs);
        }
      }
    } catch (IOException | InterruptedException _) {
      // The other direction has closed both sockets.
    }
  }
}
