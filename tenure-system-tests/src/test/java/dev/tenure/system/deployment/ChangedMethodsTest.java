package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.client.Outcome;
import dev.tenure.client.UnreadableResultException;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pending timers and older clients across a deployment. */
class ChangedMethodsTest {
  private static final String TIMER =
      """
      long paid;
      public long getPaid() { return paid; }
      public void schedule() { Tenure.scheduleEvent(Duration.ofDays(1), Tenure.getRef(this), Account::pay, new Payment(100)); }
      public void pay(Payment payment) { paid += payment.amount(); }
      """;
  private static final String PAYMENT = "record Payment(long amount) {}";

  @TempDir Path directory;

  @Test
  void renamedComponentOfAnArgumentIsRefusedAndNeverReadAsZero() {
    CompiledVersion first = compile(TIMER, PAYMENT);
    CompiledVersion second =
        compile(TIMER.replace("amount", "cents"), PAYMENT.replace("amount", "cents"));
    SimulatedCluster cluster = startWithTimer(first);

    assertThat(second.tryDeploy(cluster))
        .contains("Payment.amount was removed", "Account.pay takes a app.Payment");
    second.deploy(cluster, "Payment.amount", "Account.pay");

    assertThatThrownBy(() -> first.call(cluster, "pay, new Payment(100)"))
        .hasMessageContaining("result of Account.pay differ");
    fireTimers(cluster);
    assertThat(cluster.listDeadLetters()).hasSize(1);
    assertThat(second.call(cluster, "getPaid")).isEqualTo(0L);
  }

  @Test
  void swappedParametersAreFoundInTheLocalVariableTable() {
    String members =
        """
        String route;
        public void schedule() { Tenure.scheduleEvent(Duration.ofDays(1), Tenure.getRef(this), Account::put, 1L, "x", "y"); }
        public String put(long amount, %s) { return route = from + to; }
        """;
    CompiledVersion first =
        new CompiledVersion(directory, "", members.formatted("String from, String to"), "", "-g");
    CompiledVersion second =
        new CompiledVersion(directory, "", members.formatted("String to, String from"), "", "-g");
    SimulatedCluster cluster = startWithTimer(first);

    assertThat(second.tryDeploy(cluster)).contains("changed the position of its parameter 'from'");
    second.deploy(cluster, "Account.put");

    assertThatThrownBy(() -> first.call(cluster, "put, 1L, \"x\", \"y\""))
        .hasMessageContaining("Account.put differ");
    assertThat(second.call(cluster, "put, 1L, \"x\", \"y\"")).isEqualTo("yx");
  }

  @Test
  void renameOverTwoDeploymentsIsFound() {
    SimulatedCluster cluster = startWithTimer(compile(TIMER, PAYMENT));
    compile(TIMER.replace("(100)", "(100, 100)"), "record Payment(long amount, long cents) {}")
        .deploy(cluster);
    assertThat(
            compile(TIMER.replace("amount", "cents"), "record Payment(long cents) {}")
                .tryDeploy(cluster))
        .contains("Account.pay takes a app.Payment");
  }

  @Test
  void declaredRenamesKeepTimersAndClients() {
    CompiledVersion first = compile(TIMER, PAYMENT);
    SimulatedCluster cluster = startWithTimer(first);
    compile(
            TIMER
                .replace("::pay", "::settle")
                .replace("public void pay", "@StoredAs(\"pay\") public void settle")
                .replace("amount", "cents"),
            "record Payment(@StoredAs(\"amount\") long cents) {}")
        .deploy(cluster);
    checkTimerAndClient(cluster, first);
  }

  @Test
  void methodMovedToASuperclassAndBackIsTheSameMethod() {
    CompiledVersion first = compile(TIMER, PAYMENT);
    CompiledVersion second =
        new CompiledVersion(
            directory,
            "extends Ledger",
            "public long getPaid() { return paid; }",
            PAYMENT
                + "abstract class Ledger { long paid; public void pay(Payment payment) { paid += payment.amount(); } }");
    SimulatedCluster cluster = startWithTimer(first);
    second.deploy(cluster);
    checkTimerAndClient(cluster, first);
    first.deploy(cluster);
    second.call(cluster, "pay, new Payment(1)");
    assertThat(first.call(cluster, "getPaid")).isEqualTo(106L);
  }

  @Test
  void renamedTimerMethodIsRefusedAndItsDeadLettersNameIt() {
    CompiledVersion first = compile(TIMER, PAYMENT);
    CompiledVersion second =
        compile(TIMER.replace("::pay", "::settle").replace("void pay", "void settle"), PAYMENT);
    SimulatedCluster cluster = startWithTimer(first);

    assertThat(second.tryDeploy(cluster)).contains("Account.pay was removed", "@StoredAs(\"pay\")");
    second.deploy(cluster, "Account.pay");

    fireTimers(cluster);
    assertThat(cluster.listDeadLetters())
        .extracting(DeadLetter::method)
        .containsExactly("Account.pay");
  }

  @Test
  void methodOfATimerThatAnEarlierVersionScheduledCannotBeRemoved() {
    SimulatedCluster cluster = startWithTimer(compile(TIMER, PAYMENT));
    compile("long paid; public void pay(Payment payment) {}", PAYMENT).deploy(cluster);
    assertThat(compile("long paid;", "").tryDeploy(cluster))
        .contains("Account.pay was removed")
        .doesNotContain("getPaid");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long get() { return 12; }                          | double get() { return 12.5; }                       | get
          List<Long> get() { return List.of(1L); }           | List<Double> get() { return List.of(1.5); }         | get
          Receipt get() { return null; }                     | void get() {}                                       | get
          void put(List<Long> values) {}                     | void put(List<Double> values) {}                    | put, List.of(1L)
          void put(String from, String to) {}                | void put(String to, String from) {}                 | put, "x", "y"
          record Sum(long net, long tax) {} public Sum get() { return null; } | record Sum(long net) {} public Sum get() { return null; } | get
          """)
  void clientThatWouldMisreadOrBeMisreadIsRejected(String before, String after, String call) {
    CompiledVersion first = compile("public " + before, "record Receipt() {}");
    CompiledVersion second = compile("public " + after, "record Receipt() {}");
    SimulatedCluster cluster = first.startCluster(1);

    second.deploy(cluster);
    assertThat(first.submit(cluster, call))
        .isInstanceOfSatisfying(
            Outcome.Rejected.class,
            rejected ->
                assertThat(rejected.exception())
                    .hasMessageContaining("differ between the caller's classes"));

    first.deploy(cluster);
    assertThat(first.submit(cluster, call)).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void clientFindsClassesInAnotherClassPathEntry() throws IOException {
    CompiledVersion version =
        compile(
            "public Receipt pay(int kind) { if (kind == 0) throw new Overdraft(); return kind == 1 ? new Paid() : new Owed(); }",
            """
            interface Receipt {}
            record Paid() implements Receipt {}
            @StoredAs("app.Due") record Owed() implements Receipt {}
            class Overdraft extends RuntimeException {}
            """);
    version.moveToSecondClassPathEntry("Receipt", "Paid", "Owed", "Overdraft");
    SimulatedCluster cluster = version.startCluster(1);

    assertThat(version.call(cluster, "pay, 1")).hasToString("Paid[]");
    assertThat(version.call(cluster, "pay, 2")).hasToString("Owed[]");
    assertThatThrownBy(() -> version.call(cluster, "pay, 0")).hasToString("app.Overdraft");
  }

  @Test
  void storedOutcomeIsNotReadAsAnotherResultType() {
    String call =
        "client.withIdempotencyKey(\"k\").call(Ref.of(Account.class, \"a\"), Account::get)";
    CompiledVersion first = compile("long count; public long get() { return count += 12; }", "");
    CompiledVersion second = compile("long count; public double get() { return count += 12; }", "");
    SimulatedCluster cluster = first.startCluster(1);
    first.evaluate(cluster, call);
    second.deploy(cluster);

    assertThat(first.evaluate(cluster, call)).isEqualTo(12L);
    assertThatThrownBy(() -> second.evaluate(cluster, call))
        .isInstanceOf(UnreadableResultException.class);
  }

  @Test
  void clientOfAVersionThatWasNeverDeployedIsRejected() {
    SimulatedCluster cluster = compile("public long get() { return 12; }", "").startCluster(1);
    assertThatThrownBy(() -> compile("public double get() { return 12; }", "").call(cluster, "get"))
        .hasMessageContaining("result of Account.get differ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Status get() { count++; return Status.%s; }",
        "Shape get() { count++; return new %s(); }"
      })
  void eventWithAnUnreadableResultIsCommitted(String method) {
    String members = "int count; public int getCount() { return count; } public " + method;
    CompiledVersion first =
        compile(
            members.formatted("Old"),
            "enum Status { Old } interface Shape {} record Old() implements Shape {}");
    SimulatedCluster cluster = first.startCluster(1);
    compile(
            members.formatted("New"),
            "enum Status { Old, New } interface Shape {} record Old() implements Shape {} record New() implements Shape {}")
        .deploy(cluster);

    Outcome<?> outcome = first.submit(cluster, "get");

    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    assertThatThrownBy(outcome::getOrThrow)
        .isInstanceOf(UnreadableResultException.class)
        .hasMessageContaining("committed");
    assertThat(first.call(cluster, "getCount")).isEqualTo(1);
  }

  @Test
  void declaredRenamesOfSubtypesAndExceptionsDecodeInEveryVersion() {
    List<CompiledVersion> versions =
        Stream.of("A", "B", "C")
            .map(suffix ->
                compile(
                    "public Shape get() { return new Circle#(3); } public void fail() { throw new Declined#(); }"
                        .replace("#", suffix),
                    """
                    interface Shape {}
                    @StoredAs("app.CircleA") record Circle#(int radius) implements Shape {}
                    @StoredAs("app.DeclinedA") class Declined# extends RuntimeException {}
                    """
                        .replace("#", suffix)))
            .toList();
    SimulatedCluster cluster = versions.getFirst().startCluster(1);
    for (int deployed : List.of(1, 2, 0)) {
      versions.get(deployed).deploy(cluster);
      for (int index = 0; index < versions.size(); index++) {
        CompiledVersion client = versions.get(index);
        char suffix = "ABC".charAt(index);
        assertThat(client.call(cluster, "get")).hasToString("Circle" + suffix + "[radius=3]");
        assertThatThrownBy(() -> client.call(cluster, "fail"))
            .matches(thrown -> thrown.getClass().getName().equals("app.Declined" + suffix));
      }
    }
  }

  @Test
  void exceptionKeepsItsClassAndItsReadableFields() {
    String declarations =
        "enum Cause { %s } class Declined extends RuntimeException { final Cause kind; final int code; Declined(Cause kind, int code) { this.kind = kind; this.code = code; } }";
    String members = "public void fail() { throw new Declined(Cause.%s, 7); }";
    CompiledVersion first = compile(members.formatted("OLD"), declarations.formatted("OLD"));
    SimulatedCluster cluster = first.startCluster(1);
    compile(members.formatted("NEW"), declarations.formatted("OLD, NEW")).deploy(cluster);

    assertThatThrownBy(() -> first.call(cluster, "fail"))
        .hasFieldOrPropertyWithValue("code", 7)
        .satisfies(thrown ->
            assertThat(thrown.getSuppressed())
                .singleElement()
                .asString()
                .contains("Cause has no constant"));
  }

  private static SimulatedCluster startWithTimer(CompiledVersion version) {
    SimulatedCluster cluster = version.startCluster(1);
    version.call(cluster, "schedule");
    return cluster;
  }

  private static void fireTimers(SimulatedCluster cluster) {
    cluster.advanceClock(Duration.ofDays(2));
    cluster.runUntilSettled();
  }

  private static void checkTimerAndClient(SimulatedCluster cluster, CompiledVersion client) {
    client.call(cluster, "pay, new Payment(5)");
    fireTimers(cluster);
    assertThat(client.call(cluster, "getPaid")).isEqualTo(105L);
  }

  private CompiledVersion compile(String members, String declarations) {
    return new CompiledVersion(directory, "", members, declarations);
  }
}
