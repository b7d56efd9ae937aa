package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A deployment's switch has committed on its coordinator, shard 0, and is prepared elsewhere. */
class BlockedSwitchTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.builder(() ->
              ApplicationJars.createRunner(
                  CodeBundle.of(ApplicationJars.readClassFiles(DeployedCounter.class))))
          .setNodeCount(6)
          .start();

  @Test
  @ExpectedFailure(message = "deadline exceeded")
  void preparedShardServesAfterTheCoordinatorLosesItsMajority() {
    assertPreparedShardServes(2);
  }

  @Test
  void preparedShardServesAfterTheCoordinatorLosesOneReplica() {
    assertPreparedShardServes(1);
  }

  private void assertPreparedShardServes(int lostReplicaCount) {
    TenureClient client = cluster.getClient();
    List<SimulatedNode> replicas =
        cluster.getNodes().stream().filter(node -> node.getReplicaStatus(0) != null).toList();
    String id =
        IntStream.range(0, 1_000)
            .mapToObj(index -> "counter" + index)
            .filter(candidate -> {
              int shard = client.getHashShard(Ref.of(DeployedCounter.class, candidate));
              return replicas.stream().allMatch(node -> node.getReplicaStatus(shard) == null);
            })
            .findFirst()
            .orElseThrow();
    Ref<DeployedCounter> counter = client.create(DeployedCounter::new, id);
    Map<String, byte[]> classFiles = ApplicationJars.readClassFiles(DeployedCounter.class);
    classFiles.putAll(ApplicationJars.readClassFiles(AddedContext.class));
    var decisions =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.Commit);
    cluster.await(
        new Deployer(ApplicationJars.createCommandSender(cluster), cluster.getShardLayout())
            .deployBundle(CodeBundle.of(classFiles), List.of()));

    replicas.subList(0, lostReplicaCount).forEach(SimulatedNode::crash);
    decisions.stopCapture();

    assertThat(client.call(counter, DeployedCounter::incrementCount)).isOne();
  }
}
