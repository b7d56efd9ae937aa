package dev.tenure.system.backup;

import dev.tenure.core.backup.BackupClient;
import dev.tenure.core.backup.BackupFile;
import dev.tenure.core.backup.BackupHeader;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.backup.RestoreClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.deployment.first.Journal;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Starts, backs up and restores simulated clusters. */
public final class SimulatedBackups {
  static final int SHARD_COUNT = 6;

  private SimulatedBackups() {}

  static SimulatedCluster startCluster(Class<?> application, int nodeCount, long seed) {
    return startCluster(application, nodeCount, seed, ProtocolOptions.DEFAULT);
  }

  static SimulatedCluster startCluster(
      Class<?> application, int nodeCount, long seed, ProtocolOptions options) {
    CodeBundle bundle = CodeBundle.of(ApplicationJars.readClassFiles(application));
    return SimulatedCluster.builder(() -> ApplicationJars.createRunner(bundle))
        .setSeed(seed)
        .setNodeCount(nodeCount)
        .configureNodes(config ->
            config
                .setPlacement(PlacementPolicy.SCATTER)
                .setShardCount(SHARD_COUNT)
                .setProtocolOptions(options))
        .start();
  }

  /** Starts a cluster with an unrelated application, so that only stored code can serve a test. */
  static SimulatedCluster startEmptyCluster(int nodeCount, long seed) {
    return startCluster(Journal.class, nodeCount, seed);
  }

  public static byte[] takeBackup(SimulatedCluster cluster, ClusterConnection connection)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    BackupHeader header =
        new BackupHeader(
            cluster.getNodes().getFirst().getNode().getStatus().clusterId(),
            cluster.getShardLayout(),
            cluster.getNodes().getFirst().getNode().getMap().policy(),
            cluster.getTime());
    new BackupClient(
            connection, header, output, createId(cluster), BackupClient.DEFAULT_MAX_PAUSE_MS)
        .writeBackup();
    return output.toByteArray();
  }

  public static void restoreBackup(
      SimulatedCluster cluster, ClusterConnection connection, byte[] backup) throws IOException {
    SimulatedNode node = cluster.awaitLeader(0);
    new RestoreClient(connection, verifyBackup(backup), createId(cluster))
        .restoreBackup(node.getNode().getMap());
  }

  static SimulatedCluster restoreNewCluster(byte[] backup, int nodeCount) throws IOException {
    SimulatedCluster cluster = startEmptyCluster(nodeCount, backup.length);
    restoreBackup(cluster, new SimulatedConnection(cluster), backup);
    return cluster;
  }

  public static BackupFile verifyBackup(byte[] backup) throws IOException {
    return new BackupFile(() -> new ByteArrayInputStream(backup));
  }

  private static long createId(SimulatedCluster cluster) {
    return cluster.getSimulation().splitRandom().nextLong();
  }
}
