package dev.tenure.testkit.execution;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.ContextNotFoundException;
import dev.tenure.DuplicateContextException;
import dev.tenure.OwnershipException;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes a small graph at random from stale caches, while dominator refreshes are under way. */
class RandomGraphTest {
  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Node.class);
  private static final int NODE_COUNT = 10;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void edgesLevelsAndDominatorsEqualBruteForce(boolean isPlacedByOwnership) {
    int refusedCycleCount = 0;
    for (int seed = 0; seed < 20; seed++) {
      SerialCluster cluster = new SerialCluster(CODE, isPlacedByOwnership);
      SplittableRandom random = new SplittableRandom(seed);
      for (int step = 1; step <= 400; step++) {
        try {
          changeGraph(cluster, random);
        } catch (OwnershipException | ContextNotFoundException | DuplicateContextException e) {
          refusedCycleCount += e.toString().contains("cycle") ? 1 : 0;
        }
        if (step % 20 == 0) {
          cluster.checkOwnershipGraph();
        }
      }
      assertThat(cluster.getSystemUnits(SystemContexts.DEAD_LETTERS)).isEmpty();
    }
    assertThat(refusedCycleCount).isGreaterThan(100);
  }

  private static void changeGraph(SerialCluster cluster, SplittableRandom random) {
    TenureClient client = cluster.client;
    Ref<Node> target = Ref.of(Node.class, "n" + random.nextInt(NODE_COUNT));
    String otherId = "n" + random.nextInt(NODE_COUNT);
    Node other = asContext(Ref.of(Node.class, otherId));
    int shard = random.nextInt(SerialCluster.SHARD_COUNT);
    switch (random.nextInt(15)) {
      case 0 -> client.create(Node::new, otherId, "");
      case 1 -> client.create(Node.Leaf::new, otherId);
      case 2, 3 -> client.call(target, Node::addChild, other);
      case 4 -> client.call(target, Node::removeChild, other);
      case 5 -> client.call(target, Node::setNext, other);
      case 6 -> client.call(target, Node::toggleListMember, other);
      case 7 ->
          client.call(
              target, Node::toggleLeaf, asContext(Ref.<Node.Leaf>of(Node.Leaf.class, otherId)));
      case 8 -> client.call(target, Node::clearMembers);
      case 9 -> client.call(target, Node::insertNext, otherId);
      case 10 -> client.call(target, Node::deleteNode, other);
      case 11 -> client.call(target, Node::deleteNode, asContext(target));
      case 12 ->
          cluster.runEvent(
              EventInput.Origin.SYSTEM,
              SystemEvents.encodeMove(List.of(StoredNames.getContextKey(target)), shard, 3));
      default -> cluster.runNextFollowUp(shard);
    }
  }
}
