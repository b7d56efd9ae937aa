package dev.tenure.transport;

import static dev.tenure.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client polls the failure detector for the loops of a node that sends it no message. */
@Timeout(60)
class KeepaliveTest {
  @TempDir Path tokens;
  @AutoClose TestEndpoint client;
  private List<TestEndpoint> loops = List.of();
  private final Semaphore blockade = new Semaphore(0);

  @BeforeEach
  void startClient() throws IOException {
    client = TestEndpoint.startClient(TestEndpoint.createTokens(tokens), Role.CLIENT);
  }

  @AfterEach
  void closeNode() {
    blockade.release();
    loops.forEach(TestEndpoint::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void hearsFromAnIdleLoop(int loopCount) throws InterruptedException {
    Address node = startNode(loopCount).getAddress();
    awaitKeepalives(client, node);
    assertThat(client.getCount("received_messages")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void hearsFromALoopWhoseInputDoesNotEnd(int loopCount) throws InterruptedException {
    TestEndpoint node = startNode(loopCount);
    AtomicBoolean isSlow = new AtomicBoolean(true);
    node.loop.execute(() -> {
      for (int count = 0; count < 20_000; count++) {
        node.loop.executeAsInput(
            () -> LockSupport.parkNanos(isSlow.get() ? TimeUnit.MILLISECONDS.toNanos(10) : 0));
      }
    });
    awaitKeepalives(client, node.getAddress());
    isSlow.set(false);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void suspectsAStuckLoopUntilItContinues(int loopCount) throws InterruptedException {
    TestEndpoint node = startNode(loopCount);
    node.loop.execute(blockade::acquireUninterruptibly);
    awaitLastingSilence(client, node.getAddress());
    blockade.release();
    awaitKeepalives(client, node.getAddress());
  }

  @Test
  void aStuckLoopIsSilentForItsSiblingAndDoesNotSilenceIt() throws InterruptedException {
    TestEndpoint stuck = startNode(2);
    stuck.loop.execute(blockade::acquireUninterruptibly);
    awaitLastingSilence(loops.getFirst(), stuck.getAddress());
    awaitKeepalives(client, loops.getFirst().getAddress());
  }

  @Test
  void suspectsANodeThatHasStopped() throws InterruptedException {
    TestEndpoint node = startNode(1);
    node.close();
    awaitLastingSilence(client, node.getAddress());
  }

  @Test
  void suspectsANodeThatDropsKeepalives() throws InterruptedException {
    TestEndpoint node = startNode(1);
    node.network.dropKeepalives(peer -> peer.port() == 0);
    awaitLastingSilence(client, node.getAddress());
  }

  /** Returns the node's last loop, to which the client has connected. */
  private TestEndpoint startNode(int loopCount) throws InterruptedException {
    loops = TestEndpoint.startLoops(tokens, loopCount);
    client.sendText(loops.getLast().getAddress(), Channel.CLIENT, "first");
    takeNext(loops.getLast().deliveries);
    return loops.getLast();
  }

  /** Waits for so many signs of life that they outlast the timeout of a stuck loop. */
  private static void awaitKeepalives(TestEndpoint observer, Address node)
      throws InterruptedException {
    long previousNs = 0;
    for (int count = 0; count < 20; ) {
      long silenceNs = pollSilenceNs(observer, node);
      count += silenceNs < previousNs ? 1 : 0;
      previousNs = silenceNs;
    }
  }

  private static void awaitLastingSilence(TestEndpoint observer, Address node)
      throws InterruptedException {
    long silenceNs;
    do {
      silenceNs = pollSilenceNs(observer, node);
    } while (silenceNs < 4 * Network.SUSPICION_TIMEOUT_NS);
    assertThat(observer.loop.callAndWait(() -> observer.network.isSuspected(node))).isTrue();
  }

  private static long pollSilenceNs(TestEndpoint observer, Address node)
      throws InterruptedException {
    Thread.sleep(10);
    return observer.loop.callAndWait(() -> observer.network.getSilenceNs(node));
  }
}
