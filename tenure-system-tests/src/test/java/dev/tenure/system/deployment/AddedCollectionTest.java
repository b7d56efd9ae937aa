package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A collection field in contexts that were created by a version without it. */
class AddedCollectionTest {
  private static final String LAZY_FIELD =
      """
      Set<String> names;
      public boolean isUnassigned() { return names == null; }
      public boolean addName(String name) { if (names == null) names = new HashSet<>(Set.of("admin")); return names.add(name); }
      public void clearNames() { names = new HashSet<>(); }
      """;

  @TempDir Path directory;

  @Test
  void addedFieldIsNullUntilItIsAssigned() {
    CompiledVersion second = compileVersion(LAZY_FIELD);
    SimulatedCluster cluster = compileVersion("").startCluster(1);
    second.deploy(cluster);
    compileVersion(LAZY_FIELD + "int count;").deploy(cluster);

    assertThat(second.call(cluster, "addName, \"admin\"")).isEqualTo(false);
    second.call(cluster, "clearNames");
    assertThat(second.call(cluster, "isUnassigned")).isEqualTo(false);
    assertThat(second.call(cluster, "addName, \"admin\"")).isEqualTo(true);
  }

  @Test
  void addedFieldWithAnEmptyInitializerIsNotNull() {
    CompiledVersion second =
        compileVersion(LAZY_FIELD.replace("> names;", "> names = new HashSet<>();"));
    SimulatedCluster cluster = compileVersion("").startCluster(1);
    second.deploy(cluster);

    assertThat(second.call(cluster, "isUnassigned")).isEqualTo(false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", LAZY_FIELD})
  void restoredFieldIsNullOnlyWhereItWasNeverAssigned(String initialMembers) {
    CompiledVersion lazy = compileVersion(LAZY_FIELD);
    CompiledVersion reduced = compileVersion("");
    SimulatedCluster cluster = compileVersion(initialMembers).startCluster(1);
    lazy.deploy(cluster);
    lazy.call(cluster, "clearNames");
    reduced.deploy(cluster);
    reduced.evaluate(cluster, "client.create(Account::new, \"b\")");
    lazy.deployReusing(cluster, "Account.names");

    assertThat(lazy.call(cluster, "isUnassigned")).isEqualTo(false);
    assertThat(
            lazy.evaluate(
                cluster, "client.call(Ref.of(Account.class, \"b\"), Account::isUnassigned)"))
        .isEqualTo(true);

    reduced.deploy(cluster, "Account.names");
    lazy.deploy(cluster);
    assertThat(lazy.call(cluster, "isUnassigned")).isEqualTo(true);
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
