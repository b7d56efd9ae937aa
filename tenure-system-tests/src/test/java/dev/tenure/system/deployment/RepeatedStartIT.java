package dev.tenure.system.deployment;

import static dev.tenure.system.Commands.runTenure;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster start} with a jar that only {@code deploy --drop} can deploy. */
class RepeatedStartIT {
  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws IOException {
    runTenure(0, "cluster", "stop", "--data", directory.resolve("cluster"));
  }

  @Test
  void repeatedStartUndoesNoDeploymentAndAllowsARollback() throws IOException {
    Path firstJar = writeJar("int balance;");
    Path secondJar = writeJar("int credit;");
    Path descriptorFile = directory.resolve("cluster/cluster.json");
    startCluster(firstJar, 0);
    assertThat(startCluster(secondJar, 1)).contains("Account.balance");
    runTenure(
        0, "deploy", "--cluster", descriptorFile, "--app", secondJar, "--drop", "Account.balance");
    runTenure(0, "deploy", "--cluster", descriptorFile, "--app", writeJar("int credit, limit;"));

    assertThat(startCluster(secondJar, 0)).doesNotContain("runs application version");
    // The rollback is attempted, and needs a confirmation too.
    assertThat(startCluster(firstJar, 1)).contains("Account.credit");
  }

  @Test
  void repeatedStartUndoesNoDeploymentIfItFirstFailedBeforeDeploying() throws IOException {
    Path secondJar = writeJar("int balance, credit;");
    Path descriptorFile = directory.resolve("cluster/cluster.json");
    startCluster(writeJar("int balance;"), /* nodeCount= */ 2, 0);
    assertThat(startCluster(secondJar, /* nodeCount= */ 1, 1)).contains("--nodes is 1");
    runTenure(0, "deploy", "--cluster", descriptorFile, "--app", secondJar);
    runTenure(
        0, "deploy", "--cluster", descriptorFile, "--app", writeJar("int balance, credit, limit;"));

    assertThat(startCluster(secondJar, /* nodeCount= */ 2, 0))
        .doesNotContain("runs application version");
  }

  private Path writeJar(String members) {
    return new CompiledVersion(directory, "", members, "").writeJar();
  }

  private String startCluster(Path jar, int expectedExitCode) throws IOException {
    return startCluster(jar, /* nodeCount= */ 1, expectedExitCode);
  }

  private String startCluster(Path jar, int nodeCount, int expectedExitCode) throws IOException {
    Path dataDirectory = directory.resolve("cluster");
    return runTenure(
        expectedExitCode,
        "cluster",
        "start",
        "--nodes",
        nodeCount,
        "--data",
        dataDirectory,
        "--app",
        jar);
  }
}
