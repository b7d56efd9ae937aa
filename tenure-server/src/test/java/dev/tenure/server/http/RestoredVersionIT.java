package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.server.TestApplication;
import dev.tenure.server.cli.Launcher;
import dev.tenure.server.http.first.Ledger;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Restores a backup of another application. */
class RestoredVersionIT {
  @TempDir Path directory;

  /** One of the four nodes stores no replica. */
  @Test
  void everyNodeConvertsWithTheRestoredVersion() throws Exception {
    try (LocalCluster original =
            startCluster("original", 1, dev.tenure.server.http.second.Ledger.class);
        ClusterHttpClient client = new ClusterHttpClient(original)) {
      assertThat(client.sendEvent(original.getNode(0), "Ledger", "[\"l\"]", null).statusCode())
          .isEqualTo(200);
      Launcher.runCommand(
          directory, 0, "backup ledger.backup --max-pause-ms 1000 --cluster original/cluster.json");
    }
    try (LocalCluster restored = startCluster("restored", 4, Ledger.class);
        ClusterHttpClient client = new ClusterHttpClient(restored)) {
      for (LocalNode node : restored.getNodes()) {
        assertThat(client.sendGet(node, "/v1/contexts").statusCode()).isEqualTo(200);
      }

      Launcher.runCommand(directory, 0, "restore ledger.backup --cluster restored/cluster.json");

      // The founding jar has the parameters in the other order, and its result has no version.
      int balance = 0;
      for (LocalNode node : restored.getNodes()) {
        balance++;
        assertThat(
                client
                    .sendEvent(node, "Ledger/l/postEntry", "{\"credit\": 1, \"debit\": 0}", null)
                    .body())
            .contains("\"balance\":" + balance + ",", "\"version\":2");
      }
    }
  }

  @Test
  void refusedRestoreAddsNoShards() throws Exception {
    try (LocalCluster _ = startCluster("original", 1, dev.tenure.server.http.second.Ledger.class)) {
      Launcher.runCommand(directory, 0, "add-shards --total 3 --cluster original/cluster.json");
      Launcher.runCommand(
          directory, 0, "backup grown.backup --max-pause-ms 1000 --cluster original/cluster.json");
    }
    try (LocalCluster target = startCluster("target", 1, Ledger.class);
        ClusterHttpClient client = new ClusterHttpClient(target)) {
      assertThat(client.sendEvent(target.getNode(0), "Ledger", "[\"l\"]", null).statusCode())
          .isEqualTo(200);

      assertThat(
              Launcher.runCommand(
                  directory, 1, "restore grown.backup --cluster target/cluster.json"))
          .contains("the cluster has data");

      String status =
          Launcher.runCommand(directory, 0, "status --json --cluster target/cluster.json");
      assertThat(JsonMapper.shared().readTree(status).get("shards").valueStream())
          .filteredOn(shard -> shard.get("id").asInt() >= 0)
          .hasSize(1);
    }
  }

  private LocalCluster startCluster(String name, int nodeCount, Class<?> application)
      throws IOException {
    Path jar =
        TestApplication.writeJar(
            Files.createDirectory(directory.resolve(name + "-jar")),
            List.of(application.getNestMembers()));
    return LocalCluster.start(
        directory.resolve(name), LaunchSettings.of(nodeCount, jar).withNodeOption("--shards", "1"));
  }
}
