package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.deployment.ApplicationVersion;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.simulation.NetworkConditions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverlappingDeploymentsTest {
  private static final String FILL =
      "public void fill(int batch) { for (int index = 0; index < 2_000; index++) { new Card(batch + \"-\" + index); } }";

  @TempDir Path directory;

  @Test
  void deploymentsWhosePurgesOverlapBothEnd() {
    CompiledVersion first = compile("int count = 1;");
    CompiledVersion second = compile("");
    CompiledVersion third = compile("public void touch() {}");
    SimulatedCluster cluster = first.startCluster(1);
    for (int batch = 0; batch < 6; batch++) {
      first.call(cluster, "fill, " + batch);
    }
    // A slow network makes a pass outlast several commands.
    cluster
        .getNetwork()
        .setConditions(new NetworkConditions(Duration.ofMillis(60), 0, 0, 0, Duration.ZERO));
    AtomicInteger purgeCommandCount = new AtomicInteger();
    Deployer.CommandSender sender = ApplicationJars.createCommandSender(cluster);
    Deployer deployer =
        new Deployer(
            (shard, command, arguments) -> {
              purgeCommandCount.addAndGet(command.startsWith("purge") ? 1 : 0);
              return sender.sendToLeader(shard, command, arguments);
            },
            cluster.getShardLayout());

    CompletableFuture<ApplicationVersion> earlier =
        deployer.deployBundle(second.getBundle(), List.of("Card.count"));
    cluster.runUntil(() -> purgeCommandCount.get() > 0, "the purge has started");
    CompletableFuture<ApplicationVersion> later =
        deployer.deployBundle(third.getBundle(), List.of());

    assertThat(cluster.await(earlier).number()).isEqualTo(2);
    assertThat(cluster.await(later).number()).isEqualTo(3);
    assertThat(purgeCommandCount).hasValueGreaterThan(4 * cluster.getShardCount());
    assertThat(first.tryDeploy(cluster, "Card.count")).isEmpty();
  }

  private CompiledVersion compile(String cardMembers) {
    String card = "@Context class Card { @Id final String id; Card(String id) { this.id = id; } ";
    return new CompiledVersion(directory, "", FILL, card + cardMembers + " }");
  }
}
