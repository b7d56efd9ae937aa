package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deployments that change static constants, which stored values may refer to. */
class ChangedConstantsTest {
  private static final String ACCOUNT =
      """
      static final class State { final int code; State(int code) { this.code = code; } }
      static final Object OPEN = new State(0);
      static final Object CLOSED = new State(0);
      Object state = CLOSED;
      public String getState() { return state == OPEN ? "open" : state == CLOSED ? "closed" : "other"; }
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"new State(0)", "LocalDate.of(2000, 1, 1)"})
  void renameAmongEqualConstantsNeedsStoredAs(String initializer) {
    String members = ACCOUNT.replace("new State(0)", initializer);
    String renamed = members.replace("CLOSED", "ENDED");
    CompiledVersion first = compileVersion(members);
    SimulatedCluster cluster = first.startCluster(1);

    assertThat(compileVersion(renamed).tryDeploy(cluster))
        .contains("@StoredAs", "--drop Account.CLOSED");
    compileVersion(
            renamed.replace(
                "static final Object ENDED", "@StoredAs(\"CLOSED\") static final Object ENDED"))
        .deploy(cluster);
    assertThat(first.call(cluster, "getState")).isEqualTo("closed");

    compileVersion(renamed).deploy(cluster, "Account.CLOSED", "Account.ENDED");
    assertThatThrownBy(() -> first.call(cluster, "getState"))
        .hasMessageContaining("with equal content are compared with ==");
  }

  @Test
  void changedContentOfAComparedConstantNeedsConfirmation() {
    String members = ACCOUNT.replace("CLOSED = new State(0)", "CLOSED = new State(1)");
    SimulatedCluster cluster = compileVersion(members).startCluster(1);

    assertThat(compileVersion(members.replace("State(1)", "State(2)")).tryDeploy(cluster))
        .contains("--drop Account.CLOSED");
  }

  @Test
  void changeThatARenamedConstantDoesNotSurviveNeedsConfirmation() {
    String unlabeled = ACCOUNT.replace("CLOSED = new State(0)", "CLOSED = new State(1)");
    String members =
        unlabeled.replace("final int code;", "final int code; final String label = \"a\";");
    String renamed = members.replace("CLOSED", "ENDED");
    SimulatedCluster cluster = compileVersion(members).startCluster(1);
    compileVersion(renamed).deploy(cluster, "Account.CLOSED");

    assertThat(compileVersion(unlabeled.replace("CLOSED", "ENDED")).tryDeploy(cluster))
        .contains("--drop Account.ENDED");
    assertThat(
            compileVersion(renamed + "static final Object FROZEN = new State(1);")
                .tryDeploy(cluster))
        .contains("--drop Account.FROZEN");
  }

  @Test
  void constantWithUniqueContentSurvivesAConfirmedRename() {
    String members = ACCOUNT.replace("CLOSED = new State(0)", "CLOSED = new State(1)");
    CompiledVersion first = compileVersion(members);
    SimulatedCluster cluster = first.startCluster(1);
    CompiledVersion renamed = compileVersion(members.replace("CLOSED", "ENDED"));
    assertThat(renamed.tryDeploy(cluster)).contains("@StoredAs", "--drop Account.CLOSED");
    renamed.deploy(cluster, "Account.CLOSED");

    assertThat(first.call(cluster, "getState")).isEqualTo("closed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "new State(1)"})
  void changeThatLeavesOnlyAnotherEqualConstantNeedsConfirmation(String initializer) {
    String changed = ACCOUNT.replace("CLOSED = new State(0)", "CLOSED = " + initializer);

    assertThat(compileVersion(changed).tryDeploy(compileVersion(ACCOUNT).startCluster(1)))
        .contains("--drop Account.CLOSED")
        .doesNotContain("--drop Account.OPEN");
  }

  @ParameterizedTest
  @ValueSource(strings = {"new State(0)", "new State(2)"})
  void renumberedConstantNeedsConfirmation(String initializer) {
    String members = ACCOUNT.replace("CLOSED = new State(0)", "CLOSED = new State(1)");
    String renumbered =
        ACCOUNT
            .replace("OPEN = new State(0)", "OPEN = new State(1)")
            .replace("CLOSED = new State(0)", "CLOSED = " + initializer);

    assertThat(compileVersion(renumbered).tryDeploy(compileVersion(members).startCluster(1)))
        .contains("--drop Account.CLOSED");
  }

  /** The second version removes {@code CLOSED}, as a rollback would, or renumbers it. */
  @ParameterizedTest
  @ValueSource(strings = {"null", "new State(2)"})
  void contentOfAnEarlierVersionsConstantNeedsConfirmation(String initializer) {
    CompiledVersion first =
        compileVersion(ACCOUNT.replace("CLOSED = new State(0)", "CLOSED = new State(1)"));
    String changed = ACCOUNT.replace("CLOSED = new State(0)", "CLOSED = " + initializer);
    String reused = changed + "static final Object FROZEN = new State(1);";
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(changed).deploy(cluster, "Account.CLOSED");
    first.deploy(cluster, "Account.CLOSED");
    assertThat(first.call(cluster, "getState")).isEqualTo("closed");
    compileVersion(changed + "int count;").deploy(cluster, "Account.CLOSED");
    compileVersion(changed).deploy(cluster, "Account.count");

    assertThat(compileVersion(reused).tryDeploy(cluster)).contains("--drop Account.CLOSED");

    compileVersion(reused).deploy(cluster, "Account.CLOSED");
    compileVersion(reused + "int limit;").deploy(cluster);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MEDIUM = #2, HIGH = #3          | HIGH = #2
          MEDIUM = List.of(#2), HIGH = #3 | HIGH = #2
          MEDIUM = Optional.of(#2)        | LOW = Optional.of(#2), MEDIUM = Optional.of(#3)
          """)
  void contentThatAnotherConstantTakesOverNeedsConfirmation(String previous, String next) {
    assertThat(compileConstants(next).tryDeploy(compileConstants(previous).startCluster(1)))
        .contains("--drop Account.MEDIUM");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALL = List.of(#1, #2) | LEVELS = List.of(#1, #2)
          ALL = List.of(#1, #2) | LOW = #1, ALL = List.of(LOW, #2)
          """)
  void renamedOrExtractedPartNeedsConfirmation(String previous, String next) {
    SimulatedCluster cluster = compileConstants(previous).startCluster(1);
    CompiledVersion second = compileConstants(next);

    assertThat(second.tryDeploy(cluster)).contains("--drop Account.ALL");
    second.deploy(cluster, "Account.ALL");
  }

  @Test
  void elementOfAConstantListSurvivesAConfirmedInsertion() {
    String members =
        """
        static final class State { final int code; State(int code) { this.code = code; } }
        static final List<State> STATES = List.of(new State(1));
        State state = STATES.getLast();
        public String getState() { return state == STATES.getLast() ? "last" : "other"; }
        """;
    CompiledVersion first = compileVersion(members);
    SimulatedCluster cluster = first.startCluster(1);
    CompiledVersion second = compileVersion(members.replace("List.of(", "List.of(new State(0), "));
    assertThat(second.tryDeploy(cluster)).contains("--drop Account.STATES");
    second.deploy(cluster, "Account.STATES");

    assertThat(first.call(cluster, "getState")).isEqualTo("last");
  }

  @Test
  void addedFieldThatChangesAConstantNeedsConfirmation() {
    String labeled =
        ACCOUNT
            .replace(
                "State(int code) {",
                "final String label; State(int code, String label) { this.label = label;")
            .replace("State(0)", "State(0, \"x\")");

    assertThat(compileVersion(labeled).tryDeploy(compileVersion(ACCOUNT).startCluster(1)))
        .contains("--drop Account.CLOSED");
  }

  @Test
  void renumberingBesideARemovedFieldNeedsConfirmation() {
    String members =
        """
        record Rank(int number%s) {}
        record Level(Rank rank) { static final Level MEDIUM = new Level(new Rank(%s)), HIGH = new Level(new Rank(%s)); }
        Level level = Level.MEDIUM;
        public boolean isHigh() { return level == Level.HIGH; }
        """;
    CompiledVersion first = compileVersion(members.formatted(", int weight", "2, 20", "3, 30"));
    SimulatedCluster cluster = first.startCluster(1);

    String failure = compileVersion(members.formatted("", "1", "2")).tryDeploy(cluster);

    assertThat(first.call(cluster, "isHigh")).isEqualTo(false);
    assertThat(failure).contains("--drop Level.MEDIUM");
  }

  /** In {@code declarators}, {@code #1} stands for {@code new State(1)}. */
  private CompiledVersion compileConstants(String declarators) {
    return compileVersion(
        ACCOUNT
            + "static final Object "
            + declarators.replaceAll("#([0-9])", "new State($1)")
            + ";");
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
