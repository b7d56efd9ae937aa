package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The values of a removed field return only if the operator asks for them. */
class ReusedFieldTest {
  private static final String ROLE =
      """
      String role;
      public void grantRole() { role = "admin"; }
      public String getRole() { return "role " + role; }
      """;

  @TempDir Path directory;

  @Test
  void fieldThatIsAddedAgainNeedsConfirmation() {
    CompiledVersion first = compileVersion(ROLE);
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "grantRole");
    compileVersion("").deploy(cluster);

    assertThat(first.tryDeploy(cluster))
        .contains("--reuse-stored Account.role", "running version with --drop Account.role");
    assertThat(first.tryDeploy(cluster, "Account.role")).contains("--reuse-stored Account.role");

    first.deployReusing(cluster, "Account.role");
    assertThat(first.call(cluster, "getRole")).isEqualTo("role admin");
    compileVersion(ROLE + "int count;").deploy(cluster);
  }

  @Test
  void fieldStartsEmptyAfterTheRunningVersionDropsIt() {
    CompiledVersion first = compileVersion(ROLE);
    CompiledVersion second = compileVersion("");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "grantRole");
    second.deploy(cluster);
    second.deploy(cluster, "Account.role");
    first.deploy(cluster);

    assertThat(first.call(cluster, "getRole")).isEqualTo("role null");
  }

  @Test
  void componentThatIsAddedAgainNeedsConfirmationOrAnotherStoredName() {
    String members =
        "record Grant(int level%s) {} Grant grant; public String getGrant() { return \"\" + grant; }";
    CompiledVersion first =
        compileVersion(
            members.formatted(", String role")
                + "public void grantRole() { grant = new Grant(1, \"admin\"); }");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "grantRole");
    compileVersion(members.formatted("")).deploy(cluster);

    assertThat(first.tryDeploy(cluster)).contains("--reuse-stored Grant.role", "@StoredAs");

    CompiledVersion renamed =
        compileVersion(members.formatted(", @StoredAs(\"role2\") String role"));
    renamed.deploy(cluster);
    assertThat(renamed.call(cluster, "getGrant")).isEqualTo("Grant[level=1, role=null]");
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
