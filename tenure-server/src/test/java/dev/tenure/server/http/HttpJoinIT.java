package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tenure.server.TestApplication;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpJoinIT {
  @Test
  void nodeRefusesWithoutWaitingUntilItHasJoined(@TempDir Path directory) throws Exception {
    LaunchSettings settings = LaunchSettings.of(1, TestApplication.writeJar(directory));
    try (LocalCluster cluster = LocalCluster.start(directory, settings);
        ClusterHttpClient client = new ClusterHttpClient(cluster)) {
      LocalNode joining = cluster.defineNodes(1).getFirst();
      cluster.getNode(0).kill();
      cluster.launchNodes(List.of(joining));
      awaitSuccess(client, joining, "/health");

      for (HttpResponse<String> response :
          List.of(
              client.sendEvent(joining, "Account", "[\"a\"]", "key"),
              client.sendEvent(joining, "Account", "[\"a\"]", null),
              client.sendGet(joining, "/v1/contexts"))) {
        assertThat(response.statusCode()).isEqualTo(502);
        assertThat(response.body()).contains("has not joined its cluster");
      }

      cluster.launchNodes(List.of(cluster.getNode(0)));
      awaitSuccess(client, joining, "/ready");
      assertThat(client.sendEvent(joining, "Account", "[\"a\"]", "key").body())
          .contains("\"outcome\":");
    }
  }

  private static void awaitSuccess(ClusterHttpClient client, LocalNode node, String path) {
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> client.sendGet(node, path).statusCode() == 200);
  }
}
