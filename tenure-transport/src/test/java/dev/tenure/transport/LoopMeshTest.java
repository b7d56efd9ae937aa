package dev.tenure.transport;

import static dev.tenure.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Urgency;
import dev.tenure.transport.TestEndpoint.Delivery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoopMeshTest {
  @TempDir Path tokens;
  private List<TestEndpoint> loops;

  @BeforeEach
  void startLoops() throws IOException {
    loops = TestEndpoint.startLoops(TestEndpoint.createTokens(tokens), 3);
  }

  @AfterEach
  void closeLoops() {
    loops.forEach(TestEndpoint::close);
  }

  @Test
  void loopsOfOneProcessExchangeMessagesInOrderWithoutSockets() throws InterruptedException {
    TestEndpoint sender = loops.get(2);
    List<String> texts = IntStream.range(0, 50_000).mapToObj(Integer::toString).toList();
    sender.sendTexts(loops.get(1).getAddress(), Channel.COMMIT, Urgency.IMMEDIATE, texts);

    for (String text : texts) {
      assertThat(takeNext(loops.get(1).deliveries))
          .isEqualTo(new Delivery(sender.getAddress(), Channel.COMMIT, text));
    }
    assertThat(loops.getFirst().getCount("writes")).isZero();
  }

  @Test
  void eachLoopServesItsOwnSessions() throws InterruptedException {
    try (TestEndpoint client = TestEndpoint.startClient(tokens, Role.CLIENT)) {
      for (TestEndpoint loop : loops) {
        BlockingQueue<Boolean> threadChecks = new LinkedBlockingQueue<>();
        loop.loop.callAndWait(() -> {
          loop.network.registerHandler(
              Channel.CLIENT,
              (sender, _) -> {
                threadChecks.add(loop.loop.isCurrentThread());
                loop.network.send(sender, Channel.CLIENT, writer -> writer.writeString("reply"));
              });
          return true;
        });
        client.sendText(loop.getAddress(), Channel.CLIENT, "request");

        assertThat(takeNext(threadChecks)).isTrue();
        assertThat(takeNext(client.deliveries))
            .isEqualTo(new Delivery(loop.getAddress(), Channel.CLIENT, "reply"));
      }
    }
  }

  @Test
  void loopOfAnotherProcessIsIdentifiedByItsIndex() throws InterruptedException {
    try (TestEndpoint other = TestEndpoint.startNode(tokens)) {
      loops.get(2).sendText(other.getAddress(), Channel.COMMIT, "prepare");

      assertThat(takeNext(other.deliveries).sender()).isEqualTo(loops.get(2).getAddress());
    }
  }

  @Test
  void connectionToMissingLoopIsRejected() throws InterruptedException {
    try (TestEndpoint client = TestEndpoint.startClient(tokens, Role.CLIENT)) {
      client.sendText(loops.getFirst().getAddress().withLoop(3), Channel.CLIENT, "request");

      assertThat(takeNext(client.rejections)).contains("does not run loop 3");
      assertThat(loops.getFirst().deliveries).isEmpty();
    }
  }
}
