package dev.tenure.system.deployment;

import static dev.tenure.system.Commands.awaitExit;
import static dev.tenure.system.Commands.startTenure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.TenureClient;
import dev.tenure.system.deployment.first.Journal;
import dev.tenure.system.deployment.incompatible.Scrapbook;
import dev.tenure.system.deployment.second.Logbook;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deploys through {@code bin/tenure} to real node processes. */
class DeploymentIT {
  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws Exception {
    awaitExit(startTenure("cluster", "stop", "--data", directory.resolve("cluster")), 0);
  }

  @Test
  void deploymentUnderLoadSurvivesARestartWithTheOldJar() throws Exception {
    startCluster(Journal.class, 0);
    JournalHistory history;
    try (TenureClient client = TenureClient.connect(getDescriptorFile())) {
      history = new JournalHistory(client, new SplittableRandom(1));
      assertThat(history.sendEvent(client).join().getOrThrow()).isEqualTo(1);
      Process deployment = startDeployment(Logbook.class);
      while (!deployment.waitFor(2, TimeUnit.MILLISECONDS)) {
        IntStream.range(0, 2)
            .mapToObj(_ -> history.sendEvent(client))
            .toList()
            .forEach(CompletableFuture::join);
      }
      assertThat(awaitExit(deployment, 0)).contains("runs application version 2");
      assertThat(awaitExit(startDeployment(Scrapbook.class), 1))
          .contains("the cluster keeps its version", "Scrapbook.sheets changed from List<");
    }
    stopCluster();
    startCluster(Journal.class, 0);
    checkVersion(history, 2);
  }

  @Test
  void restartWithAnotherJarKeepsTheStoredVersion() throws Exception {
    startCluster(Journal.class, 0);
    JournalHistory history;
    try (TenureClient client = TenureClient.connect(getDescriptorFile())) {
      history = new JournalHistory(client, new SplittableRandom(1));
    }
    stopCluster();
    assertThat(startCluster(Logbook.class, 1))
        .contains("serves application version 1", "tenure deploy");
    checkVersion(history, 1);
    assertThat(awaitExit(startDeployment(Scrapbook.class), 1))
        .contains("Scrapbook.sheets changed from List<", "Sheet was removed");
    checkVersion(history, 1);
    assertThat(awaitExit(startDeployment(Logbook.class), 0)).contains("runs application version 2");
    checkVersion(history, 2);
  }

  private void checkVersion(JournalHistory history, int expectedVersion) throws Exception {
    try (TenureClient client = TenureClient.connect(getDescriptorFile())) {
      assertThat(history.sendEvent(client).join().getOrThrow()).isEqualTo(expectedVersion);
      history.checkHistory(client, CompletableFuture::join);
    }
  }

  private String startCluster(Class<?> application, int expectedExitCode) throws Exception {
    return awaitExit(
        startTenure(
            "cluster",
            "start",
            "--nodes",
            3,
            "--placement",
            "scatter",
            "--data",
            directory.resolve("cluster"),
            "--app",
            ApplicationJars.writeJar(application, directory)),
        expectedExitCode);
  }

  private Process startDeployment(Class<?> application) throws IOException {
    return startTenure(
        "deploy",
        "--cluster",
        getDescriptorFile(),
        "--app",
        ApplicationJars.writeJar(application, directory));
  }

  private Path getDescriptorFile() {
    return directory.resolve("cluster/cluster.json");
  }
}
