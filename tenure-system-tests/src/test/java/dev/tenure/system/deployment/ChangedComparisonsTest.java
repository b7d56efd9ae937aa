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

/** Deployments that add or remove the only {@code ==} for a class of stored values. */
class ChangedComparisonsTest {
  private static final String STATE =
      """
      record Status(String name) { static final Status FROZEN = new Status("frozen"); }
      Status status = Status.FROZEN, previous;
      final Map<Status, Integer> counts = new HashMap<>(Map.of(new Status("open"), 7));
      public void copyStatus() { previous = status; }
      public int getCount() { return counts.get(new Status("open")); }
      """;
  private static final String COMPARISON =
      "public boolean isFrozen() { return status == Status.FROZEN && previous == Status.FROZEN; }";

  @TempDir Path directory;

  @Test
  void firstComparisonOfAStoredConstantNeedsConfirmation() {
    CompiledVersion first = compileVersion(STATE);
    CompiledVersion second = compileVersion(STATE + COMPARISON);
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "copyStatus");

    assertThat(second.tryDeploy(cluster)).asString().contains("--drop", "identity");
  }

  @Test
  void firstComparisonOfATimersArgumentNeedsConfirmation() {
    String members =
        """
        public record Priority(int rank) { static final Priority HIGH = new Priority(3); }
        public void scheduleReview() { Tenure.scheduleEvent(Duration.ofDays(1), Tenure.getRef(this), Account::isHigh, Priority.HIGH); }
        public boolean isHigh(Priority priority) { return priority%s(Priority.HIGH); }
        """;
    SimulatedCluster cluster = compileVersion(members.formatted(".equals")).startCluster(1);

    assertThat(compileVersion(members.formatted("==")).tryDeploy(cluster))
        .contains("--drop identity");
  }

  /** Without a comparison, both initializers store the same bytes. */
  @ParameterizedTest
  @ValueSource(strings = {"Status.FROZEN", "new Status(\"frozen\")"})
  void firstComparisonOfAnEqualStoredInstanceIsRejected(String initializer) {
    String state = STATE.replace("status = Status.FROZEN", "status = " + initializer);
    CompiledVersion first = compileVersion(state);
    CompiledVersion second = compileVersion(state + COMPARISON);
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "copyStatus");
    second.deploy(cluster, "identity");

    assertThatThrownBy(() -> second.call(cluster, "isFrozen"))
        .hasMessageContaining("two instances of Status with equal content");
  }

  @Test
  void firstComparisonOfStringsNeedsConfirmation() {
    String members = "String host, guest; public boolean isHost() { return host%s(guest); }";
    SimulatedCluster cluster = compileVersion(members.formatted(".equals")).startCluster(1);

    assertThat(compileVersion(members.formatted("==")).tryDeploy(cluster))
        .contains("java.lang.String", "--drop identity");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Byte CODE = 3                   | Byte CODE = 4
          Boolean CODE = true             | Boolean CODE = false
          Integer OTHER = 1, CODE = 2     | Integer OTHER = 1, CODE = 1
          Integer OTHER = 1, CODE = 1     | Integer OTHER = 1, CODE = 2
          String CODE = "-".repeat(2)     | String CODE = "--"
          String CODE = "--"              | String CODE = "-".repeat(2)
          String CODE = "a"               | String CODE = "b"
          List<Integer> CODE = List.of(1) | List<Integer> CODE = List.of(2)
          """)
  void changedLiteralOrCachedBoxNeedsConfirmation(String oldFields, String newFields) {
    String members =
        "static final %s; Object code = CODE; public boolean hasCode(Object other) { return code == other; }";
    SimulatedCluster cluster = compileVersion(members.formatted(oldFields)).startCluster(1);
    CompiledVersion second = compileVersion(members.formatted(newFields));

    assertThat(second.tryDeploy(cluster)).contains("--drop Account.CODE");
    second.deploy(cluster, "Account.CODE");
  }

  @Test
  void changedBoxConstantNeedsConfirmation() {
    String members =
        "static final Long UNLIMITED = %dL; Long limit = UNLIMITED; public boolean isUnlimited() { return limit == UNLIMITED; }";
    SimulatedCluster cluster = compileVersion(members.formatted(-1000)).startCluster(1);

    assertThat(compileVersion(members.formatted(-2000)).tryDeploy(cluster))
        .contains("--drop Account.UNLIMITED");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Long UNLIMITED = -1000L                | Long UNLIMITED = -1L
          Integer UNLIMITED = -1                 | Integer UNLIMITED = -2
          Double UNLIMITED = 0.0, UNKNOWN = 0.0  | Double NO_LIMIT = 0.0, UNKNOWN = 0.0
          String UNLIMITED = "-".repeat(2)       | String UNLIMITED = "-".repeat(3)
          """)
  void constantThatLosesItsStoredValuesNeedsConfirmation(String oldFields, String newFields) {
    String members =
        "static final %s; Object limit; public boolean hasLimit(Object other) { return limit == other; }";
    SimulatedCluster cluster = compileVersion(members.formatted(oldFields)).startCluster(1);

    assertThat(compileVersion(members.formatted(newFields)).tryDeploy(cluster))
        .contains("--drop Account.UNLIMITED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1L", "-1000L", "Long.MAX_VALUE"})
  void renamedBoxConstantKeepsItsIdentityBesideAnEqualPrimitive(String value) {
    String members =
        "static final long VALUE = %s; static final Long %s = VALUE; Long limit = %<s; public boolean isUnlimited() { return limit == %<s; }";
    SimulatedCluster cluster =
        compileVersion(members.formatted(value, "UNLIMITED")).startCluster(1);
    CompiledVersion second = compileVersion(members.formatted(value, "NO_LIMIT"));
    assertThat(second.tryDeploy(cluster)).contains("--drop Account.UNLIMITED");
    second.deploy(cluster, "Account.UNLIMITED");

    assertThat(second.call(cluster, "isUnlimited")).isEqualTo(true);
  }

  @Test
  void changedPrimitiveNeedsNoConfirmation() {
    String members =
        """
        static final long MAX_CENTS = %d000;
        Object limit;
        public boolean hasLimit(Object other) { return limit == other; }
        """;
    SimulatedCluster cluster = compileVersion(members.formatted(1)).startCluster(1);

    assertThat(compileVersion(members.formatted(2)).tryDeploy(cluster)).isEmpty();
  }

  @Test
  void mapStaysReadableAfterTheLastComparisonOfItsKeys() {
    CompiledVersion second = compileVersion(STATE);
    SimulatedCluster cluster = compileVersion(STATE + COMPARISON).startCluster(1);
    second.deploy(cluster);

    assertThat(second.call(cluster, "getCount")).isEqualTo(7);
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
