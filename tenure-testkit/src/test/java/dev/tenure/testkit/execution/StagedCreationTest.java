package dev.tenure.testkit.execution;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Channel;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.TestIds;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A leader applies the second plan of an event, and its successor commits the first, staged one.
 */
@TenureTest(value = StagedCreationTest.Register.class, isBalancerEnabled = false)
class StagedCreationTest {
  @Context
  public static class Register {
    @Id final String id;
    private final String initialText;
    private String text;
    private int copyCount;
    private @Nullable Register member;

    public Register(String id, String text) {
      this.id = id;
      this.initialText = text;
      this.text = text;
    }

    public void setText(String newText) {
      text = newText;
    }

    /** Creates a register with this one's text. The claims on the member do not depend on it. */
    public void createCopy(String copyId) {
      var _ = new Register(copyId, text);
      Objects.requireNonNull(member).copyCount++;
    }

    public void describeMember() {
      text = "copies: " + Objects.requireNonNull(member).copyCount;
    }

    public String getInitialText() {
      return initialText;
    }

    public void setMember(Register newMember) {
      member = newMember;
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;

  StagedCreationTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
  }

  @Test
  void finalFieldHasOneValueOnAllNodes() {
    SimulatedNode coordinator = cluster.awaitLeader(0);
    int remoteShard = findShardOfAnotherNode(coordinator);
    Ref<Register> source = client.create(Register::new, createId("source", 0), "first");
    Ref<Register> remote = client.create(Register::new, createId("remote", remoteShard), "");
    Ref<Register> copy = Ref.of(Register.class, createId("copy", 0));
    Ref<Register> reader = client.create(Register::new, createId("reader", 0), "");
    client.call(source, Register::setMember, asContext(remote));
    client.call(reader, Register::setMember, asContext(remote));
    client.call(source, Register::createCopy, createId("earlier", 0));
    cluster.runUntilSettled();
    PacketFilter commits = holdMessages(ShardMessage.Commit.class);
    client.call(reader, Register::describeMember);

    // The staged plan becomes durable. Its withdrawal and the second plan do not.
    PacketFilter waits = holdMessages(ShardMessage.Waiting.class);
    var _ = client.submit(source, Register::createCopy, copy.getId());
    cluster.runFor(Duration.ofMillis(20));
    PacketFilter entries =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.channel() == Channel.REPLICATION
                    && packet.sender().equals(coordinator.getAddress()));
    waits.releasePackets();
    var _ = client.submit(source, Register::setText, "second");
    cluster.runFor(Duration.ofMillis(5));
    commits.releasePackets();
    cluster.runFor(Duration.ofMillis(20));
    // These reads cache the second plan's context on every node, and validate it after the
    // failover.
    PacketFilter prepares = holdMessages(ShardMessage.Prepare.class);
    var reads =
        IntStream.range(1, cluster.getShardCount())
            .mapToObj(shard -> client.withShard(shard).submit(copy, Register::getInitialText))
            .toList();
    cluster.runFor(Duration.ofMillis(10));
    coordinator.losePower();
    entries.stopCapture();
    cluster.runUntil(
        () -> cluster.getCounters().containsKey("coordinator.recovered_stage_commits"),
        "the staged plan is committed");
    prepares.stopCapture();

    assertThat(reads)
        .extracting(read -> cluster.awaitOutcome(read).getOrThrow())
        .containsOnly("first");

    assertThat(client.call(copy, Register::getInitialText)).isEqualTo("first");
  }

  private PacketFilter holdMessages(Class<? extends ShardMessage> type) {
    return cluster.getNetwork().holdPackets(packet -> type.isInstance(packet.findShardMessage()));
  }

  private int findShardOfAnotherNode(SimulatedNode node) {
    return IntStream.range(0, cluster.getShardCount())
        .filter(shard -> !cluster.awaitLeader(shard).equals(node))
        .findFirst()
        .orElseThrow();
  }

  private String createId(String prefix, int shard) {
    return TestIds.createId(client, Register.class, prefix, shard);
  }
}
