package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.environment.Message;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.recovery.Damage;
import dev.tenure.core.replication.ReplicationHost;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery loses one shard's half of a transfer. */
class PartialEventTest {
  private static final int SEED_COUNT = 40;

  /** Its balance and that of its member add up to 0. */
  @Context
  public static class Purse {
    @Id final String id;
    private Purse member;
    private long balance;

    public Purse(String id) {
      this.id = id;
    }

    public void createMember(String memberId) {
      member = new Purse(memberId);
    }

    public void createIndirectMember(String memberId) {
      member.createMember(memberId);
    }

    public void transferToMember() {
      balance--;
      member.incrementBalance();
    }

    public void transferBetweenDescendants() {
      member.transferToMember();
    }

    public void transferToLastDescendant() {
      balance -= 2;
      member.incrementBalance();
      member.incrementBalance();
      member.transferToMember();
    }

    public long sumBalances() {
      return balance + (member == null ? 0 : member.sumBalances());
    }

    void incrementBalance() {
      balance++;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eventAcrossShardsSurvivesWholeOrIsReported(int recoveredShard) {
    SimulatedCluster cluster = createBuilder(2).start();
    TenureClient client = cluster.getClient();
    Ref<Purse> owner = createPurses(client, findId("owner", 0), findId("member", 1));

    Map<ContextKey, Damage> damages =
        ForcedRecoveries.recoverWithout(
            cluster, recoveredShard, false, () -> client.call(owner, Purse::transferToMember));

    assertThat(client.call(owner, Purse::sumBalances)).isNotZero();
    assertThat(damages)
        .containsOnly(
            Map.entry(createKey(findId("owner", 0)), Damage.PARTIAL_EVENT),
            Map.entry(createKey(findId("member", 1)), Damage.PARTIAL_EVENT));
  }

  @Test
  void intactEventIsNotReportedIfItsCoordinatorLosesOnlyTheDecision() {
    SimulatedCluster cluster = createBuilder(3).setNodeCount(9).start();
    TenureClient client = cluster.getClient();
    Ref<Purse> owner = createChain(client);

    Map<ContextKey, Damage> damages =
        ForcedRecoveries.recoverWithout(
            cluster, 0, false, () -> client.call(owner, Purse::transferBetweenDescendants));

    assertThat(client.call(owner, Purse::sumBalances)).isZero();
    assertThat(damages).isEmpty();
  }

  @Test
  void eventWithTwoParticipantsIsReportedOnce() {
    SimulatedCluster cluster = createBuilder(3).setNodeCount(9).start();
    TenureClient client = cluster.getClient();
    Ref<Purse> owner = createChain(client);

    ForcedRecoveries.rollBackShard(
        cluster, 0, false, () -> client.call(owner, Purse::transferToLastDescendant));

    assertThat(reconcileShards(cluster))
        .singleElement()
        .asString()
        .startsWith("Shard 0 lost its part");
  }

  @Test
  void participantThatLosesAnEventWithItsCoordinatorIsReported() {
    SimulatedCluster cluster = createBuilder(3).setNodeCount(9).start();
    TenureClient client = cluster.getClient();
    Ref<Purse> owner = createChain(client);
    cluster.runFor(Duration.ofSeconds(3));
    List<SimulatedNode> survivors =
        List.of(listReplicas(cluster, 0).getLast(), listReplicas(cluster, 1).getLast());
    List<SimulatedNode> hosts =
        cluster.getNodes().stream().filter(node -> node.getReplicaStatus(2) == null).toList();
    survivors.forEach(SimulatedNode::crash);
    client.call(owner, Purse::transferToLastDescendant);
    cluster.runUntilSettled();
    hosts.forEach(SimulatedNode::crash);
    survivors.forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(5));
    for (SimulatedNode survivor : survivors) {
      ReplicationHost replication = survivor.getNode().getReplicationHost();
      survivor.execute(() -> replication.getGroups().forEach(replication::forceSoleMembership));
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(reconcileShards(cluster))
        .satisfiesExactly(
            line -> assertThat(line).startsWith("Shard 0 lost its part"),
            line -> assertThat(line).startsWith("Shard 1 lost its part"));
  }

  /** Shard 1 loses its grant while the coordinator, which has staged no plan, awaits shard 2. */
  @Test
  void eventThatIsUndecidedDuringARecoverySurvivesWholeOrIsReported() {
    SimulatedCluster cluster =
        createBuilder(3)
            .setNodeCount(9)
            .configureNodes(config ->
                config.setProtocolOptions(ProtocolOptions.parse(List.of("parallel-commit"))))
            .start();
    TenureClient client = cluster.getClient();
    Ref<Purse> owner = createChain(client);
    client.call(owner, Purse::transferToLastDescendant);
    cluster.runFor(Duration.ofSeconds(3));
    SimulatedNode leader = cluster.awaitLeader(1);
    List<SimulatedNode> replicas = listReplicas(cluster, 1);
    SimulatedNode survivor =
        replicas.stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    cluster.getNetwork().partition(List.of(survivor.getAddress()), List.of(leader.getAddress()));
    cluster
        .getNetwork()
        .partition(
            listReplicas(cluster, 2).stream().map(SimulatedNode::getAddress).toList(),
            cluster.getNodes().stream()
                .filter(node -> node.getReplicaStatus(2) == null)
                .map(SimulatedNode::getAddress)
                .toList());
    var _ = client.submit(owner, Purse::transferToLastDescendant);
    cluster.runFor(Duration.ofMillis(50));
    replicas.stream().filter(node -> !node.equals(survivor)).forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(1));
    survivor.execute(() -> survivor.getNode().getReplicationHost().forceSoleMembership(1));

    Map<ContextKey, Damage> damages = new AdminConnection(cluster).reconcileShards();
    cluster.healPartitions();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(damages.containsValue(Damage.PARTIAL_EVENT))
        .as("whether a partial event is reported")
        .isEqualTo(client.call(owner, Purse::sumBalances) != 0);
  }

  @Test
  void eventsBeyondTheRingAreCountedAndNotReportedByALaterRecovery() {
    SimulatedCluster cluster = createBuilder(2).start();
    TenureClient client = cluster.getClient();
    Ref<Purse> owner = createPurses(client, findId("owner", 0), findId("member", 1));
    String line =
        "Shard 1 lost its part of an event that wrote %s, %s."
            .formatted(findId("owner", 0), findId("member", 1));

    assertThat(recoverWithoutTransfers(cluster, owner, 1_030))
        .hasSize(1 + 1_024)
        .containsOnly(
            "Shard 1 lost its part of 6 earlier events, whose contexts are no longer recorded.",
            line);
    assertThat(recoverWithoutTransfers(cluster, owner, 0)).isEmpty();
    assertThat(recoverWithoutTransfers(cluster, owner, 2)).containsExactly(line, line);
  }

  /**
   * Each shard continues from another instant, with staged plans, grants and decisions in flight.
   * Unless {@code isTargetWritten}, an event writes only descendants of its target.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void exactlyThePartialOnesOfConcurrentEventsAreReported(boolean isTargetWritten) {
    checkReportsOfConcurrentEvents(isTargetWritten, (_, _) -> {});
  }

  /** The seeds interrupt the first run before each of its first 20 writes. */
  @Test
  void repetitionOfAnInterruptedRecoveryReportsExactlyThePartialEvents() {
    checkReportsOfConcurrentEvents(
        /* isTargetWritten= */ false, (cluster, seed) -> interruptRecovery(cluster, seed % 20));
  }

  /** The shard stays fenced after the interruption, and is then recovered a second time. */
  @Test
  void secondForcedRecoveryCallsNoWhollyLostEventPartial() {
    int ambiguousCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedCluster cluster = createBuilder(4).setSeed(seed).start();
      Map<ContextKey, Ref<Purse>> owners = createOwners(cluster, /* isTargetWritten= */ false);
      rollBackToDifferentInstants(
          cluster, List.copyOf(owners.values()), false, new SplittableRandom(seed));
      interruptRecovery(cluster, seed % 20);
      int shard = seed % 4;
      SimulatedNode survivor = cluster.awaitLeader(shard);
      survivor.execute(() -> survivor.getNode().getReplicationHost().forceSoleMembership(shard));
      cluster.runFor(Duration.ofSeconds(5));

      Map<ContextKey, Damage> damages = new HashMap<>();
      new AdminConnection(cluster)
          .reconcileShards((damage, contexts, _, _) ->
              contexts.forEach(context -> damages.put(context, damage)));

      for (Map.Entry<ContextKey, Ref<Purse>> owner : owners.entrySet()) {
        Damage damage = damages.get(owner.getKey());
        if (cluster.getClient().call(owner.getValue(), Purse::sumBalances) != 0) {
          assertThat(damage).as("seed %d, %s", seed, owner.getKey()).isNotNull();
        } else if (damage != null) {
          assertThat(damage)
              .as("seed %d, %s", seed, owner.getKey())
              .isEqualTo(Damage.PARTIAL_OR_LOST_EVENT);
          ambiguousCount++;
        }
      }
    }
    assertThat(ambiguousCount).isPositive();
  }

  @Test
  void attemptThatFailsAfterItsReportDoesNotRepeatIt() {
    SimulatedCluster cluster = createBuilder(2).start();
    TenureClient client = cluster.getClient();
    Ref<Purse> owner = createPurses(client, findId("owner", 0), findId("member", 1));
    ForcedRecoveries.rollBackShard(
        cluster, 1, false, () -> client.call(owner, Purse::transferToMember));
    AtomicInteger finishCount = new AtomicInteger();
    List<Damage> damages = new ArrayList<>();

    new AdminConnection(cluster) {
      @Override
      public SortedMap<Integer, AdminResult> runCommand(
          String name, SortedMap<Integer, Message> commands) {
        return name.equals(RecoveryTarget.FINISH) && finishCount.incrementAndGet() == 1
            ? new TreeMap<>(Map.of(1, AdminResult.ofFailure("the leader has changed")))
            : super.runCommand(name, commands);
      }
    }.reconcileShards((damage, _, _, _) -> damages.add(damage));

    assertThat(finishCount).hasValue(2);
    assertThat(damages).containsExactly(Damage.PARTIAL_EVENT);
  }

  /** Runs a reconciliation for {@code writeCount} writes, or until it would end the fences. */
  private static void interruptRecovery(SimulatedCluster cluster, int writeCount) {
    AtomicInteger remainingCount = new AtomicInteger(writeCount);
    AdminConnection connection =
        new AdminConnection(cluster) {
          @Override
          public SortedMap<Integer, AdminResult> runCommand(
              String name, SortedMap<Integer, Message> commands) {
            if (name.equals(RecoveryTarget.FINISH)
                || (name.equals(RecoveryTarget.WRITE) && remainingCount.getAndDecrement() == 0)) {
              throw new CancellationException();
            }
            return super.runCommand(name, commands);
          }
        };
    assertThatThrownBy(connection::reconcileShards).isInstanceOf(CancellationException.class);
  }

  /** {@code beforeRecovery} takes the cluster, whose shards are fenced, and its seed. */
  private static void checkReportsOfConcurrentEvents(
      boolean isTargetWritten, ObjIntConsumer<SimulatedCluster> beforeRecovery) {
    int partialCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedCluster cluster = createBuilder(4).setSeed(seed).start();
      TenureClient client = cluster.getClient();
      Map<ContextKey, Ref<Purse>> owners = createOwners(cluster, isTargetWritten);
      rollBackToDifferentInstants(
          cluster, List.copyOf(owners.values()), isTargetWritten, new SplittableRandom(seed));
      beforeRecovery.accept(cluster, seed);

      Map<ContextKey, Integer> reportCounts = new HashMap<>();
      new AdminConnection(cluster)
          .reconcileShards((_, contexts, _, _) ->
              contexts.forEach(context -> reportCounts.merge(context, 1, Integer::sum)));

      for (Map.Entry<ContextKey, Ref<Purse>> owner : owners.entrySet()) {
        boolean isPartial = client.call(owner.getValue(), Purse::sumBalances) != 0;
        assertThat(reportCounts.getOrDefault(owner.getKey(), 0))
            .as("seed %d, %s", seed, owner.getKey())
            .isEqualTo(isPartial ? 1 : 0);
        partialCount += isPartial ? 1 : 0;
      }
    }
    assertThat(partialCount).isGreaterThan(SEED_COUNT);
  }

  /** Returns 60 owners, each by a context that its transfer writes. */
  private static Map<ContextKey, Ref<Purse>> createOwners(
      SimulatedCluster cluster, boolean isTargetWritten) {
    TenureClient client = cluster.getClient();
    Map<ContextKey, Ref<Purse>> owners = new TreeMap<>();
    for (int index = 0; index < 60; index++) {
      Ref<Purse> owner = createPurses(client, "owner" + index, "member" + index);
      owners.put(createKey((isTargetWritten ? "owner" : "member") + index), owner);
      if (!isTargetWritten) {
        client.call(owner, Purse::createIndirectMember, "leaf" + index);
      }
    }
    cluster.runUntilSettled();
    return owners;
  }

  /** Copies each disk during one transfer of each owner, and recovers every group from a copy. */
  private static void rollBackToDifferentInstants(
      SimulatedCluster cluster,
      List<Ref<Purse>> owners,
      boolean isTargetWritten,
      SplittableRandom random) {
    List<SimulatedNode> nodes = cluster.getNodes();
    Map<SimulatedNode, SimulatedDisk.Image> images = new HashMap<>();
    Duration interval = Duration.ofMillis(random.nextInt(1, 5));
    for (SimulatedNode node : nodes) {
      cluster
          .getSimulation()
          .schedule(
              random.nextLong(interval.toNanos() * owners.size()),
              () -> images.put(node, node.getDisk().copyImage()));
    }
    for (Ref<Purse> owner : owners) {
      var _ =
          isTargetWritten
              ? cluster.getClient().submit(owner, Purse::transferToMember)
              : cluster.getClient().submit(owner, Purse::transferBetweenDescendants);
      cluster.runFor(interval);
    }
    cluster.runUntilSettled();
    // The boot markers remain, so no group resumes before it is recovered.
    nodes.forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(1));
    Set<Integer> recoveredGroups = new HashSet<>();
    for (SimulatedNode node : nodes) {
      node.getDisk().restoreImage(images.get(node));
      node.restart();
      cluster.runUntil(
          () -> node.getNode().getReplicationHost() != null, "the node has loaded its log");
      ReplicationHost replication = node.getNode().getReplicationHost();
      node.execute(() ->
          replication.getGroups().stream()
              .filter(recoveredGroups::add)
              .forEach(replication::forceSoleMembership));
    }
    cluster.runFor(Duration.ofSeconds(5));
  }

  /** Returns the lines that report the loss of {@code transferCount} transfers on shard 1. */
  private static List<String> recoverWithoutTransfers(
      SimulatedCluster cluster, Ref<Purse> owner, int transferCount) {
    cluster.runFor(Duration.ofSeconds(10));
    ForcedRecoveries.rollBackShard(
        cluster,
        1,
        false,
        () -> {
          for (int count = 0; count < transferCount; count++) {
            cluster.getClient().call(owner, Purse::transferToMember);
          }
        });
    return reconcileShards(cluster);
  }

  /** Returns the lines that report the damage. */
  private static List<String> reconcileShards(SimulatedCluster cluster) {
    List<String> lines = new ArrayList<>();
    new AdminConnection(cluster)
        .reconcileShards((damage, contexts, shard, omittedCount) ->
            lines.addAll(
                damage.describe(
                    contexts.stream().map(ContextKey::getId).toList(), shard, omittedCount)));
    return lines;
  }

  private static List<SimulatedNode> listReplicas(SimulatedCluster cluster, int shard) {
    return cluster.getNodes().stream()
        .filter(node -> node.getReplicaStatus(shard) != null)
        .toList();
  }

  static SimulatedCluster.Builder createBuilder(int shardCount) {
    return SimulatedCluster.builder(ApplicationLoader.loadClasses(Purse.class))
        .setNodeCount(6)
        .configureNodes(config ->
            config
                .setShardCount(shardCount)
                .setBalancerEnabled(false)
                .setPlacement(PlacementPolicy.SCATTER));
  }

  private static Ref<Purse> createPurses(TenureClient client, String ownerId, String memberId) {
    Ref<Purse> owner = client.create(Purse::new, ownerId);
    client.call(owner, Purse::createMember, memberId);
    return owner;
  }

  /** Returns an owner on shard 0 of 3, whose member on shard 1 has a member on shard 2. */
  static Ref<Purse> createChain(TenureClient client) {
    Ref<Purse> owner = createPurses(client, findChainId(0), findChainId(1));
    client.call(owner, Purse::createIndirectMember, findChainId(2));
    return owner;
  }

  static String findChainId(int hashShard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "purse" + index)
        .filter(id -> createKey(id).getHashShard(3) == hashShard)
        .findFirst()
        .orElseThrow();
  }

  private static String findId(String prefix, int hashShard) {
    return ForcedRecoveries.findId(Purse.class.getName(), prefix, hashShard);
  }

  static ContextKey createKey(String id) {
    return new ContextKey(StoredNames.computeId(Purse.class.getName()), id);
  }
}
