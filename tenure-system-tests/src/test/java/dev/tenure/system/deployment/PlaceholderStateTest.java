package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.system.issues.ExpectedFailure;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a Java client can observe of a placeholder without calling one of its methods. */
class PlaceholderStateTest {
  private static final String PRODUCT =
      "TenureClient.asContext(Ref.of(Account.Product.class, \"p\"))";

  private final CompiledVersion version;
  private final SimulatedCluster cluster;

  PlaceholderStateTest(@TempDir Path directory) {
    version =
        new CompiledVersion(
            directory,
            "",
            """
            @Context static class Product {
              @Id final String id; int cents = 50;
              Product(String id) { this.id = id; }
              int getCents() { return cents; }
            }
            static class Book extends Product { Book(String id) { super(id); } }
            record Order(Product product, int total) { Order { total = product.cents; } }
            record Bid(Product product, int cents) {
              Bid { if (cents < product.cents) throw new IllegalArgumentException("too low"); }
            }
            record Quote(Product product, int cents, String label) {
              Quote { label += product.id; if (cents == 0) cents = product.getCents(); }
            }
            final Product product = new Book("p");
            public Product getProduct() { return product; }
            public int addOrder(Order order) { return order.total(); }
            public int addBid(Bid bid) { return bid.cents(); }
            public String addQuote(Quote quote) { return quote.label() + quote.cents(); }
            """,
            "");
    cluster = version.startCluster(1);
  }

  @Test
  void componentThatIsComputedFromAFieldIsRefused() {
    assertThatThrownBy(
            () -> version.call(cluster, "addOrder, new Account.Order(%s, 0)".formatted(PRODUCT)))
        .hasMessageContaining("reads Product.cents");
  }

  @Test
  void nodeValidatesAgainstAField() {
    assertThat(version.call(cluster, "addBid, new Account.Bid(%s, 60)".formatted(PRODUCT)))
        .isEqualTo(60);
    assertThatThrownBy(
            () -> version.call(cluster, "addBid, new Account.Bid(%s, 40)".formatted(PRODUCT)))
        .hasMessage("too low");
  }

  @Test
  void constructorMayReadTheIdAndNameAGetter() {
    assertThat(
            version.call(cluster, "addQuote, new Account.Quote(%s, 7, \"q\")".formatted(PRODUCT)))
        .isEqualTo("qp7");
  }

  @Test
  @ExpectedFailure(message = "the placeholder's field")
  void nonPublicFieldDoesNotReadAsZero() {
    assertThat(
            version.evaluate(
                cluster, "client.call(Ref.of(Account.class, \"a\"), Account::getProduct).cents"))
        .as("the placeholder's field")
        .isEqualTo(50);
  }

  @Test
  @ExpectedFailure(message = "the placeholder's class")
  void placeholderHasTheSubclassOfItsContext() {
    assertThat(
            version.evaluate(
                cluster,
                "client.call(Ref.of(Account.class, \"a\"), Account::getProduct) instanceof Account.Book"))
        .as("the placeholder's class")
        .isEqualTo(true);
  }
}
