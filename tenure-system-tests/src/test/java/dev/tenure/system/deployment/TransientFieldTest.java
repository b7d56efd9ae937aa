package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tenure stores and sends {@code transient} fields, which a deployment has to confirm. */
class TransientFieldTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s String secret;",
        "static class Login { %s String secret; } Login login;",
        "public static class Login { %s String secret; } public Login getLogin() { return null; }",
        "static class Base { %s String secret; } static final class Login extends Base {} Login login;"
      })
  void addedModifierNeedsConfirmationOnce(String members) {
    SimulatedCluster cluster = compileVersion(members.formatted("")).startCluster(1);
    CompiledVersion second = compileVersion(members.formatted("transient"));

    assertThat(second.tryDeploy(cluster)).contains(".secret", "--drop transient");

    second.deploy(cluster, "transient");
    compileVersion(members.formatted("transient") + "int count;").deploy(cluster);
  }

  @Test
  void fieldNeedsConfirmationOnlyOnceItsClassIsStored() {
    String members =
        "static class Cache { transient int size; } public int getSize() { return new Cache().size; }";
    SimulatedCluster cluster = compileVersion("").startCluster(1);
    compileVersion(members).deploy(cluster);

    assertThat(compileVersion(members + "Cache cache;").tryDeploy(cluster))
        .contains("Cache.size", "--drop transient");
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
