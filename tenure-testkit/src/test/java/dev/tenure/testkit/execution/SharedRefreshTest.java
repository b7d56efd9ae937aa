package dev.tenure.testkit.execution;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The refresh of the dominators above a member with many owners. */
class SharedRefreshTest {
  @Context
  public static class Product {
    @Id final String id;

    public Product(String id) {
      this.id = id;
    }
  }

  @Context
  public static class Order {
    @Id final String id;
    final Product product;

    public Order(String id, Product product) {
      this.id = id;
      this.product = product;
    }
  }

  @Context
  public static class Customer {
    @Id final String id;
    final Order order;

    public Customer(String id, Order order) {
      this.id = id;
      this.order = order;
    }
  }

  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Customer.class);
  private static final int ORDER_COUNT = 100;

  private final SerialCluster cluster = new SerialCluster(CODE, /* isPlacedByOwnership= */ false);
  private final TenureClient client = cluster.client;
  private final Ref<Product> product = client.create(Product::new, "product");
  private final int productShard = cluster.getHomeShard(product);

  SharedRefreshTest() {
    for (int index = 0; index < ORDER_COUNT; index++) {
      client.create(Order::new, "order" + index, asContext(product));
    }
  }

  @Test
  void ownersOfALeafShareARefresh() {
    assertThat(listFollowUps()).hasSize(1);
    cluster.checkOwnershipGraph();
  }

  @Test
  void refreshFetchesForAllOwnersTogether() {
    for (int index = 0; index < ORDER_COUNT; index++) {
      cluster.cacheOnlyHeader(productShard, Ref.of(Order.class, "order" + index));
    }

    assertThat(cluster.runNextFollowUp(productShard)).isTrue();

    assertThat(cluster.getLastRunCount()).isLessThan(10);
  }

  @Test
  void walksFromDifferentOwnersShareARefresh() {
    cluster.checkOwnershipGraph();
    for (int index = 0; index < ORDER_COUNT; index++) {
      Ref<Order> order = Ref.of(Order.class, "order" + index);
      client.create(Customer::new, "customer" + index, asContext(order));
    }
    List<Unit> walks = listFollowUps();

    for (int shard = 0; shard < SerialCluster.SHARD_COUNT; shard++) {
      for (Unit walk : walks) {
        cluster.runEvent(shard, EventInput.Origin.FOLLOW_UP, walk.key());
      }
    }

    assertThat(listFollowUps()).hasSize(1);
    cluster.checkOwnershipGraph();
  }

  @Test
  void nextOwnerReplacesALostRefresh() {
    cluster
        .getStore(productShard)
        .putValue(SystemContexts.OUTBOX, listFollowUps().getFirst().key(), null);
    assertThat(listFollowUps()).isEmpty();

    addOwnerAndCheckGraph();
  }

  @Test
  void nextOwnerReplacesARefreshThatIsADeadLetter() {
    byte[] payload = SystemEvents.encodeStoreDeadLetter(listFollowUps().getFirst().key(), "test");
    cluster.runEvent(productShard, EventInput.Origin.SYSTEM, payload);
    assertThat(listFollowUps()).isEmpty();

    addOwnerAndCheckGraph();
  }

  @Test
  void memberMovesWhileItsRefreshIsPending() {
    int destination = (productShard + 1) % SerialCluster.SHARD_COUNT;
    cluster.runEvent(
        EventInput.Origin.SYSTEM,
        SystemEvents.encodeMove(List.of(StoredNames.getContextKey(product)), destination, 0));
    assertThat(cluster.getHomeShard(product)).isEqualTo(destination);

    addOwnerAndCheckGraph();
  }

  private void addOwnerAndCheckGraph() {
    client.create(Order::new, "lastOrder", asContext(product));
    cluster.checkOwnershipGraph();
  }

  private List<Unit> listFollowUps() {
    return cluster.getSystemUnits(SystemContexts.OUTBOX);
  }
}
