package dev.tenure.server;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;

/** The context class of {@link TestApplication}. */
@Context
public class Account {
  @Id private final String id;
  private long balance;

  public Account(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public void sendDeposits(Ref<Account> target, int depositCount) {
    for (int index = 0; index < depositCount; index++) {
      Tenure.sendEvent(target, Account::deposit, 1L);
    }
  }

  public long deposit(long amount) {
    if (amount < 0) {
      throw new IllegalArgumentException("amount must not be negative, got " + amount);
    }
    balance += amount;
    return balance;
  }
}
