package dev.tenure.testkit.execution;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.request.Reply;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the events that guard whole contexts against a stream of writers, on the real protocol. */
class ConcurrentOwnershipTest {
  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Node.class);

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(CODE).setSeed(1).setNodeCount(5).start();
  private final TenureClient client = cluster.getClient();
  private final Ref<Node> hot = client.create(Node::new, "hot", "");
  private final List<CompletableFuture<Outcome<String>>> writes = new ArrayList<>();

  @Test
  void hotContextMovesWithinASecond() {
    adoptScatteredChildren();
    for (int destination = 0; destination < 4; destination++) {
      int source = cluster.findHomeShard(hot);
      byte[] move =
          SystemEvents.encodeMove(List.of(StoredNames.getContextKey(hot)), destination, 0);
      CompletableFuture<Reply> reply = new CompletableFuture<>();
      SimulatedNode leader = cluster.awaitLeader(source);
      writeFor(50);
      leader.execute(() -> leader.getShardHost().submitSystemEvent(source, move, reply::complete));
      writeUntilDone(reply);
      assertThat(reply.join().status()).isEqualTo(Reply.Status.COMMITTED);
      writeFor(50);
      assertThat(cluster.findHomeShard(hot)).isEqualTo(destination);
    }
    checkWrites();
  }

  @Test
  void levelOfAHotContextIsRaisedWithinASecond() {
    adoptScatteredChildren();
    Ref<Node> owner = client.create(Node::new, "owner", "");
    writeFor(50);
    CompletableFuture<Outcome<Void>> adoption =
        client.submit(owner, Node::addChild, asContext(hot));
    writeUntilDone(adoption);
    assertThat(adoption.join()).isInstanceOf(Outcome.Committed.class);
    checkWrites();
  }

  @Test
  void eventCreatesAndWritesTenThousandContexts() {
    client.call(hot, Node::createChildren, "c", 10_000);
    assertThat(client.call(hot, Node::visitChildren)).isEqualTo(10_000);
  }

  private void adoptScatteredChildren() {
    client.call(
        hot,
        Node::adoptChildren,
        IntStream.range(0, 20)
            .mapToObj(index -> client.<Node, String, String>create(Node::new, "c" + index, ""))
            .toList());
  }

  /**
   * Increments the hot context twice per simulated millisecond, from the shards of its children.
   */
  private void writeFor(int durationMs) {
    for (int index = 0; index < 2 * durationMs; index++) {
      Node child = asContext(Ref.of(Node.class, "c" + writes.size() % 20));
      writes.add(client.submit(hot, Node::incrementCounts, List.of(child, asContext(hot))));
      cluster.runFor(Duration.ofNanos(500_000));
    }
  }

  private void writeUntilDone(CompletableFuture<?> event) {
    for (int elapsedMs = 0; elapsedMs < 1_000 && !event.isDone(); elapsedMs++) {
      writeFor(1);
    }
    assertThat(event).isDone();
  }

  private void checkWrites() {
    writes.forEach(write -> assertThat(cluster.await(write)).isInstanceOf(Outcome.Committed.class));
    assertThat(client.call(hot, Node::getCount)).isEqualTo(writes.size());
    cluster.checkInvariants();
  }
}
