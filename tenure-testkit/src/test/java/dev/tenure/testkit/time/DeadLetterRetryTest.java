package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.node.DeadLetterCommands;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

@TenureTest(Recorder.class)
class DeadLetterRetryTest {
  @Test
  void retrySucceedsOnceIfItsLeaderFailsBeforeTheResultArrives(SimulatedCluster cluster) {
    TenureClient client = cluster.getClient();
    Ref<Recorder> sender = client.create(Recorder::new, "sender");
    Ref<Recorder> target = Ref.of(Recorder.class, "target");
    client.call(sender, Recorder::sendValue, target, 1);
    String id = cluster.listDeadLetters().getFirst().id();
    client.create(Recorder::new, target.getId());
    int shard = cluster.findHomeShard(sender);
    SimulatedNode leader = cluster.awaitLeader(shard);
    cluster
        .getNetwork()
        .holdPackets(packet ->
            packet.channel() == Channel.ADMIN && packet.sender().equals(leader.getAddress()));
    CompletableFuture<AdminResult> result = new CompletableFuture<>();

    cluster
        .getClients()
        .getFirst()
        .sendAdminCommand(
            shard,
            DeadLetterCommands.RETRY,
            writer -> writer.writeInt(shard).writeString(id),
            result::complete);
    cluster.runFor(Duration.ofMillis(50));
    assertThat(cluster.listDeadLetters()).isEmpty();
    leader.crash();

    assertThat(cluster.await(result).status()).isEqualTo(AdminResult.Status.SUCCEEDED);
    cluster.runUntilSettled();
    assertThat(client.call(target, Recorder::getValues)).containsExactly(1);
  }
}
