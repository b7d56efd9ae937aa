package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deployments that change static constants which only Java clients compare by identity. */
class ResultConstantsTest {
  private static final String RECORD = "public record Level(int code) {";
  private static final String PLAIN_CLASS =
      "public static final class Level { final int code; Level(int code) { this.code = code; }";
  private static final String CONSTANTS =
      "public static final Level LOW = new Level(1), HIGH = new Level(2); }";
  private static final String METHOD = "public Level getLevel() { return Level.LOW; }";
  private static final String IS_LOW =
      "client.call(Ref.of(Account.class, \"a\"), Account::getLevel) == Account.Level.LOW";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        RECORD + CONSTANTS + METHOD,
        PLAIN_CLASS + CONSTANTS + METHOD,
        RECORD + CONSTANTS + METHOD + "Level level;",
        RECORD + CONSTANTS + METHOD + "public void checkLevel(Level level) {}"
      })
  void renumberingNeedsConfirmation(String members) {
    CompiledVersion first = compileVersion(members);
    SimulatedCluster cluster = first.startCluster(1);
    CompiledVersion renumbered = compileVersion(renumberConstants(members));

    String refusal = renumbered.tryDeploy(cluster);

    assertThat(first.evaluate(cluster, IS_LOW)).isEqualTo(true);
    assertThat(refusal).contains("older Java clients", "--drop Level.HIGH");
    renumbered.deploy(cluster, "Level.HIGH");
  }

  @Test
  void renumberingInAFieldOfAnExceptionNeedsConfirmation() {
    String members =
        RECORD
            + CONSTANTS
            + """
            public static class Alarm extends RuntimeException { final Level level = Level.LOW; }
            public void raiseAlarm() { throw new Alarm(); }
            """;

    assertThat(
            compileVersion(renumberConstants(members))
                .tryDeploy(compileVersion(members).startCluster(1)))
        .contains("--drop Level.HIGH");
  }

  @Test
  void olderClientIgnoresAnAddedFieldOfAConstant() {
    String members = RECORD + CONSTANTS + METHOD;
    CompiledVersion first = compileVersion(members);
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(
            members
                .replace("int code", "String label, int code")
                .replace("new Level(", "new Level(\"a\", "))
        .deploy(cluster);

    assertThat(first.evaluate(cluster, IS_LOW)).isEqualTo(true);
  }

  @Test
  void constantsThatClientsReceiveAsCopiesCanBeRenumbered() {
    String members =
        PLAIN_CLASS
            + "} static final Level LOW = new Level(1), HIGH = new Level(2); public Level getLevel() { return LOW; }";

    compileVersion(renumberConstants(members)).deploy(compileVersion(members).startCluster(1));
  }

  private static String renumberConstants(String members) {
    return members.replace("Level(2)", "Level(3)").replace("Level(1)", "Level(2)");
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
