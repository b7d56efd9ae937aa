package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.placement.ReplicaReport;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.transport.ClusterDescriptor;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeWaitIT {
  @TempDir Path directory;

  @Test
  void waitEndsOnlyOnceTheRestartedNodeLeadsAgain() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 3)) {
      cluster.foundCluster();
      cluster.awaitHealth();
      cluster.killNode(2);
      cluster.awaitStatus(
          "the failover",
          status ->
              status.map().getShardIds().stream()
                  .allMatch(shard -> status.findLeader(shard) != null));
      cluster.startNode(2, Map.of());

      assertThat(cluster.runCommand(0, "upgrade wait")).contains("One node may be stopped now.");

      try (AdminSession session =
          new AdminSession(ClusterDescriptor.read(cluster.getDescriptorFile()))) {
        ClusterStatus status = new ClusterOperator(session).fetchStatus();
        assertThat(status.getNodeReplicas(cluster.addresses.get(2)))
            .anyMatch(ReplicaReport::isLeader);
      }
    }
  }
}
