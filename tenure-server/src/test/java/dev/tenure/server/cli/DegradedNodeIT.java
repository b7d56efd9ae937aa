package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.core.placement.ReplicaReport;
import dev.tenure.server.Account;
import dev.tenure.server.topology.ClusterStatus;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DegradedNodeIT {
  /** Stops the process $0 for 90 of every 100 ms, until the standard input closes. */
  private static final String THROTTLE_SCRIPT =
      """
      while kill -STOP "$0"; do
        read -r -t 0.09; kill -CONT "$0"
        read -r -t 0.01; (($? > 128)) || break
      done
      """;

  @TempDir Path directory;

  @Test
  void throttledNodeHandsOverItsShardsAndFailsTheCheckUntilItRecovers() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 3)) {
      cluster.foundCluster();
      cluster.awaitHealth();
      Address node = cluster.addresses.getFirst();
      Process throttle =
          new ProcessBuilder("bash", "-c", THROTTLE_SCRIPT, Long.toString(cluster.getProcessId(0)))
              .start();
      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        cluster.awaitStatus("the handover", status -> isEvacuated(status, node));

        assertThat(cluster.runCommand(1, "status --check"))
            .contains("node " + node + " is degraded: its timers fire");
        assertThat(cluster.getLogFile(0)).content().contains("This node is degraded");
        for (int index = 0; index < 24; index++) {
          assertThat(client.call(client.create(Account::new, "a" + index), Account::deposit, 1L))
              .isEqualTo(1);
        }
      } finally {
        throttle.getOutputStream().close();
        throttle.waitFor();
      }
      cluster.awaitHealth();
    }
  }

  private static boolean isEvacuated(ClusterStatus status, Address node) {
    List<ReplicaReport> replicas = status.getNodeReplicas(node);
    return !replicas.isEmpty()
        && replicas.stream().noneMatch(ReplicaReport::isLeader)
        && status.nodes().get(node).gauges().get("placement.avoided") == 1;
  }
}
