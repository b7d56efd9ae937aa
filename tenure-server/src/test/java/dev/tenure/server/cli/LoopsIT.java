package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.server.Account;
import dev.tenure.server.TestApplication;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.PortReservations;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Nodes with several event loops, as an operator sees them. */
class LoopsIT {
  private static final int ACCOUNT_COUNT = 24;

  @TempDir Path directory;

  @Test
  void operatorsSeeProcessesOverTls() throws Exception {
    LaunchSettings settings =
        LaunchSettings.of(3, TestApplication.writeJar(directory))
            .withNodeOption("--loops", "2")
            .withTls();
    try (LocalCluster cluster = LocalCluster.start(directory, settings);
        TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
      createAccounts(client);
      Address node = cluster.getNode(2).getAddress();
      try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
        new ClusterOperator(session)
            .awaitStatus(
                "the start of every shard",
                Duration.ofMinutes(1),
                status ->
                    status.getProblems().isEmpty()
                        && status.map().assignments().stream()
                            .allMatch(assignment -> assignment.version() > 1));
      }

      JsonNode status = JsonMapper.shared().readTree(runCommand(0, "status --json"));
      assertThat(status.get("shards")).hasSize(13);
      assertThat(status.get("nodes"))
          .hasSize(3)
          .allSatisfy(row -> {
            assertThat(row.get("loop_count").asInt()).isEqualTo(2);
            assertThat(row.get("replica_count").asInt()).isEqualTo(12);
            assertThat(row.at("/gauges/shard.replicas").asInt()).isEqualTo(12);
            assertThat(row.at("/gauges/store.limit_bytes").asLong())
                .isLessThan(row.at("/gauges/heap.max_bytes").asLong() / 2);
          });
      assertThat(status.get("shards").findValuesAsString("address"))
          .isSubsetOf(status.get("nodes").findValuesAsString("address"));
      assertThat(runCommand(0, "status")).contains("3 nodes, 12 shards", node + "/1");
      assertThat(runCommand(1, "drain " + node)).contains("2 active nodes would remain");
      assertThat(runCommand(0, "move leader --shard 3 --to " + node))
          .contains(node + " leads shard 3.");

      cluster.stopNode(cluster.getNode(2));
      checkBalances(client);
      assertThat(runCommand(1, "status --check")).containsOnlyOnce(node + ": unreachable");
      assertThat(
              Launcher.runCommand(
                  directory, 1, "cluster start --nodes 3 --app application.jar --data . --loops 1"))
          .contains("holds 2 loops");
      assertThat(LocalCluster.readSettings(directory)).contains(settings);
    }
  }

  @Test
  void directoryKeepsItsLoopsThroughAnAdditionARestartAndAnAddressChange() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      cluster.foundCluster();
      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        createAccounts(client);
      }

      cluster.startNode(0, Map.of("--loops", "2"));
      cluster.awaitStatus(
          "the move to the new loop",
          status ->
              status.map().getShardIds().stream().allMatch(status::isSettled)
                  && !status
                      .map()
                      .getHostedShards(cluster.addresses.getFirst().withLoop(1))
                      .isEmpty());
      cluster.startNode(0, Map.of("--loops", "1"));
      assertThat(cluster.awaitFailure(0))
          .contains("--loops is 1, but the data directory holds 2 loops");

      Address oldAddress = cluster.addresses.set(0, PortReservations.reserveAddress(directory));
      Launcher.runCommand(
          directory,
          0,
          "change-address --address %s --data node-0 --output moved %s=%s"
              .formatted(oldAddress, oldAddress, cluster.addresses.getFirst()));
      Address httpAddress = PortReservations.reserveAddress(directory);
      cluster.writeDescriptor(cluster.addresses);
      cluster.startNode(0, Map.of("--data", "moved", "--http", httpAddress.toString()));
      cluster.awaitHealth();

      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        checkBalances(client);
      }
      assertThat(fetchText(httpAddress, "/ready")).isEqualTo("ready\n");
      assertThat(fetchText(httpAddress, "/metrics")).contains("tenure_shard_leaders 2.0");
    }
  }

  @Test
  void addressChangeOutlastsTheTimersOfTheFirstLoopsLog() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      cluster.writeDescriptor(cluster.addresses);
      cluster.startNode(0, Map.of("--loops", "8"));
      cluster.runCommand(0, "found");
      cluster.awaitHealth();
      cluster.killNode(0);

      Address address = cluster.addresses.getFirst();
      String arguments =
          "change-address --address %s --data node-0 --output moved %s=127.0.0.1:1"
              .formatted(address, address);
      assertThat(Launcher.runCommand(directory, 0, arguments)).doesNotContain("Exception");
    }
  }

  private static void createAccounts(TenureClient client) {
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      client.call(client.create(Account::new, "a" + index), Account::deposit, (long) index);
    }
  }

  private static void checkBalances(TenureClient client) {
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      assertThat(client.call(Ref.of(Account.class, "a" + index), Account::deposit, 0L))
          .isEqualTo(index);
    }
  }

  private String fetchText(Address address, String path) throws Exception {
    String token = Files.readString(directory.resolve("secrets/client.token")).strip();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + address + path))
            .header("Authorization", "Bearer " + token)
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private String runCommand(int expectedExitCode, String arguments) throws Exception {
    return Launcher.runCommand(directory, expectedExitCode, arguments + " --cluster cluster.json");
  }
}
