package dev.tenure.testkit.client;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.client.UnknownOutcomeException;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

@TenureTest({TenureClientTest.Account.class, TenureClientTest.Portfolio.class})
class TenureClientTest {
  public static final class OverdraftException extends Exception {
    final long shortfall;

    OverdraftException(long shortfall) {
      this.shortfall = shortfall;
    }
  }

  @Context
  public abstract static class Asset {
    @Id final String id;

    Asset(String id) {
      this.id = id;
    }

    public abstract long getValue();
  }

  public static class Account extends Asset {
    private long balance;

    public Account(String id) {
      super(id);
    }

    public long addAmount(long amount) throws OverdraftException {
      balance += amount;
      if (balance < 0) {
        throw new OverdraftException(-balance);
      }
      return balance;
    }

    @Override
    public long getValue() {
      return balance;
    }
  }

  @Context
  public static class Portfolio {
    @Id final String id;
    private final List<Asset> assets = new ArrayList<>();

    public Portfolio(String id) {
      this.id = id;
    }

    public void addAsset(Asset asset) {
      assets.add(asset);
    }

    public List<Asset> getAssets() {
      return assets;
    }
  }

  @Context
  public abstract static sealed class Liability {
    @Id final String id;

    Liability(String id) {
      this.id = id;
    }
  }

  public abstract static non-sealed class Loan extends Liability {
    Loan(String id) {
      super(id);
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Ref<Account> account;

  TenureClientTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
    this.account = client.create(Account::new, "account");
  }

  @Test
  void callThrowsTheApplicationsCheckedException() {
    assertThat(client.call(account, Account::addAmount, 5L)).isEqualTo(5);
    assertThatThrownBy(() -> client.call(account, Account::addAmount, -7L))
        .isInstanceOfSatisfying(
            OverdraftException.class, e -> assertThat(e.shortfall).isEqualTo(2));
    assertThat(client.withExclusiveAdmission().call(account, Asset::getValue)).isEqualTo(5);
  }

  @Test
  void contextOfAnAbstractClassIsPassedAndReturnedAsAPlaceholder() {
    Ref<Portfolio> portfolio = client.create(Portfolio::new, "portfolio");
    client.call(portfolio, Portfolio::addAsset, asContext(Ref.of(Asset.class, "account")));
    client.call(portfolio, Portfolio::addAsset, asContext(account));
    assertThat(client.call(portfolio, Portfolio::getAssets))
        .extracting(asset -> asset.id)
        .containsExactly("account", "account");
  }

  @Test
  void sealedClassAndItsAbstractSubclassBothHavePlaceholders() {
    assertThat(asContext(Ref.<Liability>of(Liability.class, "first")).id).isEqualTo("first");
    assertThat(asContext(Ref.<Loan>of(Loan.class, "second")).id).isEqualTo("second");
  }

  @Test
  void lambdaExpressionIsAnError() {
    assertThatThrownBy(() -> client.call(account, target -> target.getValue() + 1))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("lambda expression");
  }

  @Test
  void idempotencyKeyHoldsAcrossClientsAndCrashes() {
    assertThat(client.withIdempotencyKey("order-1").call(account, Account::addAmount, 5L))
        .isEqualTo(5);
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(SimulatedNode::restart);
    TenureClient other = new TenureClient(cluster.addClient());
    assertThat(other.withIdempotencyKey("order-1").call(account, Account::addAmount, 5L))
        .isEqualTo(5);
    assertThat(other.withIdempotencyKey("order-2").call(account, Account::addAmount, 5L))
        .isEqualTo(10);
  }

  @Test
  void unknownOutcomesResolveToWhatTookEffect() {
    List<CompletableFuture<Outcome<Long>>> deposits = new ArrayList<>();
    while (deposits.isEmpty() || !deposits.getFirst().isDone()) {
      deposits.add(client.submit(account, Account::addAmount, 1L));
      cluster.runFor(Duration.ofNanos(20_000));
    }
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(1));
    assertThatThrownBy(() -> client.call(account, Account::addAmount, 1000L))
        .isInstanceOf(RefusedException.class)
        .hasMessageMatching(
            "deadline exceeded: shard \\d+ has no leader that this client can reach");
    cluster.runFor(Duration.ofMillis(1_500));
    assertThatThrownBy(() -> deposits.getLast().resultNow().getOrThrow())
        .isInstanceOf(UnknownOutcomeException.class);

    cluster.getNodes().forEach(SimulatedNode::restart);
    long committedCount =
        deposits.stream()
            .map(deposit -> resolveOutcome(deposit.resultNow()))
            .filter(Outcome.Committed.class::isInstance)
            .count();
    assertThat(client.call(account, Account::getValue)).isEqualTo(committedCount);
  }

  private Outcome<Long> resolveOutcome(Outcome<Long> outcome) {
    if (!(outcome instanceof Outcome.Unknown<Long> unknown)) {
      return outcome;
    }
    Outcome<Long> resolved = cluster.await(client.lookUpOutcome(unknown));
    String httpRequestId = unknown.requestId() + "-0123abcd";
    assertThat(resolved)
        .isNotInstanceOf(Outcome.Unknown.class)
        .hasSameClassAs(cluster.await(client.lookUpOutcome(unknown.requestId())))
        .hasSameClassAs(cluster.await(client.lookUpOutcome(httpRequestId)));
    return resolved;
  }
}
