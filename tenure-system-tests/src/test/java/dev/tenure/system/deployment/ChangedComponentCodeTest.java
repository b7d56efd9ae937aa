package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.system.issues.ExpectedFailure;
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

  @Test
  void currentClientIsAcceptedBesideAnOverrideOfAnEnum() {
    callWithIdentityHash(
        "enum Fee { FLAT { public int getCents() { return 1; } }; public abstract int getCents(); } static final Fee FEE = Fee.FLAT;");
  }

  @Test
  @ExpectedFailure(message = "update the client")
  void currentClientIsAcceptedBesideAnOverrideOfAnUnsealedType() {
    assertThatCode(() ->
            callWithIdentityHash(
                "interface Fee { int getCents(); } record Flat() implements Fee { public int getCents() { return 1; } } static final Fee FEE = new Flat();"))
        .doesNotThrowAnyException();
  }

  /** An enum's hash code differs between a client and a node. */
  private void callWithIdentityHash(String feeDeclaration) {
    CompiledVersion version =
        compileVersion(
            feeDeclaration
                + """
                public enum Color { RED }
                public record Key(Color color, int hash) { public Key { hash = color.hashCode() + FEE.getCents(); } }
                public String getColor(Key key) { return key.color().name(); }
                """);

    assertThat(
            version.call(
                version.startCluster(1), "getColor, new Account.Key(Account.Color.RED, 0)"))
        .isEqualTo("RED");
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
