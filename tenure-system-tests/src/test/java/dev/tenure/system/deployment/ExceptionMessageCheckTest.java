package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deployments of an exception that computes its message. */
class ExceptionMessageCheckTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          final | ''    | "balance " + account.balance
          ''    | final | "account " + account
          final | ''    | describeCause()
          """)
  void messageThatAClientCannotReproduceIsRefused(
      String classModifier, String methodModifier, String expression) {
    SimulatedCluster cluster = compileVersion("", "", "\"\"").startCluster(1);

    assertThat(compileVersion(classModifier, methodModifier, expression).tryDeploy(cluster))
        .contains("Failure.getMessage uses a context or the cause", "super(...)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''    | "balance " + account.balance
          final | "missing " + missingCents
          """)
  void otherMessageIsDeployed(String classModifier, String expression) {
    SimulatedCluster cluster = compileVersion("", "", "\"\"").startCluster(1);

    assertThat(compileVersion(classModifier, "", expression).tryDeploy(cluster)).isEmpty();
  }

  /** Such a deployment records the time zone rules again. */
  @Test
  void runningVersionCanBeDeployedAgain() {
    CompiledVersion version = compileVersion("final", "", "describeCause()");

    assertThat(version.tryDeploy(version.startCluster(1))).isEmpty();
  }

  private CompiledVersion compileVersion(
      String classModifier, String methodModifier, String expression) {
    return new CompiledVersion(
        directory,
        "",
        "int balance; public void withdraw() { throw new Failure(); }",
        """
        %s class Failure extends RuntimeException {
          Account account; int missingCents;
          public %s String getMessage() { return %s; }
          private String describeCause() { return String.valueOf(getCause()); }
        }
        """
            .formatted(classModifier, methodModifier, expression));
  }
}
