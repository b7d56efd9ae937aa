package dev.tenure.examples.bank;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Set;

/** Owns the accounts that it holds. An event that targets it cannot use any other account. */
@Context
public class Customer {
  @Id private final String id;
  private final Set<Account> accounts = new HashSet<>();

  public Customer(String id) {
    this.id = id;
  }

  public Ref<Account> openCheckingAccount(String accountId, long overdraftCents) {
    return addAccount(new CheckingAccount(accountId, overdraftCents));
  }

  public Ref<Account> openSavingsAccount(String accountId, BigDecimal interestRate) {
    SavingsAccount account = new SavingsAccount(accountId, interestRate);
    account.scheduleInterest();
    return addAccount(account);
  }

  /** Moves {@code cents} between two of this customer's accounts. The runtime checks ownership. */
  public void transferFunds(Account source, Account destination, long cents) {
    source.transferTo(destination, cents);
  }

  Ref<Account> addAccount(Account account) {
    accounts.add(account);
    return Tenure.getRef(account);
  }

  Set<Account> getAccounts() {
    return accounts;
  }

  void requireAccount(Account account) {
    if (!accounts.contains(account)) {
      throw new IllegalArgumentException(
          "customer " + id + " does not hold account " + account.getId());
    }
  }
}
