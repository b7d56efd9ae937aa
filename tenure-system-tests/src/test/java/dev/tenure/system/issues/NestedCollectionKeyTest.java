package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.TenureTest;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A keyed call is repeated with a set in place of a list inside an argument. */
@TenureTest(NestedCollectionKeyTest.class)
class NestedCollectionKeyTest {
  public record Order(Collection<String> items) {}

  public record Delivery(List<String> stops, Map<String, Collection<String>> itemsByStop) {}

  @Context
  public static class Shop {
    @Id final String id;
    private int itemCount;

    public Shop(String id) {
      this.id = id;
    }

    public int addOrder(Order order) {
      return itemCount += order.items().size();
    }

    public int addDelivery(Delivery delivery) {
      return itemCount += delivery.stops().size();
    }
  }

  @Test
  void repetitionGetsTheOutcome(TenureClient client) {
    Ref<Shop> shop = client.create(Shop::new, "shop");
    TenureClient keyed = client.withIdempotencyKey("key");
    keyed.call(shop, Shop::addOrder, new Order(List.of("a")));

    assertThat(keyed.call(shop, Shop::addOrder, new Order(Set.of("a")))).isEqualTo(1);
  }

  @Test
  void onlyAListWhoseTypeAdmitsASetLosesItsOrder(TenureClient client) {
    Ref<Shop> shop = client.create(Shop::new, "shop");
    TenureClient keyed = client.withIdempotencyKey("key");
    Map<String, Collection<String>> lists = Map.of("x", List.of("b", "a"));
    Map<String, Collection<String>> sets = Map.of("x", Set.of("a", "b"));
    keyed.call(shop, Shop::addDelivery, new Delivery(List.of("x", "y"), sets));

    assertThat(keyed.call(shop, Shop::addDelivery, new Delivery(List.of("x", "y"), lists)))
        .isEqualTo(2);
    assertThatThrownBy(
            () -> keyed.call(shop, Shop::addDelivery, new Delivery(List.of("y", "x"), lists)))
        .hasMessageContaining("idempotency key mismatch");
  }
}
