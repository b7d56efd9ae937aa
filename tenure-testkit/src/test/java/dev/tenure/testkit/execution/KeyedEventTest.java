package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An idempotency key selects the shard of a request's outcome, and not where its event runs. */
@TenureTest(KeyedEventTest.PriceList.class)
class KeyedEventTest {
  private static final int ENTRY_COUNT = 20_000;
  private static final int READ_COUNT = 3_000;
  private static final int KEY_COUNT = 8;

  @Context
  public static class PriceList {
    @Id final String id;
    final Map<Integer, Integer> prices = new HashMap<>();
    final Set<Integer> pendingItems = new HashSet<>();
    long orderCount;

    public PriceList(String id) {
      this.id = id;
      for (int item = 0; item < ENTRY_COUNT; item++) {
        prices.put(item, 2);
      }
    }

    public long sumPrices(int firstItem) {
      long sum = 0;
      for (int index = 0; index < READ_COUNT; index++) {
        sum += prices.get((firstItem + index * 7_919) % ENTRY_COUNT);
      }
      return sum;
    }

    public int addFirstFreeItem() {
      int item = 0;
      while (prices.putIfAbsent(item, 2) != null) {
        item++;
      }
      return item;
    }

    public int removeConsecutiveItems() {
      int item = 0;
      while (pendingItems.remove(item)) {
        item++;
      }
      return item;
    }

    public long placeOrder(int firstItem) {
      return sumPrices(firstItem) + ++orderCount;
    }
  }

  @Test
  void eventWithManyReadsRunsAtItsContext(SimulatedCluster cluster, TenureClient client) {
    Ref<PriceList> prices = client.create(PriceList::new, "prices");
    long initialRunCount = countWorkerRuns(cluster);
    for (int index = 0; index < KEY_COUNT; index++) {
      TenureClient reader = client.withIdempotencyKey("read-" + index);
      assertThat(reader.call(prices, PriceList::sumPrices, index)).isEqualTo(2L * READ_COUNT);
      TenureClient writer = client.withIdempotencyKey("order-" + index);
      for (int copy = 0; copy < 2; copy++) {
        assertThat(writer.call(prices, PriceList::placeOrder, KEY_COUNT + index))
            .isEqualTo(2L * READ_COUNT + index + 1);
      }
    }
    assertThat(cluster.getCounters().get("admission.hand_downs")).isPositive();
    assertThat(countWorkerRuns(cluster) - initialRunCount).isLessThan(2L * KEY_COUNT * 20);
  }

  @Test
  void eventThatProbesByAddingRunsAtItsContext(SimulatedCluster cluster, TenureClient client) {
    Ref<PriceList> prices = client.create(PriceList::new, "prices");
    long initialRunCount = cluster.getCounters().get("event.runs");
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(
              client.withIdempotencyKey("add-" + index).call(prices, PriceList::addFirstFreeItem))
          .isEqualTo(ENTRY_COUNT + index);
    }
    assertThat(cluster.getCounters().get("event.runs") - initialRunCount)
        .isLessThan(KEY_COUNT * 20L);
  }

  @Test
  void loopThatRemovesFromAnEmptySetEndsAtOnce(SimulatedCluster cluster, TenureClient client) {
    Ref<PriceList> prices = client.create(PriceList::new, "prices");
    long initialRunCount = countWorkerRuns(cluster);
    for (int index = 0; index < KEY_COUNT; index++) {
      TenureClient keyed = client.withIdempotencyKey("remove-" + index);
      assertThat(keyed.call(prices, PriceList::removeConsecutiveItems)).isZero();
    }
    assertThat(countWorkerRuns(cluster)).isEqualTo(initialRunCount);
  }

  private static long countWorkerRuns(SimulatedCluster cluster) {
    return cluster.getCounters().getOrDefault("event.worker_runs", 0L);
  }
}
