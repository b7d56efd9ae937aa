package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that catch the exception of a constructor, or of using an unowned context. */
class CaughtExceptionTest {
  @TempDir Path directory;

  @Test
  void timerOfAConstructorThatThrewReachesNoLaterContext() {
    assertThat(readBalanceOfLaterAccount(compileSchedulingConstructor(""))).isEqualTo(0);
  }

  @Test
  void replacementInTheSameEventGetsOnlyTheTimerThatFollowsTheConstructorsException() {
    CompiledVersion version =
        compileSchedulingConstructor(
            """
            Tenure.scheduleEvent(Duration.ofSeconds(3), Ref.of(Account.class, "b"), Account::addAmount, 1);
            new Account("b");
            """);
    SimulatedCluster cluster = version.startCluster(1);
    version.call(cluster, "scheduleCredit");

    assertThat(readBalanceAfterTimers(version, cluster)).isEqualTo(1);
  }

  @Test
  void timerForAnIdWhoseConstructorThrewReachesALaterContext() {
    CompiledVersion version =
        compileVersion(
            """
            int balance;
            Account(String id, int balance) { this.id = id; throw new IllegalStateException(); }
            public int addAmount(int amount) { return balance += amount; }
            public void scheduleCredit() {
              try { new Account("b", -1); } catch (IllegalStateException expected) {}
              Tenure.scheduleEvent(Duration.ofSeconds(3), Ref.of(Account.class, "b"), Account::addAmount, 10);
            }
            """);

    assertThat(readBalanceOfLaterAccount(version)).as("the later account's balance").isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"size = new byte[other.size].length;", "for (int n = other.size; n > 0; ) {}"})
  void limitBehindTheUseOfAnUnownedContextIsNotReached(String statement) {
    CompiledVersion version =
        compileVersion(
            """
            int size = 70 << 20;
            int skippedCount;
            Account member;
            public void adoptAccount(Account other) { member = other; }
            public int getSkippedCount() { return skippedCount; }
            public void copyIfOwned(Account other) { try { %s } catch (OwnershipException e) { skippedCount++; } }
            public void sendCopy(Account other) { Tenure.sendEvent(Tenure.getRef(this), Account::copyIfOwned, other); }
            """
                .formatted(statement));
    SimulatedCluster cluster = version.startCluster(1);
    version.evaluate(cluster, "client.create(Account::new, \"b\")");
    String argument = ", TenureClient.asContext(Ref.of(Account.class, \"b\"))";

    version.call(cluster, "copyIfOwned" + argument);
    version.call(cluster, "sendCopy" + argument);
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(version.call(cluster, "getSkippedCount")).isEqualTo(2);

    version.call(cluster, "adoptAccount" + argument);
    assertThat(version.submit(cluster, "copyIfOwned" + argument))
        .isInstanceOf(Outcome.Refused.class);
  }

  private static Object readBalanceOfLaterAccount(CompiledVersion version) {
    SimulatedCluster cluster = version.startCluster(1);
    version.call(cluster, "scheduleCredit");
    version.evaluate(cluster, "client.<Account, String>create(Account::new, \"b\")");
    return readBalanceAfterTimers(version, cluster);
  }

  private static Object readBalanceAfterTimers(CompiledVersion version, SimulatedCluster cluster) {
    cluster.runFor(Duration.ofSeconds(5));
    return version.evaluate(
        cluster, "client.call(Ref.of(Account.class, \"b\"), Account::addAmount, 0)");
  }

  /** The constructor schedules a credit of 10 and throws, and {@code handler} runs next. */
  private CompiledVersion compileSchedulingConstructor(String handler) {
    return compileVersion(
        """
        int balance;
        Account(String id, int credit) {
          this.id = id;
          Tenure.scheduleEvent(Duration.ofSeconds(3), Tenure.getRef(this), Account::addAmount, credit);
          throw new IllegalStateException();
        }
        public int addAmount(int amount) { return balance += amount; }
        public void scheduleCredit() { try { new Account("b", 10); } catch (IllegalStateException expected) { %s } }
        """
            .formatted(handler));
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
