package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work that occupies an event loop for longer than the protocol's timeouts. */
@TenureTest(
    value = SaturationIssueTest.Table.class,
    nodeCount = 5,
    placement = PlacementPolicy.SCATTER)
class SaturationIssueTest {
  private static final int MEMBER_COUNT = 500;

  /** About the most that the nodes commit per second at 1 ms a message. */
  private static final int CAPACITY = 170;

  @Context
  public static class Table {
    @Id final String id;
    private final Set<Table> members = new HashSet<>();
    private long version;

    public Table(String id, int memberCount) {
      this.id = id;
      IntStream.range(0, memberCount).forEach(index -> members.add(new Table("member" + index, 0)));
    }

    public long advanceVersions(List<Table> tables) {
      long sum = 0;
      for (Table table : tables) {
        sum += ++table.version;
      }
      return sum;
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Ref<Table> root;
  private final AtomicInteger commitCount = new AtomicInteger();

  SaturationIssueTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
    this.root = client.create(Table::new, "root", MEMBER_COUNT);
  }

  @Test
  void sixfoldLoadOnSlowNodesKeepsGoodput(Random random) {
    runLoad(CAPACITY / 4, 3, random);
    cluster.getNodes().forEach(node -> node.setMessageCost(Duration.ofMillis(1)));
    runLoad(6 * CAPACITY, 3, random);
    commitCount.set(0);
    runLoad(6 * CAPACITY, 2, random);

    assertThat(commitCount.get() / 2).as("goodput after 3 s").isGreaterThan(CAPACITY * 8 / 10);
    assertThat(cluster.getCounters()).doesNotContainKey("replication.leader_timeouts");
  }

  private void runLoad(int rate, int seconds, Random random) {
    for (int count = 0; count < rate * seconds; count++) {
      List<Table> tables =
          random
              .ints(3, 0, MEMBER_COUNT)
              .mapToObj(index -> TenureClient.asContext(Ref.of(Table.class, "member" + index)))
              .toList();
      var _ =
          client
              .submit(root, Table::advanceVersions, tables)
              .thenAccept(
                  outcome -> commitCount.addAndGet(outcome instanceof Outcome.Committed ? 1 : 0));
      cluster.runFor(Duration.ofSeconds(1).dividedBy(rate));
    }
  }
}
