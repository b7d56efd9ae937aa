package dev.tenure.testkit.execution;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.instrument.ApplicationLoader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A bulk event is linear only if the number of its runs does not grow with its size. */
class BulkEventTest {
  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Node.class);
  private static final int MAX_RUN_COUNT = 60;

  private final SerialCluster cluster = new SerialCluster(CODE, false);
  private final TenureClient client = cluster.client;
  private final Ref<Node> root = client.create(Node::new, "root", "");

  @Test
  void createsAndWritesTenThousandScatteredContexts() {
    client.call(root, Node::createChildren, "c", 10_000);
    assertThat(cluster.getLastRunCount()).isLessThan(5);
    assertThat(client.call(root, Node::visitChildren)).isEqualTo(10_000);
    assertThat(cluster.getLastRunCount()).isLessThan(MAX_RUN_COUNT);
  }

  @Test
  void fetchesTheOwnersOfManyArgumentsTogether() {
    int childCount = 300;
    client.call(root, Node::createChildren, "c", childCount);
    List<Node> grandchildren = new ArrayList<>();
    for (int index = 0; index < childCount; index++) {
      client.call(Ref.of(Node.class, "c" + index), Node::insertNext, "g" + index);
      grandchildren.add(asContext(Ref.of(Node.class, "g" + index)));
    }

    client.call(root, Node::incrementCounts, grandchildren);

    assertThat(cluster.getLastRunCount()).isLessThan(10);
  }

  @Test
  void adoptsThousandsOfContextsAndRefreshesTheirDominators() {
    client.call(root, Node::createChildren, "c", 2_000);
    Ref<Node> adopter = client.create(Node::new, "adopter", "");
    client.call(
        adopter,
        Node::adoptChildren,
        IntStream.range(0, 2_000)
            .mapToObj(index -> Ref.<Node>of(Node.class, "c" + index))
            .toList());
    assertThat(cluster.getLastRunCount()).isLessThan(10);
    cluster.checkOwnershipGraph();
    client.call(adopter, Node::addChild, asContext(root));
    cluster.checkOwnershipGraph();
  }
}
