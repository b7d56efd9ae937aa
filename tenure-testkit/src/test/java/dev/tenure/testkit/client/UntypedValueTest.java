package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Results, messages and exception fields whose declared type says less than their class. */
@TenureTest(UntypedValueTest.Account.class)
class UntypedValueTest {
  public interface Payer {}

  public record Line(String item, int quantity) {}

  public static class InsufficientFundsException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient Payer payer;
    final long shortfall;

    InsufficientFundsException(Payer payer, long shortfall) {
      super("insufficient funds");
      this.payer = payer;
      this.shortfall = shortfall;
    }
  }

  public static class ConflictException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient Object detail;

    ConflictException(Object detail) {
      super("conflict");
      this.detail = detail;
    }
  }

  @Context
  public static class Account implements Payer {
    @Id final String id;

    public Account(String id) {
      this.id = id;
    }

    public void withdraw(long amount) {
      throw new InsufficientFundsException(this, amount);
    }

    public void publishLines() {
      Tenure.publish("orders", id, new Line[] {new Line("pen", 2), null});
    }

    public Object listArrays() {
      return List.of(new Line[][] {{new Line("pen", 2)}}, new UUID[0], new int[][] {{1}});
    }

    public Object[] listLines() {
      return new Line[] {new Line("pen", 2)};
    }

    public Line getFirstLine(Object lines) {
      return ((Line[]) lines)[0];
    }

    public void throwWithAccounts() {
      throw new ConflictException(new Account[] {this});
    }

    public SequencedSet<String> getSequencedNames() {
      SequencedSet<String> names = new TreeSet<>(Comparator.comparing(String::strip));
      names.addAll(getNames());
      return names;
    }

    public SequencedSet<String> getSequencedKeys() {
      return getSequencedAges().sequencedKeySet();
    }

    public SequencedSet<String> getKeysIgnoringCase(boolean isReversed) {
      TreeMap<String, Integer> ages = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      ages.putAll(getSequencedAges());
      return isReversed ? ages.sequencedKeySet().reversed() : ages.sequencedKeySet();
    }

    public Map<String, Integer> getAges() {
      return getSequencedAges();
    }

    public SequencedMap<String, Integer> getSequencedAges() {
      SequencedMap<String, Integer> ages = new TreeMap<>(Comparator.comparing(String::strip));
      ages.putAll(Map.of("bob", 7, "ada", 36));
      return ages;
    }

    public Set<String> getNames() {
      return getAges().keySet();
    }

    public int countKeys(Map<String, Integer> ages, Set<String> names) {
      return ages.size() + names.size();
    }
  }

  @Test
  void exceptionKeepsItsClassIfAFieldOfAnInterfaceHoldsAContext(TenureClient client) {
    Ref<Account> account = client.create(Account::new, "a");

    assertThatThrownBy(() -> client.call(account, Account::withdraw, 5L))
        .isInstanceOfSatisfying(
            InsufficientFundsException.class,
            exception -> {
              assertThat(exception.shortfall).isEqualTo(5);
              assertThat(exception.payer).isNull();
            });
  }

  @Test
  void arrayOfRecordsCanBePublished(SimulatedCluster cluster) {
    TenureClient client = cluster.getClient();
    List<Line[]> received = new ArrayList<>();
    client.subscribe(
        "orders", "billing", Line[].class, message -> received.add(message.getValue()));
    client.call(client.create(Account::new, "a"), Account::publishLines);
    cluster.runUntil(() -> !received.isEmpty(), "the message arrives");

    assertThat(received.getFirst()).containsExactly(new Line("pen", 2), null);
  }

  @Test
  void arraysInAnUntypedResultKeepTheirClasses(TenureClient client) {
    List<?> arrays = (List<?>) client.call(client.create(Account::new, "a"), Account::listArrays);

    assertThat(arrays).hasExactlyElementsOfTypes(Line[][].class, UUID[].class, int[][].class);
    assertThat(((Line[][]) arrays.getFirst())[0]).containsExactly(new Line("pen", 2));
  }

  @Test
  void returnedArrayCanBeAnUntypedArgument(TenureClient client) {
    Ref<Account> account = client.create(Account::new, "a");
    Object lines = client.call(account, Account::listLines);

    assertThat(client.call(account, Account::getFirstLine, lines)).isEqualTo(new Line("pen", 2));
  }

  @Test
  void nodeOmitsAnUntypedArrayOfContextsFromAnException(TenureClient client) {
    Ref<Account> account = client.create(Account::new, "a");

    assertThatThrownBy(() -> client.call(account, Account::throwWithAccounts))
        .isInstanceOfSatisfying(
            ConflictException.class,
            exception -> {
              assertThat(exception.detail).isNull();
              assertThat(exception.getSuppressed()[0]).hasMessageContaining("detail was not sent");
            });
  }

  @Test
  void sequencedCopyThrowsIfOnlyTheComparatorCouldAnswer(TenureClient client) {
    Ref<Account> account = client.create(Account::new, "a");
    SequencedMap<String, Integer> ages = client.call(account, Account::getSequencedAges);
    SequencedSet<String> names = client.call(account, Account::getSequencedNames);
    ages.putFirst("eve", 1);
    names.addLast("ada");

    assertThat(List.copyOf(ages.reversed().keySet())).containsExactly("bob", "ada", "eve");
    assertThat(List.copyOf(names)).containsExactly("bob", "ada");
    assertThatThrownBy(() -> ages.get(" ada")).hasMessageContaining("comparator");
    assertThatThrownBy(() -> ages.reversed().get(" ada")).hasMessageContaining("comparator");
    assertThatThrownBy(() -> names.contains(" ada")).hasMessageContaining("comparator");
  }

  @Test
  void sequencedKeySetOfASortedMapKeepsItsComparator(TenureClient client) {
    Ref<Account> account = client.create(Account::new, "a");
    SequencedSet<String> keys = client.call(account, Account::getSequencedKeys);
    SequencedSet<String> ascending = client.call(account, Account::getKeysIgnoringCase, false);
    SequencedSet<String> descending = client.call(account, Account::getKeysIgnoringCase, true);

    assertThat(List.copyOf(keys)).containsExactly("ada", "bob");
    assertThatThrownBy(() -> keys.contains(" ada")).hasMessageContaining("comparator");
    assertThat(List.copyOf(ascending)).containsExactly("ada", "bob");
    assertThat(List.copyOf(descending)).containsExactly("bob", "ada");
    assertThat(List.of(ascending.contains("ADA"), descending.contains("BOB"))).containsOnly(true);
  }

  @Test
  void lookUpThatOnlyTheComparatorCouldAnswerThrows(TenureClient client) {
    Ref<Account> account = client.create(Account::new, "a");
    Map<String, Integer> ages = client.call(account, Account::getAges);
    Set<String> names = client.call(account, Account::getNames);

    assertThat(List.copyOf(ages.keySet())).containsExactly("ada", "bob");
    assertThat(ages.get("ada")).isEqualTo(36);
    assertThat(ages.equals(Map.of("ada", 36, "bob", 7))).isTrue();
    assertThat(ages.equals(Map.of("ada", 36, "eve", 7))).isFalse();
    assertThat(client.call(account, Account::countKeys, ages, names)).isEqualTo(4);
    assertThatThrownBy(() -> ages.get(" ada")).hasMessageContaining("comparator");
    assertThatThrownBy(() -> names.contains(" ada")).hasMessageContaining("comparator");
  }
}
