package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.OwnershipException;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.backup.RecoveryTarget.Location;
import dev.tenure.core.backup.RecoveryTarget.Write;
import dev.tenure.core.deployment.ApplicationKeys;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.server.topology.StatusDocument;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Data of formats 2 to 4 can have an edge whose member's level does not exceed its owner's. */
class MisorderedEdgeTest {
  private static final int SHARD_COUNT = 2;

  @Context
  public static class Link {
    @Id final String id;
    private final List<Link> members = new ArrayList<>();

    public Link(String id) {
      this.id = id;
    }

    public void addMember(Ref<Link> member) {
      members.add(Tenure.findContext(member).orElseThrow());
    }

    public void removeMembers() {
      members.clear();
    }
  }

  private final CodeBundle bundle = CodeBundle.of(ApplicationJars.readClassFiles(Link.class));
  private final SimulatedCluster cluster =
      SimulatedCluster.builder(() -> ApplicationJars.createRunner(bundle))
          .configureNodes(config ->
              config
                  .setShardCount(SHARD_COUNT)
                  .setBalancerEnabled(false)
                  .setPlacement(PlacementPolicy.SCATTER))
          .start();
  private final TenureClient client = cluster.getClient();

  /** The misordered edge is on the member's second page, and there are several batches. */
  @Test
  void cycleThroughAMisorderedEdgeIsRefusedAfterTheUpgrade() {
    Ref<Link> member = client.create(Link::new, "member");
    List<Ref<Link>> owners =
        IntStream.range(100, 200)
            .mapToObj(index -> client.create(Link::new, "owner" + index))
            .toList();
    owners.forEach(owner -> client.call(owner, Link::addMember, member));
    Ref<Link> misordered = owners.get(50);
    misorderEdge(misordered, member);

    upgradeCluster();

    assertThatThrownBy(() -> client.call(member, Link::addMember, misordered))
        .isInstanceOf(OwnershipException.class);
    assertThat(listProblems()).isEmpty();
    assertThat(listStoredCounts()).containsOnly(0L);
  }

  @Test
  void storedCycleFailsTheStatusUntilAnEdgeIsRemoved() {
    Ref<Link> first = client.create(Link::new, "first");
    Ref<Link> second = client.create(Link::new, "second");
    client.call(first, Link::addMember, second);
    misorderEdge(first, second);
    client.call(second, Link::addMember, first);

    upgradeCluster();
    assertThat(listProblems()).singleElement().asString().contains("has an ownership cycle");
    restartNodes();
    assertThat(listProblems()).as("after a restart").hasSize(1);

    client.call(second, Link::removeMembers);
    cluster.runFor(Duration.ofSeconds(31));
    assertThat(listProblems()).isEmpty();
    assertThatThrownBy(() -> client.call(second, Link::addMember, first))
        .isInstanceOf(OwnershipException.class);
  }

  /** Raises {@code owner} past {@code member}, and restarts the nodes to empty their caches. */
  private void misorderEdge(Ref<Link> owner, Ref<Link> member) {
    cluster.runUntilSettled();
    writeUnit(
        cluster.findHomeShard(owner),
        StoredNames.getContextKey(owner),
        UnitKeys.HEADER,
        readHeader(owner).withLevel(readHeader(member).level() + 1).encode());
    restartNodes();
  }

  private void upgradeCluster() {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      writeUnit(shard, SystemContexts.APPLICATION, ApplicationKeys.UNORDERED_MEMBERS, null);
    }
    restartNodes();
  }

  private void restartNodes() {
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(15));
  }

  private List<String> listProblems() {
    Map<Address, NodeStatus> statuses = new TreeMap<>();
    cluster.getNodes().forEach(node -> statuses.put(node.getAddress(), node.getNode().getStatus()));
    return StatusDocument.of(
            new ClusterStatus(cluster.awaitLeader(0).getNode().getMap(), statuses, Map.of()))
        .problems();
  }

  private List<Long> listStoredCounts() {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(
            shard -> readUnit(shard, SystemContexts.APPLICATION, ApplicationKeys.UNORDERED_MEMBERS))
        .map(value -> CounterCodec.decode(Objects.requireNonNull(value)))
        .toList();
  }

  private Header.Resident readHeader(Ref<Link> link) {
    byte[] header =
        readUnit(cluster.findHomeShard(link), StoredNames.getContextKey(link), UnitKeys.HEADER);
    return (Header.Resident) Header.decode(Objects.requireNonNull(header));
  }

  private byte @Nullable [] readUnit(int shard, ContextKey context, byte[] key) {
    return cluster.awaitLeader(shard).getShardHost().getStore(shard).getValue(context, key);
  }

  private void writeUnit(int shard, ContextKey context, byte[] key, byte @Nullable [] value) {
    Write write = new Write(new Location(context, key), readUnit(shard, context, key), value);
    AdminResult result =
        cluster.await(
            ApplicationJars.createCommandSender(cluster)
                .sendToLeader(
                    shard,
                    RecoveryTarget.WRITE,
                    writer ->
                        writer
                            .writeInt(shard)
                            .writeVarInt(/* fenced shards */ 0)
                            .writeList(List.of(write), Write::writeTo)));
    assertThat(result.isSuccess()).as(result.getText()).isTrue();
  }
}
