package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.Outcome;
import dev.tenure.core.environment.Channel;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A sender of follow-ups whose targets are on about 400 silent shards. */
class ManySilentShardsTest {
  @Context
  public static class Item {
    @Id final String id;

    public Item(String id) {
      this.id = id;
    }

    public void notifyItems(int itemCount) {
      for (int index = 0; index < itemCount; index++) {
        Tenure.sendEvent(Ref.of(Item.class, "item" + index), Item::notifyItems, 0);
      }
    }
  }

  @Test
  void senderIsRefusedWithinItsDeadlineAndCommitsOnceTheShardsAnswer() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Item.class))
            .configureNodes(config -> config.setShardCount(600))
            .start();
    Ref<Item> root = cluster.getClient().create(Item::new, "root");
    PacketFilter filter =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.channel() == Channel.COMMIT
                    && !packet.sender().equals(packet.destination()));

    var sending = cluster.getClient().submit(root, Item::notifyItems, 2_000);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(sending).isDone();
    assertThat(sending.join()).isInstanceOf(Outcome.Refused.class).asString().contains("is silent");

    filter.stopCapture();
    assertThat(cluster.await(cluster.getClient().submit(root, Item::notifyItems, 2_000)))
        .isInstanceOf(Outcome.Committed.class);
  }
}
