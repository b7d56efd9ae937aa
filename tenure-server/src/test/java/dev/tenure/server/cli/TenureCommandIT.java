package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.server.Account;
import dev.tenure.server.TestApplication;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code bin/tenure} as a user does, from another directory and with relative paths. */
class TenureCommandIT {
  private static final String START = "cluster start --nodes 3 --app application.jar --data data";

  @TempDir Path temporaryDirectory;
  private Path workingDirectory;

  @BeforeEach
  void writeApplication() throws IOException {
    workingDirectory = Files.createDirectory(temporaryDirectory.resolve("name with spaces"));
    TestApplication.writeJar(workingDirectory);
  }

  @AfterEach
  void killRemainingNodes() throws IOException {
    if (Files.exists(getDescriptorFile())) {
      openCluster().close();
    }
  }

  @Test
  void startsRestartsAndStopsCluster() throws Exception {
    assertThat(
            runCommand(
                0, START + " --placement scatter --disable escrow,hand-down --jvm-option=-Xmx200m"))
        .contains("Started 3 of 3 nodes");
    Ref<Account> account;
    try (TenureClient client = TenureClient.connect(getDescriptorFile())) {
      account = client.create(Account::new, "a");
      client.call(account, Account::deposit, 5L);
    }
    assertThat(runCommand(1, START + " --placement ownership"))
        .contains("was created with scatter");
    assertThat(
            runCommand(
                1,
                "node --app application.jar --data data/node-0 --credentials data/credentials --address "
                    + readNodeEntry(0).get("address").asString()))
        .contains("the data directory data/node-0 is in use by another process");

    JsonNode survivor = readNodeEntry(0);
    assertThat(Path.of(survivor.get("data_directory").asString())).isNotEmptyDirectory();
    openCluster().getNode(1).kill();
    assertThat(runCommand(0, START)).contains("Started 1 of 3 nodes");
    assertThat(readNodeEntry(0)).isEqualTo(survivor);
    ProcessHandle restarted = ProcessHandle.of(readNodeEntry(1).get("pid").asLong()).orElseThrow();
    assertThat(restarted.info().commandLine().orElseThrow())
        .contains("--placement=scatter", "--disable=escrow,hand-down", "-Xmx200m");

    assertThat(runCommand(0, "cluster stop --data data")).contains("Stopped 3 of 3 nodes");
    assertThat(openCluster().getNodes()).noneMatch(LocalNode::isRunning);
    runCommand(0, START);
    try (TenureClient client = TenureClient.connect(getDescriptorFile())) {
      assertThat(client.call(account, Account::deposit, 1L)).isEqualTo(6);
    }
  }

  @Test
  void restartExcludesOtherCommandsUntilItIsInterrupted() throws Exception {
    runCommand(0, START);
    // With a node down, the restart waits without end, and changes nothing.
    openCluster().getNode(2).kill();
    Process restart =
        Launcher.startCommand(
            workingDirectory,
            "cluster restart --data data --timeout 600",
            workingDirectory.resolve("restart.txt"));
    try (FileChannel lockFile =
        FileChannel.open(workingDirectory.resolve("data/launch.lock"), StandardOpenOption.WRITE)) {
      await().atMost(Duration.ofMinutes(1)).until(() -> isLocked(lockFile));
      for (String command : List.of("grow --add 1", "stop")) {
        assertThat(runCommand(1, "cluster " + command + " --data data"))
            .contains("is in use by another process");
      }

      restart.destroy();

      await().atMost(Duration.ofMinutes(1)).until(() -> !isLocked(lockFile));
    } finally {
      restart.destroyForcibly();
    }
    assertThat(runCommand(0, "cluster stop --data data")).contains("Stopped 2 of 3 nodes");
  }

  @Test
  void warningsOfTheJvmGoToStandardError() throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("tenure.home"), "bin/tenure").toString(), "--help");
    builder
        .environment()
        .put(
            "TENURE_JAVA_OPTIONS",
            "-XX:AOTCache=" + workingDirectory.getParent().resolve("absent.aot"));
    Process process = builder.start();

    assertThat(process.getInputStream()).asString(StandardCharsets.UTF_8).startsWith("Usage");
    assertThat(process.getErrorStream()).asString(StandardCharsets.UTF_8).contains("[aot");
  }

  @Test
  void listsRetriesAndDiscardsDeadLetters() throws Exception {
    runCommand(0, START);
    try (TenureClient client = TenureClient.connect(getDescriptorFile())) {
      Ref<Account> sender = client.create(Account::new, "a");
      Ref<Account> receiver = Ref.of(Account.class, "b");
      client.call(sender, Account::sendDeposits, receiver, 40);
      List<String> letters = awaitDeadLetters(40);
      assertThat(letters.getFirst()).contains("Account.deposit", "Account/b does not exist");
      List<String> names =
          letters.stream().map(row -> row.replaceFirst("(\\S+) +(\\S+).*", "$1 $2")).toList();

      client.create(Account::new, "b");
      assertThat(runCommand(1, "dead-letters retry --cluster data/cluster.json 0 abc"))
          .contains("'abc' is not the id of a dead letter");
      runCommand(0, "dead-letters retry --cluster data/cluster.json " + names.get(0));
      runCommand(0, "dead-letters discard --cluster data/cluster.json " + names.get(1));
      assertThat(runCommand(1, "dead-letters retry --cluster data/cluster.json " + names.get(0)))
          .contains("no dead letter")
          .doesNotContain("\tat ");
      awaitDeadLetters(38);
      long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      while (client.call(receiver, Account::deposit, 0L) == 0
          && System.nanoTime() - deadlineNs < 0) {
        Thread.sleep(50);
      }
      assertThat(client.call(receiver, Account::deposit, 0L)).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "cluster start --nodes 3 --app missing.jar --data data | 1 | missing.jar",
        "cluster start --nodes 0 --app application.jar --data data | 1 | must be positive, got 0",
        START + " --disable escro | 1 | escro",
        START + " --placement random | 2 | --placement",
        "cluster stop --data data | 1 | is not the directory of a cluster",
        "node --app application.jar --data data --credentials absent | 1 | credentials from absent",
      })
  void explainsInvalidInputAndCreatesNothing(String arguments, int exitCode, String message)
      throws Exception {
    assertThat(runCommand(exitCode, arguments)).contains(message).doesNotContain("\tat ");
    assertThat(workingDirectory.resolve("data")).doesNotExist();
  }

  private List<String> awaitDeadLetters(int expectedCount) throws Exception {
    List<String> rows = List.of();
    for (int attempt = 0; attempt < 60 && rows.size() != expectedCount; attempt++) {
      rows =
          runCommand(0, "dead-letters list --cluster data/cluster.json")
              .lines()
              .filter(row -> row.contains("Account/b"))
              .toList();
    }
    assertThat(rows).hasSize(expectedCount);
    return rows;
  }

  private static boolean isLocked(FileChannel file) throws IOException {
    try (FileLock lock = file.tryLock()) {
      return lock == null;
    }
  }

  private Path getDescriptorFile() {
    return workingDirectory.resolve("data/cluster.json");
  }

  private LocalCluster openCluster() throws IOException {
    return LocalCluster.openExisting(workingDirectory.resolve("data"));
  }

  private JsonNode readNodeEntry(int id) {
    return JsonMapper.shared().readTree(getDescriptorFile()).get("nodes").get(id);
  }

  private String runCommand(int expectedExitCode, String arguments) throws Exception {
    return Launcher.runCommand(workingDirectory, expectedExitCode, arguments);
  }
}
