package dev.tenure.system.deployment;

import static dev.tenure.system.Commands.runTenure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.transport.ClusterDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster start} never deploys. */
class RepeatedStartIT {
  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws IOException {
    runTenure(0, "cluster", "stop", "--data", directory.resolve("cluster"));
  }

  @Test
  void startAcceptsOnlyTheRunningJarAndThatOfTheLastSuccessfulStart() throws IOException {
    Path firstJar = writeJar("int balance;");
    Path secondJar = writeJar("int balance, credit;");
    Path thirdJar = writeJar("int balance, credit, limit;");
    startCluster(firstJar, 0);
    assertThat(startCluster(secondJar, 1))
        .contains("serves application version 1", "tenure deploy");

    // The start command knows nothing of a deployment through a copy of the descriptor.
    Path descriptorCopy = directory.resolve("cluster.json");
    ClusterDescriptor.read(directory.resolve("cluster/cluster.json")).write(descriptorCopy);
    runTenure(0, "deploy", "--cluster", descriptorCopy, "--app", secondJar);
    runTenure(0, "deploy", "--cluster", descriptorCopy, "--app", thirdJar);

    startCluster(firstJar, 0);
    assertThat(startCluster(secondJar, 1)).contains("serves application version 3");
    startCluster(thirdJar, 0);
    assertThat(startCluster(firstJar, 1)).contains("serves application version 3");
  }

  private Path writeJar(String members) {
    return new CompiledVersion(directory, "", members, "").writeJar();
  }

  private String startCluster(Path jar, int expectedExitCode) throws IOException {
    Path dataDirectory = directory.resolve("cluster");
    return runTenure(
        expectedExitCode, "cluster", "start", "--nodes", 1, "--data", dataDirectory, "--app", jar);
  }
}
