package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;
import static dev.tenure.testkit.workload.OrderWorkload.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.workload.orders.Shop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A forced recovery discards a carried grant whose hand-down is still in flight. */
class LostCarriedGrantTest {
  private static final int ANCHOR_SHARD = 0;
  private static final int SENDER_SHARD = 1;
  private static final int BUYER_COUNT = 12;

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Shop.class))
          .setNodeCount(6)
          .configureNodes(config -> config.setShardCount(2).setBalancerEnabled(false))
          .start();

  @Test
  void handDownThatArrivesAfterTheRecoveryCommitsNothing() {
    cluster.getClient().create(Shop::new, SHOP.getId(), 1, BUYER_COUNT);
    moveContext(Ref.of(Shop.Product.class, "product0"), ANCHOR_SHARD);
    for (int index = 0; index < BUYER_COUNT; index++) {
      moveContext(getBuyer(index), SENDER_SHARD);
      cluster.getClient().call(SHOP, Shop::supplyItem, asContext(getBuyer(index)), 0);
    }
    IntStream.range(1, BUYER_COUNT)
        .mapToObj(this::submitOrder)
        .toList()
        .forEach(outcome -> cluster.await(outcome).getOrThrow());
    cluster.runFor(Duration.ofMillis(30));

    List<SimulatedNode> replicas = Clusters.getReplicas(cluster, SENDER_SHARD);
    SimulatedNode leader = cluster.awaitLeader(SENDER_SHARD);
    SimulatedNode survivor = replicas.get(replicas.getLast().equals(leader) ? 0 : 2);
    survivor.crash();
    PacketFilter handDown =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.findShardMessage() instanceof ShardMessage.HandDown message
                    && message.carriedGrant() != null);
    var _ = submitOrder(0);
    cluster.runUntil(handDown::hasPackets, "the grant is sent");
    replicas.forEach(SimulatedNode::crash);
    survivor.restart();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(Clusters.recoverShard(cluster, survivor, SENDER_SHARD).getText()).isEmpty();
    replicas.stream().filter(node -> !node.equals(survivor)).forEach(Clusters::restartEmpty);
    new AdminConnection(cluster).reconcileShards();
    cluster.runFor(Duration.ofSeconds(15));
    Shop.State recoveredState = cluster.getClient().call(SHOP, Shop::readState);
    handDown.releasePackets();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getClient().call(SHOP, Shop::readState)).isEqualTo(recoveredState);
  }

  private CompletableFuture<Outcome<List<Integer>>> submitOrder(int buyerIndex) {
    return cluster
        .getClient()
        .submit(SHOP, Shop::placeOrder, asContext(getBuyer(buyerIndex)), 0, 0);
  }

  private static Ref<Shop.Buyer> getBuyer(int index) {
    return Ref.of(Shop.Buyer.class, "buyer" + index);
  }

  private void moveContext(Ref<?> context, int shard) {
    Clusters.runOnLeader(
        cluster,
        shard,
        ContextMoveRequest.COMMAND,
        new ContextMoveRequest(StoredNames.getContextKey(context), shard, 0));
    cluster.runUntilSettled();
  }
}
