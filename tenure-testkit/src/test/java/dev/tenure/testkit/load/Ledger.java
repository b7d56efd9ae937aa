package dev.tenure.testkit.load;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.List;

/** Accounts whose balances always sum to zero, and the clerks on other shards who change them. */
@Context
public class Ledger {
  /** One account. */
  @Context
  public static class Account {
    @Id final String id;
    long balance;

    Account(String id) {
      this.id = id;
    }
  }

  /** Has no owner, and so lives on the shard that its id hashes to. */
  @Context
  public static class Clerk {
    @Id final String id;
    long transferCount;

    public Clerk(String id) {
      this.id = id;
    }
  }

  @Id final String id;
  private final List<Account> accounts = new ArrayList<>();
  private final List<Clerk> clerks = new ArrayList<>();

  public Ledger(String id, int accountCount) {
    this.id = id;
    for (int index = 0; index < accountCount; index++) {
      accounts.add(new Account("account" + index));
    }
  }

  public void addClerk(Clerk clerk) {
    clerks.add(clerk);
  }

  public void transferUnit(Clerk clerk, Account source, Account destination) {
    clerk.transferCount++;
    source.balance--;
    destination.balance++;
  }

  public long sumBalances() {
    long sum = 0;
    for (Account account : accounts) {
      sum += account.balance;
    }
    return sum;
  }
}
