package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.Generations;
import dev.tenure.core.placement.ReplicaReport;
import dev.tenure.server.Account;
import dev.tenure.server.storage.BootMarker;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.server.topology.RecoveryPlan;
import dev.tenure.transport.ClusterDescriptor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Power loss, damaged files and {@code tenure recover}, on real processes. */
class DiskRecoveryIT {
  private static final String DAMAGED_ID = "the-account-in-the-damaged-frame";
  private static final String DAMAGED_ZONE = "the-zone-in-the-damaged-map";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  @Test
  void twoRebootedNodesOfThreeServeOnceTheirDisksAreDeclaredIntact() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 3)) {
      cluster.foundCluster();
      cluster.awaitHealth();
      createAccount(cluster, "a");
      losePower(cluster);
      cluster.startNode(0, Map.of());
      cluster.startNode(1, Map.of());
      awaitProblem(cluster, "unverified until [" + cluster.addresses.getLast() + "]", 2);

      assertThat(cluster.runCommand(0, "recover --disks-intact")).contains("Nothing was discarded");

      assertThat(readBalance(cluster, "a")).isEqualTo(5);
      assertThat(cluster.runCommand(1, "status --check")).contains("has 2 of 3 current voters");
    }
  }

  @Test
  void recoveryWhoseSurvivorFailsLeavesTheOtherReplicaIntact() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 3)) {
      cluster.foundCluster();
      cluster.awaitHealth();
      cluster.awaitStatus(
          "the replication of shard 0",
          status -> {
            ReplicaReport leader = status.findLeader(0);
            return leader != null
                && leader.lagByFollower().values().stream().allMatch(lag -> lag == 0);
          });
      losePower(cluster);
      cluster.startNode(0, Map.of());
      cluster.startNode(1, Map.of());
      awaitProblem(cluster, "unverified until [" + cluster.addresses.getLast() + "]", 2);

      try (AdminSession session =
          new AdminSession(ClusterDescriptor.read(cluster.getDescriptorFile()))) {
        ClusterOperator operator = new ClusterOperator(session);
        ClusterStatus status = awaitReplicas(operator, 2);
        RecoveryPlan plan = RecoveryPlan.of(status, 0, null);
        int survivorIndex = cluster.addresses.indexOf(plan.survivor().node().getProcess());
        cluster.killNode(survivorIndex);

        assertThatIOException()
            .isThrownBy(() -> operator.recoverShard(plan, status.map(), TIMEOUT));
        assertThat(awaitReplicas(operator, 1).getReplicas(0).getFirst().lastIndex()).isPositive();

        cluster.startNode(survivorIndex, Map.of());
        awaitReplicas(operator, 2);
        cluster.runCommand(
            0, "recover --shard 0 --accept-data-loss --survivor " + plan.survivor().node());
        assertThat(awaitReplicas(operator, 2).getReplicas(0))
            .allMatch(replica -> Generations.getGeneration(replica.term()) > 0);
      }
    }
  }

  @Test
  void damagedSoleNodeServesNothingUntilTheLossIsAccepted() throws Exception {
    Path data = Files.createDirectory(directory.resolve("node-0"));
    Path userFile = Files.writeString(data.resolve("snapshot-2026.backup"), "the user's");
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      Map<String, String> options = Map.of("--shards", "1");
      cluster.writeDescriptor(cluster.addresses);
      cluster.startNode(0, options);
      cluster.runCommand(0, "found");
      cluster.awaitHealth();
      // The metadata group's last entry must not share the frame that is damaged.
      cluster.awaitStatus("the second map", status -> status.map().version() > 1);
      createAccount(cluster, "before");
      createAccount(cluster, DAMAGED_ID);
      cluster.runCommand(0, "status --check");
      summarizeLogAndLosePower(cluster, options);
      for (Path file : listFiles(data)) {
        if (!file.equals(userFile)) {
          assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
              .as("mode of %s", file)
              .isEqualTo("rw-------");
          flipBitInText(file, DAMAGED_ID);
        }
      }
      cluster.startNode(0, options);
      awaitProblem(cluster, "no intact copy", 1);

      assertThat(cluster.runCommand(1, "recover --disks-intact")).contains("damaged");
      cluster.runCommand(0, "recover --shard 0 --accept-data-loss");

      cluster.awaitHealth();
      assertThat(readBalance(cluster, "before")).isEqualTo(5);
      assertThat(userFile).hasContent("the user's");
    }
  }

  @Test
  void soleNodeKeepsItsDataWhenTheMetadataGroupIsDamaged() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      Map<String, String> options = Map.of("--shards", "1", "--zone", DAMAGED_ZONE);
      cluster.writeDescriptor(cluster.addresses);
      cluster.startNode(0, options);
      cluster.runCommand(0, "found");
      // The founding map is not in the log.
      cluster.awaitStatus("the second map", status -> status.map().version() > 1);
      createAccount(cluster, "a");
      summarizeLogAndLosePower(cluster, options);
      for (Path file : listFiles(directory.resolve("node-0"))) {
        if (file.getFileName().toString().startsWith("log-")) {
          flipBitInText(file, DAMAGED_ZONE);
        }
      }
      cluster.startNode(0, options);
      awaitProblem(cluster, "no intact copy", 1);

      cluster.runCommand(0, "recover --shard metadata --accept-data-loss");

      cluster.awaitHealth();
      assertThat(readBalance(cluster, "a")).isEqualTo(5);
    }
  }

  /**
   * Damage that no summary follows may hide entries of any group, and so stops all. A running node
   * writes a summary only on a timer, but a rebooted one does before it is healthy.
   */
  private static void summarizeLogAndLosePower(ManualCluster cluster, Map<String, String> options)
      throws IOException {
    losePower(cluster);
    cluster.startNode(0, options);
    cluster.awaitHealth();
    losePower(cluster);
  }

  private static void createAccount(ManualCluster cluster, String id) throws IOException {
    try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
      client.call(client.create(Account::new, id), Account::deposit, 5L);
    }
  }

  private static long readBalance(ManualCluster cluster, String id) throws IOException {
    try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
      return client.call(Ref.of(Account.class, id), Account::deposit, 0L);
    }
  }

  private static void losePower(ManualCluster cluster) throws IOException {
    for (int index = 0; index < cluster.addresses.size(); index++) {
      cluster.killNode(index);
      BootMarker.delete(cluster.addresses.get(index));
    }
  }

  private static ClusterStatus awaitReplicas(ClusterOperator operator, int replicaCount)
      throws IOException {
    return operator.awaitStatus(
        "the report of shard 0", TIMEOUT, status -> status.getReplicas(0).size() == replicaCount);
  }

  private static void awaitProblem(ManualCluster cluster, String text, int nodeCount)
      throws IOException {
    cluster.awaitStatus(
        "the report of " + text,
        status ->
            status.getProblems().stream().filter(line -> line.contains(text)).count() == nodeCount);
  }

  private static List<Path> listFiles(Path data) throws IOException {
    try (Stream<Path> files = Files.list(data)) {
      return files.toList();
    }
  }

  private static void flipBitInText(Path file, String text) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    int offset = new String(contents, StandardCharsets.ISO_8859_1).indexOf(text);
    if (offset >= 0) {
      contents[offset] ^= 1;
      Files.write(file, contents);
    }
  }
}
