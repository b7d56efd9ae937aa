package dev.tenure.examples.bank;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.OwnershipException;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

@TenureTest(Bank.class)
class BankTest {
  private static final long OPENING_CENTS = 1_000;
  private static final long OVERDRAFT_CENTS = 200;

  private record Transfer(
      Ref<Account> source,
      Ref<Account> destination,
      long cents,
      CompletableFuture<Outcome<Void>> request) {}

  private final TenureClient client;
  private final SimulatedCluster cluster;
  private final Ref<Bank> bank;
  private final Ref<Customer> alice;
  private final Ref<Customer> bob;
  private final Ref<Account> aliceSavings;
  private final Ref<Account> bobChecking;
  private final Ref<Account> joint;

  BankTest(TenureClient client, SimulatedCluster cluster) {
    this.client = client;
    this.cluster = cluster;
    bank = client.create(Bank::new, "bank");
    alice = client.create(Customer::new, "alice");
    bob = client.create(Customer::new, "bob");
    client.call(bank, Bank::addCustomer, asContext(alice));
    client.call(bank, Bank::addCustomer, asContext(bob));
    aliceSavings =
        client.call(alice, Customer::openSavingsAccount, "savings", new BigDecimal("0.01"));
    bobChecking = client.call(bob, Customer::openCheckingAccount, "checking", 0L);
    joint = client.call(alice, Customer::openCheckingAccount, "joint", OVERDRAFT_CENTS);
    client.call(bank, Bank::shareAccount, asContext(alice), asContext(joint), asContext(bob));
    client.call(joint, Account::depositFunds, OPENING_CENTS);
  }

  @Test
  void onlyOneOfTwoHoldersCanEmptyTheJointAccount() {
    List<Transfer> transfers =
        List.of(
            submitTransfer(alice, joint, aliceSavings, OPENING_CENTS),
            submitTransfer(bob, joint, bobChecking, OPENING_CENTS));

    assertThat(transfers).filteredOn(this::isCommitted).hasSize(1);
    assertThat(client.call(joint, Account::getBalanceCents)).isZero();
  }

  @Test
  void rejectedPaymentRollsBackItsDeposit() {
    assertThatThrownBy(() ->
            client.call(
                bank,
                Bank::makePayment,
                asContext(alice),
                asContext(aliceSavings),
                asContext(bobChecking),
                1L))
        .isInstanceOfSatisfying(
            InsufficientFundsException.class,
            exception -> assertThat(exception.getAccountId()).isEqualTo("savings"));
    assertThat(client.call(bobChecking, Account::getBalanceCents)).isZero();
  }

  @Test
  void customerCannotUseAnAccountOfAnother() {
    assertThatThrownBy(() ->
            client.call(
                bob, Customer::transferFunds, asContext(joint), asContext(aliceSavings), 1L))
        .isInstanceOf(OwnershipException.class)
        .hasMessageContainingAll("savings", "Customer/bob", "Customer.transferFunds");
  }

  @Test
  void interestIsPaidOncePerPeriodAcrossAFailover() {
    client.call(aliceSavings, Account::depositFunds, 10_000L);
    cluster.advanceClock(Duration.ofDays(30));
    cluster.awaitLeader(aliceSavings).crash();
    assertThat(client.call(aliceSavings, Account::getBalanceCents)).isEqualTo(10_100);

    cluster.advanceClock(Duration.ofDays(30));
    assertThat(client.call(aliceSavings, Account::getBalanceCents)).isEqualTo(10_201);
  }

  @Test
  void clientCannotCollectInterestEarly() {
    client.call(aliceSavings, Account::depositFunds, 10_000L);
    Ref<SavingsAccount> savings = Ref.of(SavingsAccount.class, "savings");
    assertThatThrownBy(() -> client.call(savings, SavingsAccount::payInterest))
        .hasMessageContaining("not due");
  }

  @Test
  void interestMayExceedTheLimitOfADeposit() {
    Ref<Account> savings = client.call(bob, Customer::openSavingsAccount, "large", BigDecimal.TWO);
    client.call(savings, Account::depositFunds, 1_000_000_000L);
    cluster.advanceClock(Duration.ofDays(30));
    assertThat(client.call(savings, Account::getBalanceCents)).isEqualTo(3_000_000_000L);
  }

  @RepeatedTest(3)
  void balancesMatchTheCommittedTransfersUnderFaults(FaultInjector faults, Random random) {
    Map<Ref<Account>, Long> expected = new HashMap<>(Map.of(joint, OPENING_CENTS));
    faults.startRandomFaults(Fault.CRASH, Fault.PAUSE, Fault.PARTITION, Fault.POWER_LOSS);
    for (int round = 0; round < 60; round++) {
      List<Transfer> transfers =
          Stream.generate(() -> submitRandomTransfer(random)).limit(6).toList();
      if (cluster.awaitOutcome(client.submit(bank, Bank::sumBalances))
          instanceof Outcome.Committed<Long> total) {
        assertThat(total.result()).isEqualTo(OPENING_CENTS);
      }
      for (Transfer transfer : transfers) {
        if (isCommitted(transfer)) {
          expected.merge(transfer.source(), -transfer.cents(), Long::sum);
          expected.merge(transfer.destination(), transfer.cents(), Long::sum);
        }
      }
      expected.forEach((account, cents) ->
          assertThat(cents).isGreaterThanOrEqualTo(account.equals(joint) ? -OVERDRAFT_CENTS : 0));
    }
    faults.healFaults();

    cluster.checkInvariants();
    assertThat(faults.getCounters()).isNotEmpty();
    for (Ref<Account> account : List.of(aliceSavings, bobChecking, joint)) {
      assertThat(client.call(account, Account::getBalanceCents)).isEqualTo(expected.get(account));
    }
  }

  private Transfer submitRandomTransfer(Random random) {
    Ref<Customer> holder = random.nextBoolean() ? alice : bob;
    Ref<Account> personal = holder.equals(alice) ? aliceSavings : bobChecking;
    long cents = random.nextLong(1, 600);
    return random.nextBoolean()
        ? submitTransfer(holder, joint, personal, cents)
        : submitTransfer(holder, personal, joint, cents);
  }

  private Transfer submitTransfer(
      Ref<Customer> holder, Ref<Account> source, Ref<Account> destination, long cents) {
    return new Transfer(
        source,
        destination,
        cents,
        client.submit(
            holder, Customer::transferFunds, asContext(source), asContext(destination), cents));
  }

  private boolean isCommitted(Transfer transfer) {
    Outcome<Void> outcome = cluster.awaitOutcome(transfer.request());
    if (outcome instanceof Outcome.Rejected<Void> rejected) {
      assertThat(rejected.exception()).isInstanceOf(InsufficientFundsException.class);
    }
    return outcome instanceof Outcome.Committed;
  }
}
