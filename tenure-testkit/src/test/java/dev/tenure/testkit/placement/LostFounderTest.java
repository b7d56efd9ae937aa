package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Generations;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard is added on three nodes that host nothing else, and they fail while it starts. */
class LostFounderTest {
  private static final int ADDED_SHARD = 3;

  private final SimulatedCluster cluster =
      Clusters.createBuilder(3)
          .configureNodes(config -> config.setShardCount(ADDED_SHARD).setBalancerEnabled(false))
          .start();
  private final List<Ref<TreeNode>> roots =
      IntStream.range(0, 20)
          .mapToObj(index -> cluster.getClient().create(TreeNode::new, "root" + index))
          .toList();
  private final List<SimulatedNode> founders =
      List.of(cluster.addNode(), cluster.addNode(), cluster.addNode());
  private final SimulatedNode first = founders.get(0);
  private final SimulatedNode second = founders.get(1);
  private final SimulatedNode third = founders.get(2);

  LostFounderTest() {
    cluster.runFor(Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 10, 20, 200, 500, 1_000})
  void shardOpensAlthoughAFounderIsLost(int delayMs) {
    addShard();
    cluster.runFor(Duration.ofMillis(delayMs));
    third.losePower();

    assertShardOpensAndServes();
  }

  @Test
  void shardOpensAlthoughAFounderHasADamagedLog() {
    second.pause();
    addShard();
    cluster.runFor(Duration.ofMillis(500));
    third.losePower();
    SimulatedDisk disk = third.getDisk();
    disk.setUnreadableFiles("log-0"::equals);
    third.restart();
    second.resume();

    assertShardOpensAndServes();
    assertThat(getAssignment().generation()).isPositive();
    assertThat(getAssignment().replicas()).contains(third.getAddress());
  }

  /** A replica that cannot read its term must not take its own generation for a later one. */
  @Test
  void transientReadErrorLosesNoWriteOfAShardThatWasProposedAgain() {
    third.losePower();
    addShard();
    assertShardOpensAndServes();
    assertThat(getAssignment().generation()).isPositive();
    Ref<TreeNode> root = findRootOnAddedShard();
    List<SimulatedNode> hosts = List.of(first, second);
    PacketFilter lag =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.channel() == Channel.REPLICATION
                    && getAddresses(hosts).contains(packet.sender())
                    && !getAddresses(hosts).contains(packet.destination()));
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getClient().call(root, TreeNode::incrementCount);
    for (SimulatedNode host : hosts) {
      host.crash();
      List<String> files = host.getDisk().listFiles();
      host.getDisk().setUnreadableFiles(file -> file.startsWith("log-") && files.contains(file));
    }
    lag.stopCapture();
    hosts.forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(3));
    hosts.forEach(host -> host.getDisk().setUnreadableFiles(_ -> false));
    hosts.forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getClient().call(root, TreeNode::getCount)).isEqualTo(2);
  }

  @Test
  void replacedFoundersNeverElectALeader() {
    PacketFilter reports = holdClusterMessagesFrom(founders);
    addShard();
    cluster.runUntil(() -> founders.stream().allMatch(this::isVerified), "founders are verified");
    cluster
        .getNetwork()
        .partition(getAddresses(founders), getAddresses(cluster.getNodes().subList(0, 3)));

    assertShardOpensAndServes();
    assertThat(founders).map(this::getStatus).allMatch(status -> status.term() == 0);
    assertThat(founders).map(this::getStatus).allMatch(status -> status.problem() == null);

    cluster.healPartitions();
    reports.releasePackets();
    cluster.runUntil(
        () -> founders.stream().allMatch(node -> getStatus(node) == null),
        "the replaced replicas are deleted");
    assertThat(roots)
        .map(root -> cluster.getClient().call(root, TreeNode::getCount))
        .containsOnly(1);
  }

  @Test
  void diskAndMapsOfAReplacedProposalLoseNoWrite() {
    holdClusterMessagesFrom(List.of(third));
    PacketFilter oldMessages =
        cluster
            .getNetwork()
            .copyPackets(packet ->
                packet.channel() == Channel.CLUSTER
                    && packet.destination().equals(first.getAddress()));
    addShard();
    cluster.runUntil(() -> founders.stream().allMatch(this::isVerified), "founders are verified");
    SimulatedDisk.Image oldImage = first.getDisk().copyImage();
    third.isolate();
    cluster.runUntil(() -> getAssignment().generation() > 0, "the proposal is replaced");
    cluster.runFor(Duration.ofMillis(100));
    oldMessages.stopCapture();
    assertShardOpensAndServes();
    SimulatedNode replacement = Clusters.getReplicas(cluster, ADDED_SHARD).getFirst();
    Ref<TreeNode> root = findRootOnAddedShard();

    second.isolate();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getClient().call(root, TreeNode::incrementCount);
    replacement.pause();
    first.losePower();
    first.getDisk().restoreImage(oldImage);
    first.restart();
    cluster.runUntil(() -> getStatus(first) != null, "the old replica is loaded");
    oldMessages.getPackets().forEach(cluster.getNetwork()::injectPacket);
    cluster.runUntil(() -> getStatus(first).term() > 0, "it is emptied for the second proposal");
    assertThat(first.getNode().getMap().getAssignment(ADDED_SHARD).isProposed()).isTrue();
    cluster.healPartitions();
    cluster.runFor(Duration.ofSeconds(7));
    assertThat(founders)
        .map(this::getStatus)
        .noneMatch(status -> status != null && status.isLeader());
    replacement.resume();

    assertThat(cluster.getClient().call(root, TreeNode::getCount)).isEqualTo(2);
  }

  @Test
  void confirmedFounderThatRebootsBeforeTheFirstElectionCanBeDeclaredIntact() {
    addShard();
    cluster.runUntil(() -> !getAssignment().isProposed(), "the proposal is confirmed");
    assertThat(getStatus(second).term()).isZero();
    third.losePower();
    second.losePower();
    second.restart();
    cluster.runFor(Duration.ofSeconds(7));
    assertThat(getAssignment().generation()).isZero();

    second.execute(() -> second.getNode().getReplicationHost().declareIntact(ADDED_SHARD));

    assertShardOpensAndServes();
  }

  @Test
  void founderWhoseVerificationIsNotDurableIsNotConfirmed() {
    addShard();
    cluster.runUntil(() -> listUnverifiedInMemory().size() == 1, "one founder is unverified");
    SimulatedNode last = listUnverifiedInMemory().getFirst();
    cluster.runUntil(() -> listUnverifiedInMemory().isEmpty(), "it is verified in memory");
    last.getDisk().setHealth(SimulatedDisk.Health.STALLED);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(getAssignment().isProposed()).isTrue();
  }

  @Test
  void forcedRecoveryOfAProposalSupersedesNoData() {
    third.losePower();
    addShard();
    cluster.runUntil(() -> getStatus(first) != null, "the founder has a replica");
    first.isolate();
    assertThat(Clusters.recoverShard(cluster, first, ADDED_SHARD).getText())
        .contains("needs no recovery");
    assertShardOpensAndServes();
    cluster.healPartitions();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getClient().call(findRootOnAddedShard(), TreeNode::getCount)).isEqualTo(1);
  }

  @Test
  void unverifiedFounderNamesTheNodeThatItAwaits() {
    third.losePower();
    addShard();
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(getStatus(first).problem()).contains("unverified until [" + third.getAddress());
  }

  private void addShard() {
    Clusters.editMap(cluster, new MapEditRequest.AddShards(ADDED_SHARD + 1));
    cluster.runUntil(() -> getMap().hasShard(ADDED_SHARD), "the map has the shard");
    assertThat(getAssignment().replicas()).hasSameElementsAs(getAddresses(founders));
  }

  private void assertShardOpensAndServes() {
    cluster.runUntil(
        () -> cluster.getShardLayout().openShardCount() > ADDED_SHARD, "the shard is open");
    cluster.runFor(Duration.ofSeconds(3));
    roots.forEach(root -> cluster.getClient().call(root, TreeNode::incrementCount));
    assertThat(cluster.getClient().call(findRootOnAddedShard(), TreeNode::getCount)).isEqualTo(1);
    assertThat(Generations.isForced(getAssignment().generation())).isFalse();
  }

  private Ref<TreeNode> findRootOnAddedShard() {
    return roots.stream()
        .filter(root -> cluster.findHomeShard(root) == ADDED_SHARD)
        .findFirst()
        .orElseThrow();
  }

  private PacketFilter holdClusterMessagesFrom(List<SimulatedNode> senders) {
    List<Address> addresses = getAddresses(senders);
    return cluster
        .getNetwork()
        .holdPackets(
            packet -> packet.channel() == Channel.CLUSTER && addresses.contains(packet.sender()));
  }

  private List<SimulatedNode> listUnverifiedInMemory() {
    return founders.stream()
        .filter(
            node -> node.getCounters().getCounter("replication.verified_by_peers").getValue() == 0)
        .toList();
  }

  private boolean isVerified(SimulatedNode node) {
    return getStatus(node) != null && getStatus(node).isDurablyVerified();
  }

  private GroupStatus getStatus(SimulatedNode node) {
    return node.getReplicaStatus(ADDED_SHARD);
  }

  private Assignment getAssignment() {
    return getMap().getAssignment(ADDED_SHARD);
  }

  /** Returns the map of a host of the metadata group, which never fails. */
  private ClusterMap getMap() {
    return cluster.getNodes().getFirst().getNode().getMap();
  }

  private static List<Address> getAddresses(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getAddress).toList();
  }
}
