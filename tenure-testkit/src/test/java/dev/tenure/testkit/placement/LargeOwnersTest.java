package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Many contexts with a large field share one member, whose dominator refresh visits them all. */
class LargeOwnersTest {
  private static final int OWNER_COUNT = 100;

  @Context
  public static class Item {
    @Id final String id;
    final List<Item> members = new ArrayList<>();
    final List<Leaf> leaves = new ArrayList<>();
    final byte[] attachment;

    public Item(String id, List<Item> members, int byteCount) {
      this.id = id;
      this.members.addAll(members);
      this.attachment = new byte[byteCount];
    }

    public void addLeaves(List<Leaf> addedLeaves) {
      leaves.addAll(addedLeaves);
    }
  }

  @Context
  public static class Leaf {
    @Id final String id;

    public Leaf(String id) {
      this.id = id;
    }
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Item.class))
          .setNodeCount(9)
          .configureNodes(
              config -> config.setProtocolOptions(ProtocolOptions.DEFAULT.withHeapBytes(16 << 20)))
          .start();
  private final TenureClient client = cluster.getClient();

  @Test
  void eventRefreshesMembersWhoseOwnersExceedTheCache() {
    List<Leaf> leaves = new ArrayList<>();
    for (int index = 0; index < OWNER_COUNT; index++) {
      if (index % 10 == 0) {
        leaves.add(asContext(client.create(Leaf::new, "leaf" + index)));
      }
      Ref<Item> owner = client.create(Item::new, "owner" + index, List.<Item>of(), 64_000);
      client.call(owner, Item::addLeaves, List.of(leaves.getLast()));
    }

    client.call(client.create(Item::new, "last", List.<Item>of(), 0), Item::addLeaves, leaves);

    cluster.checkInvariants();
  }

  @Test
  void refreshFinishesAlthoughTheOwnersExceedTheCache() {
    Ref<Item> member = client.create(Item::new, "member", List.<Item>of(), 0);
    for (int index = 0; index < OWNER_COUNT; index++) {
      client.create(Item::new, "owner" + index, List.of(asContext(member)), 64_000);
    }

    cluster.checkInvariants();
  }
}
