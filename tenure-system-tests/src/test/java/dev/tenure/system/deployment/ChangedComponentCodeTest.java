package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An older client's record, after a deployment changed only the class of a component. */
class ChangedComponentCodeTest {
  private static final String PAYMENT =
      """
      public enum Tier { %s; final int fee; Tier(int fee) { this.fee = fee; } }
      public record Payment(Tier tier, int cents) { public Payment { cents -= tier.fee; } }
      public int getCents(Payment payment) { return payment.cents(); }
      """;
  private static final String PAYMENT_CALL =
      "getCents, new Account.Payment(Account.Tier.BASIC, 1000)";

  private static final String PLACEHOLDER = "TenureClient.asContext(Ref.of(Account.class, \"a\"))";

  @TempDir Path directory;

  @Test
  void changedEnumFieldCountsAsAChangedConstructor() {
    CompiledVersion first = compileVersion(PAYMENT.formatted("BASIC(2)"));
    SimulatedCluster cluster = first.startCluster(1);
    assertThat(first.call(cluster, PAYMENT_CALL)).isEqualTo(998);
    compileVersion(PAYMENT.formatted("BASIC(100)")).deploy(cluster);

    assertThatThrownBy(() -> first.call(cluster, PAYMENT_CALL))
        .hasMessageContaining("update the client");
  }

  @Test
  void addedEnumConstantDoesNotAffectAnOlderClient() {
    CompiledVersion first = compileVersion(PAYMENT.formatted("BASIC(2)"));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(PAYMENT.formatted("BASIC(2), GOLD(1)")).deploy(cluster);

    assertThat(first.call(cluster, PAYMENT_CALL)).isEqualTo(998);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Bid", "SealedOffer", "Offer"})
  void changedNaturalOrderCountsAsAChangedConstructor(String elementType) {
    String members =
        """
        public interface Offer extends Comparable<Offer> { int cents(); }
        public sealed interface SealedOffer extends Offer {}
        public record Bid(int cents) implements SealedOffer { public int compareTo(Offer other) { return %s; } }
        public record Auction(List<%s> bids) { public Auction { bids = bids.stream().sorted().toList(); } }
        public int getFirstBid(Auction auction) { return auction.bids().getFirst().cents(); }
        """;
    String call =
        "getFirstBid, new Account.Auction(List.of(new Account.Bid(9), new Account.Bid(1)))";
    CompiledVersion first = compileVersion(members.formatted("cents - other.cents()", elementType));
    SimulatedCluster cluster = first.startCluster(1);
    assertThat(first.call(cluster, call)).isEqualTo(1);
    compileVersion(members.formatted("other.cents() - cents", elementType)).deploy(cluster);

    assertThatThrownBy(() -> first.call(cluster, call)).hasMessageContaining("update the client");
  }

  @Test
  void changedCatchTypeCountsAsAChangedConstructor() {
    String members =
        """
        public record Amount(int cents) { public Amount { try { Integer.parseInt(""); } catch (%s e) { cents -= 2; } catch (RuntimeException e) { cents -= 100; } } }
        public int getCents(Amount amount) { return amount.cents(); }
        """;
    CompiledVersion first = compileVersion(members.formatted("NumberFormatException"));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted("ArithmeticException")).deploy(cluster);

    assertThatThrownBy(() -> first.call(cluster, "getCents, new Account.Amount(1000)"))
        .hasMessageContaining("update the client");
  }

  /** An enum's hash code differs between a client and a node. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "enum Fee { FLAT { public int getCents() { return 1; } }; public abstract int getCents(); } static final Fee FEE = Fee.FLAT;",
        "interface Fee { int getCents(); } record Flat() implements Fee { public int getCents() { return 1; } } static final Fee FEE = new Flat();"
      })
  void componentThatDependsOnTheJvmIsRejected(String feeDeclaration) {
    CompiledVersion version =
        compileVersion(
            feeDeclaration
                + """
                public enum Color { RED }
                public record Key(Color color, int hash) { public Key { hash = color.hashCode() + FEE.getCents(); } }
                public String getColor(Key key) { return key.color().name(); }
                """);
    SimulatedCluster cluster = version.startCluster(1);

    assertThatThrownBy(
            () -> version.call(cluster, "getColor, new Account.Key(Account.Color.RED, 0)"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("Key changes 'hash'", "depends on the JVM");
  }

  @Test
  void changedOverrideBehindCompareToCountsAsAChangedConstructor() {
    String members =
        """
        public sealed interface Shape extends Comparable<Shape> { int getRank(); default int compareTo(Shape other) { return getRank() - other.getRank(); } }
        public record Square(int side) implements Shape { public int getRank() { return %s; } }
        public record Shapes(List<Shape> shapes) { public Shapes { shapes = shapes.stream().sorted().toList(); } }
        public int countShapes(Shapes shapes) { return shapes.shapes().size(); }
        """;
    CompiledVersion first = compileVersion(members.formatted("side"));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted("-side")).deploy(cluster);

    assertThatThrownBy(() ->
            first.call(
                cluster,
                "countShapes, new Account.Shapes(List.of(new Account.Square(1), new Account.Square(2)))"))
        .hasMessageContaining("update the client");
  }

  @Test
  void unrelatedComparableAndAddedConstantDoNotAffectAnOlderClient() {
    String members =
        """
        public interface Labeled {}
        record Version() implements Labeled, Comparable<Version> { public int compareTo(Version other) { return 0; } }
        Version version;
        public enum Color implements Labeled { %s }
        public record Key(Color color, int hash) { public Key { hash += Objects.hash(color.name()); } }
        public String getColor(Key key) { return key.color().name(); }
        """;
    String call = "getColor, new Account.Key(Account.Color.RED, 0)";
    CompiledVersion first = compileVersion(members.formatted("RED"));
    SimulatedCluster cluster = first.startCluster(1);
    assertThat(first.call(cluster, call)).isEqualTo("RED");
    compileVersion(members.formatted("RED, BLUE")).deploy(cluster);

    assertThat(first.call(cluster, call)).isEqualTo("RED");
  }

  @Test
  void readOfAPlaceholderInAnOverrideIsRefused() {
    CompiledVersion version =
        compileVersion(
            """
            int cents = 250;
            enum Pricing { FULL { int getPrice(Account account) { return account.cents; } }; abstract int getPrice(Account account); }
            record Order(Pricing pricing, Account account, int total) { Order { total = pricing.getPrice(account); } }
            public int addOrder(Order order) { return order.total(); }
            """);
    SimulatedCluster cluster = version.startCluster(1);

    assertThatThrownBy(() ->
            version.call(
                cluster,
                "addOrder, new Account.Order(Account.Pricing.FULL, " + PLACEHOLDER + ", 0)"))
        .hasMessageContaining("reads Account.cents");
  }

  @Test
  void validationThatReadsAPlaceholderIsRefused() {
    CompiledVersion version =
        compileVersion(
            """
            boolean isClosed;
            record Order(List<Account> accounts) {
              Order {
                Set<Account> visited = new HashSet<>();
                for (Account account : accounts) { if (account.isClosed || !visited.add(account)) throw new IllegalArgumentException(); }
              }
            }
            public int addOrder(Order order) { return order.accounts().size(); }
            """);
    SimulatedCluster cluster = version.startCluster(1);

    assertThatThrownBy(() ->
            version.call(cluster, "addOrder, new Account.Order(List.of(" + PLACEHOLDER + "))"))
        .hasMessageContainingAll("Order reads Account.isClosed", "in the called method");
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
