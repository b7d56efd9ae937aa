package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An operator's moves of large contexts, whose runs take time on a worker. */
@TenureTest(
    value = {BusyContextMoveTest.Table.class, BusyContextMoveTest.Item.class},
    isBalancerEnabled = false)
class BusyContextMoveTest {
  @Context
  public static class Table {
    @Id final String id;
    private final Map<Integer, Integer> rows = new HashMap<>();

    public Table(String id) {
      this.id = id;
      for (int key = 0; key < 20_000; key++) {
        rows.put(key, 0);
      }
    }

    public void setRow(int key, int value) {
      rows.put(key, value);
    }
  }

  @Context
  public static class Item {
    @Id final String id;
    private final List<Item> members = new ArrayList<>();

    public Item(String id) {
      this.id = id;
    }

    public void createMembers(int memberCount) {
      for (int index = 0; index < memberCount; index++) {
        members.add(new Item(id + index));
      }
    }
  }

  @Test
  void membersOfAMovedContextAreFetchedTogether(SimulatedCluster cluster, TenureClient client) {
    Ref<Item> root = client.create(Item::new, "root");
    int destination = findRemoteShard(cluster, root);
    // Cache warming would fetch the members ahead of the move.
    var _ =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.FetchedPage);
    client.call(root, Item::createMembers, 1_000);
    cluster.awaitLeader(destination).setWorkerDuration(Duration.ofMillis(50));

    AdminResult result =
        Clusters.runOnLeader(
            cluster,
            destination,
            ContextMoveRequest.COMMAND,
            new ContextMoveRequest(StoredNames.getContextKey(root), destination, 1_000));

    assertThat(result.isSuccess()).as(result.getText()).isTrue();
  }

  @Test
  void largeContextMovesWhileItIsWritten(SimulatedCluster cluster, TenureClient client) {
    Ref<Table> table = client.create(Table::new, "table");
    int destination = findRemoteShard(cluster, table);
    cluster.awaitLeader(destination).setWorkerDuration(Duration.ofMillis(500));
    CompletableFuture<AdminResult> move = new CompletableFuture<>();
    List<CompletableFuture<Outcome<Void>>> writes = new ArrayList<>();

    cluster
        .getClients()
        .getFirst()
        .sendAdminCommand(
            destination,
            ContextMoveRequest.COMMAND,
            new ContextMoveRequest(StoredNames.getContextKey(table), destination, 0),
            move::complete);
    for (int index = 1; index <= 500; index++) {
      writes.add(client.submit(table, Table::setRow, index * 7_919 % 20_000, index));
      cluster.runFor(Duration.ofMillis(20));
    }

    AdminResult result = cluster.await(move);
    assertThat(result.isSuccess()).as(result.getText()).isTrue();
    assertThat(cluster.findHomeShard(table)).isEqualTo(destination);
    assertThat(writes).map(cluster::await).allMatch(Outcome.Committed.class::isInstance);
  }

  private static int findRemoteShard(SimulatedCluster cluster, Ref<?> context) {
    return IntStream.range(0, cluster.getShardCount())
        .filter(shard -> !cluster.awaitLeader(shard).equals(cluster.awaitLeader(context)))
        .findFirst()
        .orElseThrow();
  }
}
