package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.core.access.AccessTable;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * On a real node, a task that processes every context of a large plan can outlast the election
 * timeout. Simulated tasks take no time, so this test counts the contexts of one such pass.
 */
@TenureTest(LargeCreationTest.Item.class)
class LargeCreationTest {
  private static final int MEMBER_COUNT = 50_000;

  @Context
  public static class Item {
    @Id final String id;
    private final List<Item> members = new ArrayList<>();

    public Item(String id) {
      this.id = id;
    }

    public void createMembers(int memberCount) {
      for (int index = 0; index < memberCount; index++) {
        members.add(new Item("member" + index));
      }
    }
  }

  @Test
  void accessToCreatedContextsIsRequestedInSlices(SimulatedCluster cluster) {
    Ref<Item> root = cluster.getClient().create(Item::new, "root");
    AccessTable accessTable =
        cluster
            .awaitLeader(root)
            .getShardHost()
            .getLeader(cluster.findHomeShard(root))
            .getLeaderTerm()
            .getAccessTable();
    AtomicInteger contextCount = new AtomicInteger();
    accessTable.addObserver(_ -> contextCount.incrementAndGet());
    IntSummaryStatistics countsPerTask = new IntSummaryStatistics();

    Future<?> outcome = cluster.getClient().submit(root, Item::createMembers, MEMBER_COUNT);
    cluster.runUntil(
        () -> {
          countsPerTask.accept(contextCount.getAndSet(0));
          return outcome.isDone();
        },
        "the creation has an outcome");

    assertThat(outcome.resultNow()).isInstanceOf(Outcome.Committed.class);
    assertThat(countsPerTask.getSum()).isGreaterThanOrEqualTo(MEMBER_COUNT);
    assertThat(countsPerTask.getMax())
        .as("contexts for which one task requests access")
        .isLessThan(MEMBER_COUNT / 4);
  }
}
