package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.server.TestApplication;
import dev.tenure.server.http.first.Ledger;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.Deployments;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Five nodes serve one shard, so two store no replica and learn of no deployment by themselves. */
class HttpDeploymentIT {
  private static final String CREDIT = "{\"credit\": 1, \"debit\": 0}";

  @TempDir Path directory;
  @AutoClose private LocalCluster cluster;
  @AutoClose private ClusterHttpClient client;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory,
            LaunchSettings.of(5, writeJar(Ledger.class)).withNodeOption("--shards", "1"));
    client = new ClusterHttpClient(cluster);
    readResult(client.sendEvent(cluster.getNode(0), "Ledger", "[\"l\"]", null));
  }

  @Test
  void everyNodeConvertsWithTheVersionThatRuns() throws Exception {
    AtomicBoolean isDeployed = new AtomicBoolean();
    List<Future<Integer>> writers = new ArrayList<>();
    long creditCount = 0;
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (LocalNode node : cluster.getNodes()) {
        readResult(client.sendGet(node, "/v1/contexts"));
        writers.add(executor.submit(() -> sendCredits(node, true, isDeployed)));
        writers.add(executor.submit(() -> sendCredits(node, false, isDeployed)));
      }
      try {
        deployJar(writeJar(dev.tenure.server.http.second.Ledger.class));
      } finally {
        isDeployed.set(true);
      }
      for (Future<Integer> writer : writers) {
        creditCount += writer.get();
      }
    }
    for (LocalNode node : cluster.getNodes()) {
      assertThat(readResult(client.sendEvent(node, "Ledger/l/getBalance", "", null)).asLong())
          .isEqualTo(creditCount);
    }
  }

  @Test
  void staleNodeFindsNewMethodAndDecodesStoredOutcome() throws Exception {
    deployJar(writeJar(dev.tenure.server.http.second.Ledger.class));
    List<LocalNode> staleNodes = new ArrayList<>(cluster.getNodes());
    LocalNode currentNode = null;
    try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
      for (LocalNode node : cluster.getNodes()) {
        if (session.awaitMap().getHostedShards(node.getAddress()).contains(0)) {
          staleNodes.remove(node);
          currentNode = node;
        }
      }
    }
    assertThat(staleNodes).hasSize(2);
    HttpResponse<String> first = client.sendEvent(currentNode, "Ledger/l/postEntry", CREDIT, "k");
    String requestId = JsonMapper.shared().readTree(first.body()).path("request_id").asString();

    assertThat(readResult(client.sendEvent(staleNodes.get(0), "Ledger/l/postEntry", CREDIT, "k")))
        .isEqualTo(readResult(first));
    assertThat(readResult(client.sendGet(staleNodes.get(1), "/v1/outcomes/" + requestId)))
        .isEqualTo(readResult(first));

    // A restart makes the node load its old jar again.
    LocalNode restarted = staleNodes.getFirst();
    restarted.kill();
    cluster.startNode(restarted);
    try (ClusterHttpClient newClient = new ClusterHttpClient(cluster)) {
      assertThat(
              readResult(newClient.sendEvent(restarted, "Ledger/l/getBalance", "", null)).asLong())
          .isEqualTo(1);
    }
  }

  /** Sends credits until one that starts after the deployment, and returns their count. */
  private int sendCredits(LocalNode node, boolean usesKeys, AtomicBoolean isDeployed)
      throws Exception {
    for (int count = 1; ; count++) {
      boolean isLast = isDeployed.get();
      String key = usesKeys ? UUID.randomUUID().toString() : null;
      JsonNode statement = readResult(client.sendEvent(node, "Ledger/l/postEntry", CREDIT, key));
      // The first version's result has no such member, and the second's never has its default.
      assertThat(statement.path("version").asInt(isLast ? -1 : 2)).isEqualTo(2);
      if (isLast) {
        return count;
      }
    }
  }

  private Path writeJar(Class<?> type) throws IOException {
    return TestApplication.writeJar(
        Files.createDirectory(directory.resolve(type.getPackageName())),
        List.of(type.getNestMembers()));
  }

  private void deployJar(Path jar) throws IOException {
    try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
      Deployments.deployBundle(session, Deployments.readBundle(jar), List.of());
    }
  }

  private static JsonNode readResult(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(response.body()).path("result");
  }
}
