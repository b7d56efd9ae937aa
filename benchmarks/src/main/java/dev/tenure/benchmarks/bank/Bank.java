package dev.tenure.benchmarks.bank;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The owner of every account. */
@Context
public class Bank {
  @Id private final String id;
  private final Map<String, Account> accounts = new HashMap<>();

  public Bank(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public void adoptAccounts(List<Account> newAccounts) {
    for (Account account : newAccounts) {
      accounts.put(account.getId(), account);
    }
  }

  public void transferCents(Account payer, Account payee, long cents) {
    payer.withdrawCents(cents);
    payee.depositCents(cents);
  }
}
