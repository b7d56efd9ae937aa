package dev.tenure.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Indexed;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Reads that exceed the limits of an event with guards, or the node's cache. */
class HugeReadTest {
  private static final int BRANCH_COUNT = 30;
  private static final int ACCOUNTS_PER_BRANCH = 1_000;

  /** Owns branches. */
  @Context
  public static class Bank {
    @Id final String id;
    final Map<Integer, Branch> branches = new HashMap<>();
    @Indexed final String name = "name";
    int storedCount;

    public Bank(String id) {
      this.id = id;
    }

    public void addBranch(int number) {
      branches.put(number, new Branch("branch" + number));
    }

    public int findAndCountBranches(int lookupCount) {
      return Tenure.findContexts(Bank.class, "name", name).size()
          + countBranches(lookupCount, false);
    }

    public long sumBalances() {
      long sum = 0;
      for (Branch branch : branches.values()) {
        for (Account account : branch.accounts.values()) {
          sum += account.balance;
        }
      }
      return sum;
    }

    /**
     * Accesses {@code lookupCount} entries, and first the other shards if the bank has branches.
     */
    public int countBranches(int lookupCount, boolean storesCount) {
      int count = 0;
      for (Branch branch : branches.values()) {
        count += branch.accounts.isEmpty() ? 0 : 1;
      }
      for (int number = 1; number <= lookupCount; number++) {
        count += branches.containsKey(-number) ? 1 : 0;
      }
      if (storesCount) {
        storedCount = count + 1;
      }
      return count;
    }
  }

  /** Owns accounts. */
  @Context
  public static class Branch {
    @Id final String id;
    final Map<Integer, Account> accounts = new HashMap<>();

    Branch(String id) {
      this.id = id;
      for (int number = 0; number < ACCOUNTS_PER_BRANCH; number++) {
        accounts.put(number, new Account(id + "-" + number));
      }
    }
  }

  /** Has a balance of 1. */
  @Context
  public static class Account {
    @Id final String id;
    long balance = 1;

    Account(String id) {
      this.id = id;
    }
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Bank.class))
          .configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER))
          .start();
  private final TenureClient client = cluster.getClient();
  private final Ref<Bank> bank = client.create(Bank::new, "bank");

  @Test
  void readMayExceedTheLimitOfAnEventAndAWriterMayNot() {
    int lookupCount = Transaction.MAX_UNITS + 1;
    for (int branchCount : new int[] {0, 4}) {
      addBranches(branchCount);

      assertThat(client.call(bank, Bank::countBranches, lookupCount, false)).isEqualTo(branchCount);
      assertThatThrownBy(() -> client.call(bank, Bank::countBranches, lookupCount, true))
          .hasMessageContaining("more than " + Transaction.MAX_UNITS);
    }
  }

  @Test
  void readWithAnIndexLookUpMayExceedTheLimitOfAnEvent() {
    for (int branchCount : new int[] {0, 4}) {
      addBranches(branchCount);

      assertThat(client.call(bank, Bank::findAndCountBranches, Transaction.MAX_UNITS + 1))
          .isEqualTo(1 + branchCount);
    }
    assertThat(getCount("read.fallbacks")).isZero();
  }

  @Test
  void longReadThatEndsInAWriteCommits() {
    addBranches(4);

    assertThat(client.call(bank, Bank::countBranches, 100_000, true)).isEqualTo(4);
    assertThat(getCount("read.unbounded_cuts")).isOne();
    assertThat(getCount("read.fallbacks")).isOne();
  }

  @Test
  void hugeReadFetchesWholeCollectionsAndAnEqualOneRunsOnce() {
    addBranches(BRANCH_COUNT);

    assertThat(client.call(bank, Bank::sumBalances)).isEqualTo(BRANCH_COUNT * ACCOUNTS_PER_BRANCH);
    assertThat(getCount("read.cuts")).isOne();
    assertThat(getCount("read.unbounded_cuts")).isOne();
    assertThat(getCount("read.repeated_runs")).isLessThanOrEqualTo(3);
    long runCount = getCount("event.worker_runs");

    assertThat(client.call(bank, Bank::sumBalances)).isEqualTo(BRANCH_COUNT * ACCOUNTS_PER_BRANCH);
    assertThat(getCount("event.worker_runs")).isEqualTo(runCount + 1);
  }

  private void addBranches(int branchCount) {
    for (int number = 0; number < branchCount; number++) {
      client.call(bank, Bank::addBranch, number);
    }
  }

  private long getCount(String counterName) {
    return cluster.getCounters().getOrDefault(counterName, 0L);
  }
}
