package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.deployment.ApplicationDownload;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.DeadLetterCommands;
import dev.tenure.system.deployment.first.Journal;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An administrative command with invalid arguments fails, and stops no node. */
class InvalidCommandTest {
  private static final CodeBundle BUNDLE =
      CodeBundle.of(ApplicationJars.readClassFiles(Journal.class));

  @ParameterizedTest
  @ValueSource(ints = {-1, -2, 2, Integer.MAX_VALUE, Integer.MIN_VALUE})
  void commandForAShardThatStoresNoContextsFails(int shard) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(BUNDLE))
            .configureNodes(config -> config.setShardCount(2))
            .start();
    SimulatedNode node = cluster.awaitLeader(ClusterMap.METADATA_SHARD);
    ApplicationDownload.registerCommand(node.getNode());
    // The zeros decode as an empty string, or as the remaining numbers of a command.
    byte[] arguments = new ByteWriter().writeInt(shard).writeRaw(new byte[32]).toByteArray();

    for (String command :
        List.of(
            DeadLetterCommands.LIST,
            DeadLetterCommands.RETRY,
            DeadLetterCommands.DISCARD,
            ApplicationDownload.COMMAND,
            "purge-dropped-state")) {
      CompletableFuture<AdminResult> result = new CompletableFuture<>();
      node.execute(() ->
          node.getNode().getAdminRegistry().executeCommand(command, arguments, result::complete));

      assertThat(cluster.await(result).getText())
          .as(command)
          .startsWith("expected a shard from 0 to 1");
    }
  }
}
