package dev.tenure.system.issues;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Each refresh of a member's dominators reads all its owners. With tens of thousands of those, the
 * concurrent refreshes starve real nodes. Simulated runs take no time, so this test counts them.
 */
@TenureTest(RedundantRefreshTest.Item.class)
class RedundantRefreshTest {
  @Context
  public static class Item {
    @Id final String id;
    final Item member;

    public Item(String id, Item member) {
      this.id = id;
      this.member = member;
    }
  }

  @Test
  void newOwnersShareARefresh(SimulatedCluster cluster) {
    TenureClient client = cluster.getClient();
    Ref<Item> member = client.create(Item::new, "member", (Item) null);
    List<? extends Future<?>> creations =
        IntStream.range(0, 100)
            .mapToObj(index -> client.submitCreate(Item::new, "owner" + index, asContext(member)))
            .toList();
    IntSummaryStatistics pendingCounts = new IntSummaryStatistics();

    cluster.runUntil(
        () -> {
          pendingCounts.accept(countFollowUps(cluster));
          return creations.stream().allMatch(Future::isDone);
        },
        "every creation has an outcome");

    assertThat(pendingCounts.getMax()).as("pending refreshes of one member").isLessThanOrEqualTo(2);
  }

  private static int countFollowUps(SimulatedCluster cluster) {
    return IntStream.range(0, cluster.getShardCount())
        .mapToObj(shard -> cluster.getNodes().getFirst().getShardHost().getStore(shard))
        .mapToInt(store -> store.getAllUnits(SystemContexts.OUTBOX).size())
        .sum();
  }
}
