package dev.tenure.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Connection;
import dev.tenure.client.TenureClient;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node opens its connection during its first HTTP request, whose deadline is already running. */
class GatewayConnectionIT {
  @Test
  void openingWaitsForNoShard(@TempDir Path directory) throws Exception {
    LaunchSettings settings = LaunchSettings.of(1, TestApplication.writeJar(directory));
    try (LocalCluster cluster = LocalCluster.start(directory, settings);
        AdminSession session = new AdminSession(cluster.getDescriptor())) {
      Credentials credentials = cluster.getDescriptor().loadCredentials(Role.CLIENT);
      try (TenureClient client =
          new TenureClient(Connection.open(cluster.getNode(0).getAddress(), credentials))) {
        assertThat(countAnsweredProbes(session)).isZero();
        client.create(Account::new, "a");
        assertThat(countAnsweredProbes(session)).isPositive();
      }
    }
  }

  private static long countAnsweredProbes(AdminSession session) throws IOException {
    return new ClusterOperator(session).fetchStatus().sumCounters().getOrDefault("reply.ready", 0L);
  }
}
