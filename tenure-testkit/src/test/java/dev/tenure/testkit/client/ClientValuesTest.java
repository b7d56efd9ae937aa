package dev.tenure.testkit.client;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.ContextNotFoundException;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.client.UnreadableResultException;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a Java client sends and receives arrives unchanged, or fails loudly. */
@TenureTest({ClientValuesTest.Wallet.class, ClientValuesTest.Coin.class})
class ClientValuesTest {
  public static final class Money {
    private final long cents;

    public Money(long cents) {
      if (cents < 0) {
        throw new IllegalArgumentException("negative amount");
      }
      this.cents = cents;
    }
  }

  public static final class Markup {
    private final String text;

    public Markup(String text) {
      this.text = text.replace("&", "&amp;");
    }
  }

  public record Ranking(
      Collection<Wallet> wallets, SortedSet<Wallet> sorted, SortedMap<Wallet, Long> balances) {}

  /** Its equality takes the balance of a placeholder for 0. */
  public record Tier(Wallet wallet) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Tier tier && tier.readBalance() == readBalance();
    }

    @Override
    public int hashCode() {
      return Long.hashCode(readBalance());
    }

    private long readBalance() {
      try {
        return wallet.getBalance();
      } catch (IllegalStateException _) {
        return 0;
      }
    }
  }

  public record Holding(Wallet wallet) {}

  @Context
  public static final class Coin {
    @Id final String id;
    private final int cents;

    public Coin(String id, int cents) {
      this.id = id;
      this.cents = cents;
    }

    public int getCents() {
      return cents;
    }
  }

  @Context
  public static class Wallet implements Comparable<Wallet> {
    @Id final String id;
    private final Map<String, String> labels = new HashMap<>();
    private final List<Coin> coins = new ArrayList<>();
    private final List<Wallet> queuedWallets = new ArrayList<>();
    private Wallet subwallet;
    private long balance;

    public Wallet(String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }

    public long getBalance() {
      return balance;
    }

    public long deposit(Money amount) {
      balance += amount.cents;
      return balance;
    }

    @Override
    public int compareTo(Wallet other) {
      return Long.compare(balance, other.balance);
    }

    public Ranking rankWallets(List<Wallet> wallets) {
      SortedMap<Wallet, Long> balances = new TreeMap<>();
      wallets.forEach(wallet -> balances.put(wallet, wallet.getBalance()));
      return new Ranking(new TreeSet<>(wallets), new TreeSet<>(wallets), balances);
    }

    public List<Long> listBalances(SortedSet<Wallet> wallets) {
      return wallets.stream().map(Wallet::getBalance).toList();
    }

    public PriorityQueue<Wallet> queueWallets(List<Wallet> wallets) {
      queuedWallets.addAll(wallets);
      return new PriorityQueue<>(wallets);
    }

    public long peekBalance(PriorityQueue<Wallet> wallets) {
      return wallets.element().balance;
    }

    public Set<Tier> getTiers() {
      return new HashSet<>(List.of(new Tier(this), new Tier(subwallet)));
    }

    public Holding getHolding() {
      return new Holding(this);
    }

    public long readBalance(Wallet other) {
      return other.getBalance();
    }

    public String renderMarkup(Markup markup) {
      return markup.text;
    }

    public Map<String, String> putLabel(String label) {
      labels.put(label, label);
      return labels;
    }

    public Ref<Wallet> openWallet(String walletId) {
      subwallet = new Wallet(walletId);
      return Tenure.getRef(subwallet);
    }

    public List<Coin> mintCoin() {
      balance++;
      coins.add(new Coin(id + balance, 1));
      return coins;
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Ref<Wallet> wallet;

  ClientValuesTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
    this.wallet = client.create(Wallet::new, "a?");
  }

  @Test
  void idWithUnpairedSurrogateNamesItsOwnContext() {
    assertThatThrownBy(() -> client.call(Ref.of(Wallet.class, "a\ud83d"), Wallet::getBalance))
        .isInstanceOf(ContextNotFoundException.class);
    for (String id : List.of("a\ud83d", "a\ude00", "a\ud83d\ude00", "a\ude00\ud83d", "a\ud7ff")) {
      Ref<Wallet> created = client.create(Wallet::new, id);
      assertThat(created.getId()).isEqualTo(id);
      assertThat(client.call(created, Wallet::getId)).isEqualTo(id);
    }
  }

  @Test
  void keysAndValuesKeepUnpairedSurrogates() {
    client.call(wallet, Wallet::putLabel, "a?");
    assertThat(client.call(wallet, Wallet::putLabel, "a\ud83d"))
        .isEqualTo(Map.of("a?", "a?", "a\ud83d", "a\ud83d"));
  }

  @Test
  void idempotencyKeysThatDifferInASurrogateAreTwoRequests() {
    client.withIdempotencyKey("k?").call(wallet, Wallet::deposit, new Money(1));
    assertThat(client.withIdempotencyKey("k\ud83d").call(wallet, Wallet::deposit, new Money(1)))
        .isEqualTo(2);
  }

  @Test
  void contextInResultThrowsWhereItWouldReadState() {
    client.call(wallet, Wallet::deposit, new Money(7));
    Wallet placeholder = client.call(wallet, Wallet::getHolding).wallet();

    assertThatIllegalStateException()
        .isThrownBy(placeholder::getBalance)
        .withMessageContaining("Wallet::getBalance");
    assertThat(placeholder.getId()).isEqualTo("a?");
    assertThat(placeholder)
        .isEqualTo(asContext(wallet))
        .hasSameHashCodeAs(asContext(wallet))
        .isNotEqualTo(asContext(Ref.of(Wallet.class, "other")))
        .hasToString("Wallet/a?");
    assertThat(client.call(wallet, Wallet::readBalance, placeholder)).isEqualTo(7);
  }

  @Test
  void sortedContextsInResultKeepTheirOrder() {
    Ref<Wallet> empty = client.call(wallet, Wallet::openWallet, "empty");
    client.call(wallet, Wallet::deposit, new Money(7));
    List<Wallet> expected = List.of(asContext(empty), asContext(wallet));
    Ranking ranking = client.call(wallet, Wallet::rankWallets, expected.reversed());

    assertThat(List.copyOf(ranking.wallets())).isEqualTo(expected);
    assertThat(List.copyOf(ranking.sorted())).isEqualTo(expected);
    assertThat(ranking.balances().get(asContext(wallet))).isEqualTo(7);
    assertThat(List.copyOf(ranking.balances().values())).containsExactly(0L, 7L);
    assertThat(client.call(wallet, Wallet::listBalances, ranking.sorted())).containsExactly(0L, 7L);
    assertThat(client.call(wallet, Wallet::listBalances, ranking.sorted().reversed()))
        .containsExactly(7L, 0L);
  }

  @Test
  void priorityQueueOfContextsInResultKeepsItsPollOrder() {
    List<Wallet> wallets = new ArrayList<>();
    for (int cents : List.of(1, 4, 2, 5, 3)) {
      Ref<Wallet> created = client.create(Wallet::new, "w" + cents);
      client.call(created, Wallet::deposit, new Money(cents));
      wallets.add(asContext(created));
    }
    wallets.add(wallets.get(1));
    PriorityQueue<Wallet> queue = client.call(wallet, Wallet::queueWallets, wallets);

    assertThat(queue.remove().getId()).isEqualTo("w1");
    assertThat(client.call(wallet, Wallet::peekBalance, queue)).isEqualTo(2);
    assertThat(Stream.generate(queue::remove).limit(queue.size()).map(Wallet::getId))
        .containsExactly("w2", "w3", "w4", "w4", "w5");
  }

  @Test
  void resultWhoseElementsAreEqualWithoutStateIsUnreadable() {
    client.call(wallet, Wallet::openWallet, "empty");
    client.call(wallet, Wallet::deposit, new Money(7));

    assertThatThrownBy(() -> client.call(wallet, Wallet::getTiers))
        .isInstanceOf(UnreadableResultException.class)
        .hasStackTraceContaining("only 1 of the 2");
  }

  @Test
  void methodThatReturnsFinalContextIsNotSent() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.call(wallet, Wallet::mintCoin))
        .withMessageContaining("the class Coin is final");
    assertThat(client.call(wallet, Wallet::getBalance)).isZero();
  }

  @Test
  void constructorChecksObjectThatBypassedIt() throws ReflectiveOperationException {
    Money amount = new Money(0);
    Field cents = Money.class.getDeclaredField("cents");
    cents.setAccessible(true);
    cents.setLong(amount, -1000);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.call(wallet, Wallet::deposit, amount))
        .withMessageContaining("(negative amount)");
  }

  @Test
  void constructorChangesObjectOnlyOnce() {
    assertThat(client.call(wallet, Wallet::renderMarkup, new Markup("&"))).isEqualTo("&amp;");
  }

  @Test
  void requestCannotBeCancelled() {
    CompletableFuture<Outcome<Long>> future = client.submit(wallet, Wallet::deposit, new Money(3));
    CompletableFuture<Long> stage = future.thenApply(Outcome::getOrThrow);

    assertThat(stage.cancel(true)).isFalse();
    assertThat(future.cancel(true)).isFalse();
    assertThat(cluster.await(stage)).isEqualTo(3);
  }
}
