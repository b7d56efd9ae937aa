package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deployment checks the classes in timers, stored outcomes and backlogs like those in fields. */
class QueuedValuesTest {
  private static final String TIMER =
      """
      public interface Job { long getCents(); }
      public record Refund(%s) implements Job { public long getCents() { return (long) (%s); } }
      long refundedCents;
      public void scheduleJob(Job job) { Tenure.scheduleEvent(Duration.ofDays(1), Tenure.getRef(this), Account::runJob, job); }
      public void runJob(Job job) { refundedCents += job.getCents(); }
      public long getRefundedCents() { return refundedCents; }
      """;
  private static final String PUBLISH = "Tenure.publish(\"payments\", id, new Payment(1));";
  private static final String PAYMENT = "record Payment(long amount) {}";

  @TempDir Path directory;

  @Test
  void fieldOfASubtypeInATimerIsNotReplacedInTwoSteps() {
    CompiledVersion first = compileVersion(TIMER.formatted("long dollars", "100 * dollars"));
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "scheduleJob, new Account.Refund(250)");
    compileVersion(TIMER.formatted("long dollars, long cents", "100 * dollars + cents"))
        .deploy(cluster);
    CompiledVersion third = compileVersion(TIMER.formatted("long cents", "cents"));

    assertThat(third.tryDeploy(cluster))
        .contains("Refund.cents would be empty", "--drop Refund.dollars");

    cluster.advanceClock(Duration.ofDays(2));
    cluster.runUntilSettled();
    assertThat(first.call(cluster, "getRefundedCents")).isEqualTo(25_000L);
    third.deploy(cluster, "Refund.dollars");
    compileVersion(TIMER.formatted("long cents", "cents + 0")).deploy(cluster);
  }

  @Test
  void removedFieldOfASubtypeInATimerReturnsOnlyWithItsType() {
    CompiledVersion first = compileVersion(TIMER.formatted("int order, long cents", "cents"));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(TIMER.formatted("int order", "0")).deploy(cluster);

    assertThat(
            compileVersion(TIMER.formatted("int order, double cents", "cents")).tryDeploy(cluster))
        .contains("Refund.cents reuses the name of a removed field of type long");
    first.deploy(cluster);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "static class Overdraft extends RuntimeException {} public void withdraw() { throw new Overdraft(); }",
        "public void withdraw() {}"
      })
  void removedFieldOfAnExceptionReturnsOnlyWithItsType(String intermediateMembers) {
    String members =
        "static class Overdraft extends RuntimeException { %s amount; } public void withdraw() { throw new Overdraft(); }";
    CompiledVersion first = compileVersion(members.formatted("long"));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(intermediateMembers).deploy(cluster, "Overdraft.amount");

    assertThat(compileVersion(members.formatted("double")).tryDeploy(cluster))
        .contains("Overdraft.amount", "long");
    first.deploy(cluster);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        PUBLISH,
        "Object value = new Payment(1); Tenure.publish(\"payments\", id, value);",
        "Tenure.publish(\"payments\", id, List.of(new Payment(1)));",
        "Tenure.publish(\"payments\", id, id.isEmpty() ? new Payment(1) : \"none\");",
        "List.<Object>of(new Payment(1)).forEach(value -> Tenure.publish(\"payments\", id, value));"
      })
  void changedTypeInAMessageNeedsConfirmation(String statements) {
    SimulatedCluster cluster = compilePublisher(PAYMENT, statements).startCluster(1);
    CompiledVersion second = compilePublisher("record Payment(double amount) {}", statements);

    assertThat(second.tryDeploy(cluster))
        .contains("Payment.amount changed from long to double", "--drop messages");

    second.deploy(cluster, "messages");
    compilePublisher("record Payment(double amount) {} int count;", statements).deploy(cluster);
  }

  @Test
  void messageIsComparedWithEveryLaterVersion() {
    SimulatedCluster cluster = compilePublisher(PAYMENT, PUBLISH).startCluster(1);
    compilePublisher("record Payment(long amount, long cents) {}", "new Payment(1, 2);")
        .deploy(cluster);

    assertThat(compilePublisher("record Payment(long cents) {}", PUBLISH).tryDeploy(cluster))
        .contains("Payment.amount was removed, and Payment.cents would be empty");
    assertThat(compilePublisher("", "").tryDeploy(cluster)).contains("Payment was removed");
    compilePublisher("record Payment(@StoredAs(\"amount\") long total) {}", PUBLISH)
        .deploy(cluster);
  }

  @Test
  void removedConstantInAMessageNeedsConfirmation() {
    String declarations = "enum Kind { %s } record Payment(Kind kind) {}";
    String statements = "Tenure.publish(\"payments\", id, new Payment(Kind.CARD));";
    SimulatedCluster cluster =
        compilePublisher(declarations.formatted("CARD, CASH"), statements).startCluster(1);

    assertThat(compilePublisher(declarations.formatted("CARD"), statements).tryDeploy(cluster))
        .contains("Kind.CASH was removed");
  }

  @Test
  void classThatIsNotPublishedCanChange() {
    String statements =
        "new Quote(1); Payment payment = new Payment(1); Tenure.publish(\"payments\", id, payment); Tenure.publish(\"ids\", id, id); Tenure.publish(\"counts\", id, 1L);";
    SimulatedCluster cluster =
        compilePublisher(PAYMENT + "record Quote(long price) {}", statements).startCluster(1);

    compilePublisher(PAYMENT + "record Quote(double price) {}", statements).deploy(cluster);
  }

  private CompiledVersion compilePublisher(String declarations, String statements) {
    return compileVersion(declarations + " public void pay() { " + statements + " }");
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
