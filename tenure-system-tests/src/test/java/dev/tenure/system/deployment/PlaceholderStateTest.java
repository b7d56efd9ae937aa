package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Arguments whose constructors use a placeholder in a Java client. */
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
              int getCents() { return readCents(); }
              private int readCents() { return cents; }
            }
            record Order(Product product, int total) { Order { total = product.cents; } }
            record Bid(Product product, int cents) {
              Bid { if (cents < product.cents) throw new IllegalArgumentException("too low"); }
            }
            record Quote(Product product, int cents, String label) {
              Quote { label += product.id; if (cents == 0) cents = product.getCents(); }
            }
            static final class Line { final int total; Line(Product product) { total = product.cents; } }
            static class Cart { int total; Cart() {} Cart(Product product) { total = product.cents; } }
            record Price(int cents) { Price(Product product) { this(product.cents); } }
            public int addLines(List<Line> lines) { return lines.getFirst().total; }
            public int addCart(Cart cart) { return cart.total; }
            public int addPrice(Price price) { return price.cents(); }
            final Product product = new Product("p");
            public int addOrder(Order order) { return order.total(); }
            public int addBid(Bid bid) { return bid.cents(); }
            public String addQuote(Quote quote) { return quote.label() + quote.cents(); }
            """,
            "");
    cluster = version.startCluster(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "addOrder, new Account.Order(%s, 0)",
        "addBid, new Account.Bid(%s, 60)",
        "addPrice, new Account.Price(%s)",
        "addLines, List.of(new Account.Line(%s))",
        "addCart, new Account.Cart(%s)"
      })
  void argumentWhoseConstructorReadsAFieldIsRefused(String call) {
    assertThatThrownBy(() -> version.call(cluster, call.formatted(PRODUCT)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("reads Product.cents");
  }

  @Test
  void constructorMayReadTheIdAndNameAGetter() {
    assertThat(
            version.call(cluster, "addQuote, new Account.Quote(%s, 7, \"q\")".formatted(PRODUCT)))
        .isEqualTo("qp7");
  }
}
