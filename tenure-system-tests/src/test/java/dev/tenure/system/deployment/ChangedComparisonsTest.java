package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.system.issues.ExpectedFailure;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  @ExpectedFailure(message = "a stored constant is identical to the constant")
  void constantKeepsItsIdentityBeforeTheFirstComparison() {
    CompiledVersion first = compileVersion(STATE);
    CompiledVersion second = compileVersion(STATE + COMPARISON);
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "copyStatus");
    second.deploy(cluster, "identity");

    assertThat(second.call(cluster, "isFrozen"))
        .as("a stored constant is identical to the constant")
        .isEqualTo(true);
  }

  @Test
  void firstComparisonOfStringsNeedsConfirmation() {
    String members = "String host, guest; public boolean isHost() { return host%s(guest); }";
    SimulatedCluster cluster = compileVersion(members.formatted(".equals")).startCluster(1);

    assertThat(compileVersion(members.formatted("==")).tryDeploy(cluster))
        .contains("java.lang.String", "--drop identity");
  }

  @Test
  @ExpectedFailure(message = "--drop Account.UNLIMITED")
  void changedBoxConstantNeedsConfirmation() {
    String members =
        "static final Long UNLIMITED = %dL; Long limit = UNLIMITED; public boolean isUnlimited() { return limit == UNLIMITED; }";
    SimulatedCluster cluster = compileVersion(members.formatted(-1000)).startCluster(1);

    assertThat(compileVersion(members.formatted(-2000)).tryDeploy(cluster))
        .contains("--drop Account.UNLIMITED");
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
