package dev.tenure.testkit.execution;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Channel;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A final field has no guard of its own, so its cached copy must match the cached header. */
@TenureTest(value = CachedConstantTest.Item.class, nodeCount = 6)
class CachedConstantTest {
  private static final Duration DELIVERY_DELAY = Duration.ofMillis(20);

  /** Each {@code routingContext} parameter only selects the event's coordinator. */
  @Context
  public static class Item {
    @Id private final String id;
    private final String label;

    /** Its entries are not cached with the header, so planning a deletion has to fetch. */
    final Set<String> tags = new HashSet<>();

    public Item(String id, String label) {
      this.id = id;
      this.label = label;
    }

    public String describeItem(Item routingContext) {
      return id + ": " + label;
    }

    public void deleteItem(Item routingContext) {
      Tenure.deleteContext(this);
    }
  }

  @Test
  void finalFieldOfARolledBackIncarnationIsNeverRead(
      TenureClient client, SimulatedCluster cluster) {
    Ref<Item> item = client.create(Item::new, "item", "committed");
    SimulatedNode leader = cluster.awaitLeader(item);
    Item remote =
        asContext(
            IntStream.range(0, 100)
                .mapToObj(index -> client.create(Item::new, "remote" + index, ""))
                .filter(ref ->
                    cluster.awaitLeader(ref).getReplicaStatus(cluster.findHomeShard(item)) == null)
                .findFirst()
                .orElseThrow());
    assertThat(client.call(item, Item::describeItem, remote)).isEqualTo("item: committed");

    PacketFilter lostPackets =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.findShardMessage() instanceof ShardMessage.Prepare
                    || (packet.channel() == Channel.REPLICATION
                        && packet.sender().equals(leader.getAddress())));
    try (TenureClient writer = new TenureClient(cluster.addClient())) {
      var _ = writer.submit(item, Item::deleteItem, asContext(item));
      cluster.runFor(DELIVERY_DELAY);
      var _ = writer.submitCreate(Item::new, "item", "uncommitted");
      cluster.runFor(DELIVERY_DELAY);
      // Planning a deletion fetches the range of all units after the header.
      var _ = writer.submit(item, Item::deleteItem, remote);
      cluster.runFor(DELIVERY_DELAY);
    }
    leader.crash();
    cluster.runFor(Duration.ofSeconds(10));
    lostPackets.stopCapture();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(client.call(item, Item::describeItem, remote)).isEqualTo("item: committed");
  }
}
