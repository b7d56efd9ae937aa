package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TombstoneSizeTest {
  private static final int ITEM_COUNT = 6_000;

  @Context
  public static class Item {
    @Id final String id;
    private Item member;

    public Item(String id) {
      this.id = id;
    }

    public void createItems(int startIndex, int endIndex) {
      for (int index = startIndex; index < endIndex; index++) {
        var _ = new Item(formatId(index));
      }
    }

    public void deleteItems(int itemCount) {
      for (int index = 0; index < itemCount; index++) {
        member = Tenure.findContext(Item.class, formatId(index)).orElseThrow();
        Tenure.deleteContext(member);
      }
      member = null;
    }

    public void replaceMember(int index) {
      if (member != null) {
        Tenure.deleteContext(member);
      }
      member = new Item(formatId(index));
    }

    private static String formatId(int index) {
      return index + "€".repeat(1_000);
    }
  }

  @Test
  void tombstonesDoNotFillTheStorage() {
    long heapBytes = 16 << 20;
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Item.class))
            .configureNodes(config ->
                config.setProtocolOptions(ProtocolOptions.DEFAULT.withHeapBytes(heapBytes)))
            .start();
    TenureClient client = cluster.getClient();
    Ref<Item> root = client.create(Item::new, "root");
    for (int index = 0; index < 2_000; index++) {
      client.call(root, Item::replaceMember, index);
    }
    cluster.runFor(Duration.ofMinutes(1));

    Map<String, Long> gauges = cluster.getNodes().getFirst().getCounters().readGauges();
    assertThat(gauges.get("store.used_bytes")).isLessThan(gauges.get("store.limit_bytes") / 2);
  }

  @Test
  void deletionWhoseTombstonesWouldExceedALogEntryIsRefused() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Item.class))
            .configureNodes(config -> config.setShardCount(1))
            .start();
    TenureClient client = cluster.getClient();
    Ref<Item> root = client.create(Item::new, "root");
    for (int index = 0; index < ITEM_COUNT; index += 500) {
      client.call(root, Item::createItems, index, index + 500);
    }

    assertThat(cluster.await(client.submit(root, Item::deleteItems, ITEM_COUNT)))
        .isInstanceOf(Outcome.Refused.class)
        .asString()
        .contains("on one shard");
    client.call(root, Item::deleteItems, ITEM_COUNT / 3);
  }
}
