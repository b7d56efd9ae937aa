package dev.tenure.system.issues;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A read-only event of 2.2 s, while one client writes {@code account} 3,000 or 10,000 times a
 * second and an unrelated context of the same shard 1,000 times a second.
 */
@TenureTest(value = LongReadOverloadTest.Account.class, isBalancerEnabled = false)
class LongReadOverloadTest {
  @Context
  public static class Account {
    @Id final String id;
    private int price;

    public Account(String id) {
      this.id = id;
    }

    public void setPrice(int price) {
      this.price = price;
    }

    /** Exceeds the event loop's step budget, so it runs on a worker. */
    public int computeEstimate() {
      int sum = 0;
      for (int count = 0; count < 10_000; count++) {
        sum += price % 7 + 1;
      }
      return sum;
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Ref<Account> account;

  LongReadOverloadTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
    this.account = client.create(Account::new, "account");
  }

  @Test
  void unrelatedWritesCommitDuringLongReadOfUnwrittenField() {
    assertUnrelatedWritesCommit(createColocatedAccount("unwritten"), 3);
  }

  @Test
  void unrelatedWritesCommitDuringLongReadOfWrittenField() {
    assertUnrelatedWritesCommit(account, 3);
  }

  /** Blocked writers that each stayed 25 ms in the shard's window would fill it. */
  @Test
  void unrelatedWritesCommitWhileBlockedWritesExceedTheWindow() {
    assertUnrelatedWritesCommit(account, 10);
  }

  private void assertUnrelatedWritesCommit(Ref<Account> readTarget, int writesPerMs) {
    Ref<Account> unrelated = createColocatedAccount("unrelated");
    // Fills the client's route cache before the load.
    client.call(account, Account::setPrice, 0);
    client.call(unrelated, Account::setPrice, 0);
    cluster.awaitLeader(account).setWorkerDuration(Duration.ofMillis(2_200));
    List<CompletableFuture<Outcome<Void>>> unrelatedWrites = new ArrayList<>();

    var estimate = client.submit(readTarget, Account::computeEstimate);
    for (int price = 1; price <= 5_000; price++) {
      for (int count = 0; count < writesPerMs; count++) {
        var _ = client.submit(account, Account::setPrice, price);
      }
      unrelatedWrites.add(client.submit(unrelated, Account::setPrice, price));
      cluster.runFor(Duration.ofMillis(1));
    }

    assertThat(cluster.await(estimate).getOrThrow()).isPositive();
    Map<String, Long> failureCounts =
        unrelatedWrites.stream()
            .map(cluster::await)
            .filter(outcome -> !(outcome instanceof Outcome.Committed))
            .collect(groupingBy(Object::toString, counting()));
    assertThat(failureCounts)
        .as("uncommitted writes of the unrelated context, by outcome")
        .isEmpty();
  }

  private Ref<Account> createColocatedAccount(String idPrefix) {
    return IntStream.range(0, 100)
        .mapToObj(index -> client.create(Account::new, idPrefix + index))
        .filter(candidate -> cluster.findHomeShard(candidate) == cluster.findHomeShard(account))
        .findFirst()
        .orElseThrow();
  }
}
