package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.IdempotencyKeyException;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.TenureTest;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** An idempotency key matches its call in each form that a client can send. */
@TenureTest(EquivalentCallsTest.class)
class EquivalentCallsTest {
  public interface Sink<T> {
    long accept(T amount);
  }

  @Context
  public static class Account {
    @Id final String id;
    private long balance;

    public Account(String id) {
      this.id = id;
    }

    public long deposit(long amount) {
      return balance += amount;
    }

    public long depositAll(Collection<Long> amounts) {
      return deposit(amounts.stream().mapToLong(Long::longValue).sum());
    }
  }

  public static class Savings extends Account implements Sink<Long> {
    public Savings(String id) {
      super(id);
    }

    @Override
    public long deposit(long amount) {
      return super.deposit(2 * amount);
    }

    @Override
    public long accept(Long amount) {
      return deposit(amount);
    }
  }

  @Context
  public static class Document {
    @Id final String id;
    private final int length;

    public Document(String text, String id) {
      this.id = id;
      this.length = text.length();
    }

    public int getLength() {
      return length;
    }
  }

  private final TenureClient first;
  private final TenureClient second;
  private final Ref<Savings> savings;
  private final Ref<Account> account = Ref.of(Account.class, "s");

  EquivalentCallsTest(TenureClient client) {
    first = client.withIdempotencyKey("first");
    second = client.withIdempotencyKey("second");
    savings = client.create(Savings::new, "s");
  }

  @Test
  void overriddenMethodMatchesItsOverride() {
    assertThat(first.call(account, Account::deposit, 5L)).isEqualTo(10);
    assertThat(second.call(savings, Savings::deposit, 5L)).isEqualTo(20);

    assertThat(first.call(savings, Savings::deposit, 5L)).isEqualTo(10);
    assertThat(second.call(account, Account::deposit, 5L)).isEqualTo(20);
    assertThatThrownBy(() -> first.call(savings, Savings::deposit, 6L))
        .isInstanceOf(IdempotencyKeyException.class);
    assertThatThrownBy(() -> first.call(savings, Savings::accept, 5L))
        .isInstanceOf(IdempotencyKeyException.class);
  }

  @Test
  void genericDeclarationMatchesItsImplementation() {
    assertThat(first.call(savings, Sink<Long>::accept, 5L)).isEqualTo(10);
    assertThat(second.call(savings, Savings::accept, 5L)).isEqualTo(20);

    assertThat(first.call(savings, Savings::accept, 5L)).isEqualTo(10);
    assertThat(second.call(savings, Sink<Long>::accept, 5L)).isEqualTo(20);
  }

  @Test
  void setMatchesAListOfItsElementsInAnyOrder() {
    assertThat(first.call(account, Account::depositAll, List.of(2L, 1L))).isEqualTo(6);
    assertThat(second.call(account, Account::depositAll, Set.of(1L, 2L))).isEqualTo(12);

    assertThat(first.call(account, Account::depositAll, new TreeSet<>(Set.of(1L, 2L))))
        .isEqualTo(6);
    assertThat(second.call(account, Account::depositAll, List.of(2L, 1L))).isEqualTo(12);
    assertThatThrownBy(() -> first.call(account, Account::depositAll, List.of(1L, 2L)))
        .isInstanceOf(IdempotencyKeyException.class);
    assertThatThrownBy(() -> second.call(account, Account::depositAll, List.of(1L, 2L, 2L)))
        .isInstanceOf(IdempotencyKeyException.class);
  }

  @Test
  void firstStringOfACreationCountsOnce(TenureClient client) {
    Ref<Document> document = first.create(Document::new, "x".repeat(2_200_000), "d");

    assertThat(client.call(document, Document::getLength)).isEqualTo(2_200_000);
  }
}
