package dev.tenure.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.core.execution.DeadLetter;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

@TenureTest(TenureExtensionTest.Account.class)
class TenureExtensionTest {
  /** A user's context. */
  @Context
  public static class Account {
    @Id private final String id;
    private int balance;

    public Account(String id) {
      this.id = id;
    }

    public int deposit(int amount) {
      if (amount < 0) {
        throw new IllegalArgumentException("negative deposit to " + id);
      }
      balance += amount;
      return balance;
    }

    public void depositTomorrow(int amount) {
      Tenure.scheduleEvent(Duration.ofDays(1), Tenure.getRef(this), Account::deposit, amount);
    }

    public int getBalance() {
      return balance;
    }

    public void countDownByTwo(long count) {
      while (count != 0) {
        count -= 2;
      }
    }

    public Instant getTime() {
      return Tenure.getTime();
    }
  }

  private final TenureClient client;
  private Ref<Account> account;

  TenureExtensionTest(TenureClient client) {
    this.client = client;
  }

  @BeforeEach
  void createAccount() {
    account = client.create(Account::new, "a1");
  }

  @Test
  void blockingCallThrowsTheApplicationsException() {
    assertThatThrownBy(() -> client.call(account, Account::deposit, -1))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessage("negative deposit to a1");
  }

  @Test
  void timerFiresWhenTheClockPassesItsDueTime(SimulatedCluster cluster) {
    Instant start = client.call(account, Account::getTime);
    client.call(account, Account::depositTomorrow, 5);
    cluster.advanceClock(Duration.ofHours(23));
    assertThat(client.call(account, Account::getBalance)).isZero();
    assertThat(client.call(account, Account::getTime))
        .isBetween(start.plus(Duration.ofHours(23)), cluster.getTime());

    cluster.advanceClock(Duration.ofHours(1));
    assertThat(client.call(account, Account::getBalance)).isEqualTo(5);
  }

  @Test
  void rejectedTimerIsListedAsADeadLetter(SimulatedCluster cluster) {
    client.call(account, Account::depositTomorrow, 5);
    client.call(account, Account::depositTomorrow, -1);
    assertThat(cluster.listDeadLetters()).isEmpty();

    cluster.advanceClock(Duration.ofDays(1));
    assertThat(cluster.listDeadLetters())
        .extracting(DeadLetter::reason)
        .containsExactly("java.lang.IllegalArgumentException: negative deposit to a1");
  }

  @Test
  void callIsRefusedWithoutAMajority(SimulatedCluster cluster) {
    cluster.getNodes().forEach(SimulatedNode::isolate);
    cluster.runFor(Duration.ofSeconds(1));
    assertThatThrownBy(() -> client.call(account, Account::deposit, 1))
        .isInstanceOf(RefusedException.class);

    cluster.healPartitions();
    assertThat(client.call(account, Account::deposit, 2)).isEqualTo(2);
  }

  @Test
  void infiniteLoopIsRefused() {
    assertThatThrownBy(() -> client.call(account, Account::countDownByTwo, 1L))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("limit of " + (1L << 30) + " steps");
  }

  @RepeatedTest(3)
  void depositsCountOnceUnderRandomFaults(FaultInjector faults, SimulatedCluster cluster) {
    faults.startRandomFaults(Fault.CRASH, Fault.PAUSE, Fault.PARTITION);
    for (int count = 1; count <= 500; count++) {
      assertThat(client.call(account, Account::deposit, 1)).isEqualTo(count);
    }
    faults.healFaults();
    cluster.checkInvariants();
    assertThat(faults.getCounters()).isNotEmpty();
  }

  @Nested
  class NestedClass {
    @Test
    void stateSurvivesACrashOfTheLeader(SimulatedCluster cluster) {
      client.call(account, Account::deposit, 5);
      SimulatedNode leader = cluster.awaitLeader(account);
      leader.crash();
      assertThat(client.call(account, Account::getBalance)).isEqualTo(5);
      assertThat(cluster.awaitLeader(account)).isNotEqualTo(leader);
    }
  }
}
