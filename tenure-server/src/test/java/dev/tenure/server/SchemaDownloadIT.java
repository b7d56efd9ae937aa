package dev.tenure.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Address;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.Deployments;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaDownloadIT {
  @Test
  void followerSuppliesTheApplicationIfNoLeaderAnswers(@TempDir Path directory) throws Exception {
    Path jar = TestApplication.writeJar(directory);
    VersionPin pin = VersionPin.ofDigest(Deployments.readBundle(jar).getDigest());
    try (LocalCluster cluster =
            LocalCluster.start(
                directory.resolve("cluster"),
                LaunchSettings.of(3, jar).withNodeOption("--shards", "1"));
        AdminSession session = new AdminSession(cluster.getDescriptor())) {
      Address follower = session.awaitMap().getAssignment(0).replicas().getLast();
      for (LocalNode node : cluster.getNodes()) {
        if (!node.getAddress().sharesProcessWith(follower)) {
          node.kill();
        }
      }

      AdminResult result = NodeSchemas.downloadBundle(session, 0, pin, Duration.ofSeconds(30));

      assertThat(result.status()).isEqualTo(AdminResult.Status.SUCCEEDED);
    }
  }
}
