package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.DuplicateContextException;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.Timer;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EventRunTest {
  private static final ApplicationCode CODE =
      ApplicationLoader.loadClasses(Account.class, SavingsAccount.class);

  private final SerialCluster cluster = new SerialCluster(CODE, false);
  private final TenureClient client = cluster.client;
  private final Ref<Account> account = client.create(Account::new, "a", 10L);

  /** The application under test. */
  @Context
  public static class Account {
    @Id private final String id;
    private final Map<Integer, String> notes = new HashMap<>();
    private long balance;

    public Account(String id, long balance) {
      this.id = id;
      deposit(balance);
    }

    public long getBalance() {
      return balance;
    }

    public String getKind() {
      return "plain";
    }

    public final void deposit(long amount) {
      balance += amount;
      if (balance < 0) {
        throw new IllegalStateException(id + " is overdrawn");
      }
    }

    public Timer transferLater(Ref<Account> target, long amount, Duration delay) {
      Timer timer = Tenure.scheduleEvent(delay, target, Account::deposit, amount);
      deposit(-amount);
      return timer;
    }

    public boolean cancelTransfer(Timer timer) {
      return Tenure.cancelTimer(timer);
    }

    public boolean tryOpenAccount(String newId, long amount) {
      try {
        return new Account(newId, amount).getBalance() == amount;
      } catch (IllegalStateException | DuplicateContextException _) {
        return false;
      }
    }

    public boolean findAccountCatchingEverything(String otherId) {
      try {
        return Tenure.findContext(Account.class, otherId).isPresent();
      } catch (Throwable _) {
        return false;
      }
    }

    public void loopForever() {
      while (true) {
        balance ^= 1;
      }
    }

    public void sendInfiniteLoop() {
      Tenure.sendEvent(Tenure.getRef(this), Account::loopForever);
    }

    public int nestCalls(int depth) {
      return depth == 1 ? 1 : 1 + nestCalls(depth - 1);
    }

    public void writeNotes(int noteCount, String note) {
      for (int index = 0; index < noteCount; index++) {
        notes.put(index, note);
      }
    }

    public void throwError() {
      balance = 0;
      throw new AssertionError("broken");
    }
  }

  /** Shares the id space of its superclass. */
  public static class SavingsAccount extends Account {
    public SavingsAccount(String id) {
      super(id, 0);
    }

    @Override
    public String getKind() {
      return "savings";
    }
  }

  @Test
  void rejectionKeepsGuardsAndDropsEffectsAndFollowUps() {
    assertThatThrownBy(
            () -> client.call(account, Account::transferLater, account, 11L, Duration.ZERO))
        .isInstanceOf(IllegalStateException.class)
        .hasMessage("a is overdrawn");
    assertThat(cluster.describeLastClaims()).contains("Account/a balance ESCROW");
    assertThatThrownBy(() -> client.call(account, Account::throwError))
        .hasMessageContaining("broken");
    assertThat(cluster.getSystemUnits(SystemContexts.OUTBOX)).isEmpty();
    assertThat(client.call(account, Account::getBalance)).isEqualTo(10);
  }

  @Test
  void hierarchySharesIdsAndDispatchesOnTheStoredClass() {
    assertThatThrownBy(() -> client.create(SavingsAccount::new, "a"))
        .isInstanceOf(DuplicateContextException.class)
        .hasMessage("Account/a already exists");
    client.create(SavingsAccount::new, "s");
    assertThat(client.call(Ref.<Account>of(Account.class, "s"), Account::getKind))
        .isEqualTo("savings");
    assertThatThrownBy(() ->
            client.call(Ref.<SavingsAccount>of(SavingsAccount.class, "a"), SavingsAccount::getKind))
        .hasMessageContaining("Account/a is not a SavingsAccount");
  }

  @Test
  void caughtConstructorExceptionCreatesNothing() {
    assertThat(client.call(account, Account::tryOpenAccount, "a", 1L)).isFalse();
    assertThat(client.call(account, Account::tryOpenAccount, "b", -1L)).isFalse();
    assertThat(client.call(account, Account::tryOpenAccount, "b", 1L)).isTrue();
    cluster.checkOwnershipGraph();
  }

  @Test
  void catchingThrowableDoesNotHideACacheMiss() {
    for (int index = 0; index < 10; index++) {
      client.create(Account::new, "b" + index, 0L);
      assertThat(client.call(account, Account::findAccountCatchingEverything, "b" + index))
          .isTrue();
    }
  }

  @Test
  void eventsBeyondALimitAreRefusedWithNoEffect() {
    assertThat(client.call(account, Account::nestCalls, 1_000)).isEqualTo(1_000);
    assertThatThrownBy(() -> client.call(account, Account::nestCalls, 1_001))
        .hasMessageContaining("more than 1000 calls");
    assertThatThrownBy(() -> client.call(account, Account::loopForever))
        .hasMessageContaining("steps");
    assertThatThrownBy(() -> client.call(account, Account::writeNotes, 400, "x".repeat(100_000)))
        .hasMessageContaining("more than " + Transaction.MAX_BYTES + " bytes");
    assertThatThrownBy(() -> client.call(account, Account::writeNotes, Transaction.MAX_UNITS, ""))
        .hasMessageContaining("more than " + Transaction.MAX_UNITS);
    assertThat(client.call(account, Account::getBalance)).isEqualTo(10);
  }

  @Test
  void timerTakesEffectOnceAtItsDueTime() {
    Timer timer = client.call(account, Account::transferLater, account, 3L, Duration.ofSeconds(2));
    byte[] outboxKey = cluster.getSystemUnits(SystemContexts.OUTBOX).getFirst().key();
    cluster.advanceTime(Duration.ofMillis(1_999));
    assertThat(client.call(account, Account::getBalance)).isEqualTo(7);
    cluster.advanceTime(Duration.ofMillis(1));
    assertThat(client.call(account, Account::cancelTransfer, timer)).isFalse();
    for (int shard = 0; shard < SerialCluster.SHARD_COUNT; shard++) {
      cluster.runEvent(shard, EventInput.Origin.FOLLOW_UP, outboxKey);
    }
    assertThat(client.call(account, Account::getBalance)).isEqualTo(10);
  }

  @Test
  void timerIsCancelledFromAnotherShard() {
    Timer timer = client.call(account, Account::transferLater, account, 3L, Duration.ofSeconds(2));
    assertThat(client.call(account, Account::cancelTransfer, timer)).isTrue();
    assertThat(client.call(account, Account::cancelTransfer, timer)).isFalse();
    assertThatThrownBy(() ->
            client.call(
                account, Account::cancelTransfer, new Timer(timer.dueTime(), "99" + timer.id())))
        .hasMessageContaining("not assigned by this cluster");
    cluster.advanceTime(Duration.ofSeconds(2));
    assertThat(client.call(account, Account::getBalance)).isEqualTo(7);
  }

  @Test
  void rejectedFollowUpBecomesADeadLetterThatCanBeRetried() {
    Ref<Account> other = client.create(Account::new, "b", 0L);
    client.call(account, Account::transferLater, other, -3L, Duration.ZERO);
    cluster.advanceTime(Duration.ZERO);
    DeadLetter letter =
        DeadLetter.decode(cluster.getSystemUnits(SystemContexts.DEAD_LETTERS).getFirst());
    assertThat(List.of(letter.target(), letter.method(), letter.reason()))
        .containsExactly(
            "Account/b", "Account.deposit", "java.lang.IllegalStateException: b is overdrawn");
    client.call(other, Account::deposit, 5L);
    for (int shard = 0; shard < SerialCluster.SHARD_COUNT; shard++) {
      cluster.runEvent(
          shard, EventInput.Origin.SYSTEM, SystemEvents.encodeResolveDeadLetter(letter.id(), true));
    }
    cluster.advanceTime(Duration.ZERO);
    assertThat(client.call(other, Account::getBalance)).isEqualTo(2);
    assertThat(cluster.getSystemUnits(SystemContexts.DEAD_LETTERS)).isEmpty();
  }

  @Test
  void followUpBeyondALimitBecomesADeadLetter() {
    client.call(account, Account::sendInfiniteLoop);
    cluster.advanceTime(Duration.ZERO);
    assertThat(
            DeadLetter.decode(cluster.getSystemUnits(SystemContexts.DEAD_LETTERS).getFirst())
                .reason())
        .contains("steps");
  }

  @Test
  void exactReadOfACounterIsAttributedToItsSourceLine() {
    assertThat(client.call(account, Account::getBalance)).isEqualTo(10);
    byte[] unitKey = UnitKeys.createFieldKey(StoredNames.computeId("balance"));
    assertThat(cluster.runner.findExactReadSite(StoredNames.getContextKey(account), unitKey))
        .contains("EventRunTest.java:");
  }

  @Test
  void corruptPayloadIsRejected() {
    byte[] arguments = {0};
    MethodModel cancelTransfer =
        CODE.getSchema().getClasses().getFirst().getMethods().stream()
            .filter(method -> method.getName().equals("cancelTransfer"))
            .findFirst()
            .orElseThrow();
    byte[] payload =
        Invocation.ofCall(StoredNames.getContextKey(account), cancelTransfer, arguments).encode();
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 3_000; trial++) {
      byte[] corrupt = Arrays.copyOf(payload, random.nextInt(1, payload.length + 12));
      corrupt[random.nextInt(corrupt.length)] = (byte) random.nextInt(-2, 20);
      assertThat(cluster.runEvent(EventInput.Origin.CLIENT, corrupt).status())
          .isEqualTo(Completion.Status.REJECTED);
    }
  }
}
