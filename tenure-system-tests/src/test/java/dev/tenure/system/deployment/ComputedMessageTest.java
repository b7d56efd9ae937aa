package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import org.junit.jupiter.api.Test;

/** Exceptions whose {@code getMessage} reads state that a client does not have. */
@TenureTest(ComputedMessageTest.Account.class)
class ComputedMessageTest {
  @SuppressWarnings("serial")
  public static class BalanceException extends RuntimeException {
    private final Account account;

    BalanceException(Account account) {
      this.account = account;
    }

    @Override
    public String getMessage() {
      return "balance is " + account.getBalance();
    }
  }

  @SuppressWarnings("serial")
  public static final class FinalException extends BalanceException {
    FinalException(Account account) {
      super(account);
    }
  }

  @SuppressWarnings("serial")
  public static class WrapperException extends RuntimeException {
    WrapperException(Throwable cause) {
      super(cause);
    }

    @Override
    public String getMessage() {
      return "failed: " + getCause().getMessage();
    }
  }

  @Context
  public static class Account {
    @Id final String id;
    private long balance = 40;

    public Account(String id) {
      this.id = id;
    }

    public long getBalance() {
      return balance;
    }

    public void throwWithContext(boolean isFinal) {
      throw isFinal ? new FinalException(this) : new BalanceException(this);
    }

    public void throwWithCause() {
      throw new WrapperException(new ArithmeticException("overflow"));
    }
  }

  private final TenureClient client;
  private final Ref<Account> account;

  ComputedMessageTest(SimulatedCluster cluster) {
    client = cluster.getClient();
    account = client.create(Account::new, "account");
  }

  @Test
  void exceptionHasTheMessageOfTheNode() {
    assertThatThrownBy(() -> client.call(account, Account::throwWithContext, false))
        .isInstanceOf(BalanceException.class)
        .hasMessage("balance is 40");
    assertThatThrownBy(() -> client.call(account, Account::throwWithCause))
        .isInstanceOf(WrapperException.class)
        .hasMessage("failed: overflow");
  }

  /** The founding version is not deployed, and so stands for any that is already stored. */
  @Test
  void finalExceptionArrivesAsItsSuperclassWithTheMessageOfTheNode() {
    assertThatThrownBy(() -> client.call(account, Account::throwWithContext, true))
        .isInstanceOf(BalanceException.class)
        .hasMessage("balance is 40");
  }
}
