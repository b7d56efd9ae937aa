package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.Subscriptions;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.recovery.Damage;
import dev.tenure.core.topic.PartitionBacklog;
import dev.tenure.core.topic.TopicRequest;
import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.placement.StandingAccessTest.Registry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard is recovered from a replica that has missed what another shard still knows. */
class ReconciliationTest {
  private static final ApplicationCode APPLICATION = ApplicationLoader.loadClasses(Registry.class);
  private static final int HEALTHY_SHARD = 0;
  private static final int RECOVERED_SHARD = 1;
  private static final String NAME = "name";

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(APPLICATION)
          .setNodeCount(6)
          .configureNodes(config -> config.setShardCount(2).setBalancerEnabled(false))
          .start();
  private final TenureClient client = cluster.getClient();
  private final List<SimulatedNode> replicas = Clusters.getReplicas(cluster, RECOVERED_SHARD);
  private int nextIdNumber;

  @Test
  void copyWhoseHolderRecordIsLostIsDropped() {
    Ref<Registry> registry = createRegistry(RECOVERED_SHARD);
    Ref<Registry> reader = createRegistry(HEALTHY_SHARD);

    recoverWithout(() -> obtainCopy(registry, reader));
    client.call(registry, Registry::addName, NAME);

    assertThat(containsName(registry, reader)).isTrue();
  }

  @Test
  void recoveredPartitionGetsTheSubscriptionsOfTheOthers() {
    Subscriptions subscriptions = client.getSubscriptions();
    subscriptions.createSubscription("orders", "deleted");

    recoverWithout(() -> {
      subscriptions.createSubscription("orders", "billing", 2);
      subscriptions.createSubscription("orders", "mailer", 4);
      subscriptions.deleteSubscription("orders", "deleted");
    });

    Map<String, Long> partitionLimits = new HashMap<>();
    cluster
        .await(listBacklogs(RECOVERED_SHARD))
        .forEach(backlog -> partitionLimits.put(backlog.subscription(), backlog.maxBytes()));
    assertThat(partitionLimits).isEqualTo(Map.of("billing", 1L << 20, "mailer", 2L << 20));
  }

  private CompletableFuture<List<PartitionBacklog>> listBacklogs(int partition) {
    CompletableFuture<TopicResponse> response = new CompletableFuture<>();
    cluster
        .getClients()
        .getFirst()
        .useTopicClient(topics ->
            topics.sendRequest(partition, new TopicRequest.ListBacklogs(), response::complete));
    return response.thenApply(received -> ((TopicResponse.Backlogs) received).backlogs());
  }

  @Test
  void copyWhoseRecallIsLostIsDropped() {
    Ref<Registry> registry = createRegistry(HEALTHY_SHARD);
    Ref<Registry> reader = createRegistry(RECOVERED_SHARD);
    obtainCopy(registry, reader);

    recoverWithout(() -> client.call(registry, Registry::addName, NAME));

    assertThat(containsName(registry, reader)).isTrue();
  }

  @Test
  void emptiedHashShardFindsTheContextsOfOtherShards() {
    Ref<Registry> registry = createRegistry(RECOVERED_SHARD);
    client.call(registry, Registry::addName, NAME);
    moveRegistry(registry, HEALTHY_SHARD);
    cluster.runFor(Duration.ofSeconds(3));
    replicas.forEach(Clusters::restartEmpty);
    forceRecovery();

    assertThat(new AdminConnection(cluster).reconcileShards()).isEmpty();

    assertThat(cluster.await(client.submitCreate(Registry::new, registry.getId())))
        .isInstanceOf(Outcome.Rejected.class);
    assertThat(containsName(registry, registry)).isTrue();
    cluster.checkInvariants();
  }

  @ParameterizedTest
  @ValueSource(ints = {HEALTHY_SHARD, RECOVERED_SHARD})
  void contextThatLeftTheShardHasOneInstance(int hashShard) {
    Ref<Registry> registry = createRegistry(hashShard);
    moveRegistry(registry, RECOVERED_SHARD);

    Map<ContextKey, Damage> damages =
        recoverWithout(() -> {
          moveRegistry(registry, HEALTHY_SHARD);
          client.call(registry, Registry::addName, NAME);
        });

    assertThat(damages).isEqualTo(Map.of(StoredNames.getContextKey(registry), Damage.OUTDATED));
    assertThat(containsName(registry, registry)).isTrue();
    cluster.checkInvariants();
  }

  @Test
  void contextWhoseDeletionIsLostStaysDeleted() {
    Ref<Registry> registry = createRegistry(HEALTHY_SHARD);
    moveRegistry(registry, RECOVERED_SHARD);

    recoverWithout(() -> client.call(registry, Registry::deleteRegistry));

    assertThat(cluster.await(client.submit(registry, Registry::addName, NAME)))
        .isInstanceOf(Outcome.Rejected.class);
    cluster.checkInvariants();
  }

  @Test
  void contextWhoseArrivalIsLostIsReportedAndCanBeCreatedAgain() {
    Ref<Registry> registry = createRegistry(HEALTHY_SHARD);

    Map<ContextKey, Damage> damages = recoverWithout(() -> moveRegistry(registry, RECOVERED_SHARD));

    assertThat(damages).isEqualTo(Map.of(StoredNames.getContextKey(registry), Damage.LOST));
    client.create(Registry::new, registry.getId());
    cluster.checkInvariants();
  }

  @Test
  void recoveredShardRunsNoEventUntilItIsReconciled() {
    Ref<Registry> registry = createRegistry(RECOVERED_SHARD);
    Ref<Registry> reader = createRegistry(HEALTHY_SHARD);
    loseSuffix(() -> {});

    // The fence outlasts the term in which it began.
    cluster.runUntil(() -> Clusters.isFullyReplicated(cluster), "the shard is rebuilt");
    cluster.awaitLeader(RECOVERED_SHARD).restart();

    assertThat(cluster.await(client.submit(registry, Registry::addName, NAME)))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(
            cluster.await(client.submit(registry, Registry::containsName, asContext(reader), NAME)))
        .isInstanceOf(Outcome.Refused.class);
    client.call(reader, Registry::addName, NAME);
    new AdminConnection(cluster).reconcileShards();
    assertThat(containsName(registry, reader)).isFalse();
  }

  /** The failure comes at each stage of the move, so that its records are in doubt. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void moveInFlightAtTheFailureLeavesAConsistentDirectory(int source, int destination) {
    for (int delayUs = 0; delayUs < 12_000; delayUs += 500) {
      Ref<Registry> registry = createRegistry(source);
      cluster.runUntilSettled();
      cluster
          .getClients()
          .getFirst()
          .sendAdminCommand(
              destination,
              ContextMoveRequest.COMMAND,
              new ContextMoveRequest(StoredNames.getContextKey(registry), destination, 0),
              _ -> {});
      cluster.runFor(Duration.ofNanos(1_000L * delayUs));
      replicas.forEach(SimulatedNode::crash);
      restartWithOneDisk();
      new AdminConnection(cluster).reconcileShards();
      Clusters.waitUntil(
          cluster, "the shard is rebuilt", () -> Clusters.isFullyReplicated(cluster));
      cluster.checkInvariants();
    }
  }

  /** Runs {@code events} while one replica is down, and recovers the shard from that replica. */
  private Map<ContextKey, Damage> recoverWithout(Runnable events) {
    loseSuffix(events);
    return new AdminConnection(cluster).reconcileShards();
  }

  private void loseSuffix(Runnable events) {
    cluster.runFor(Duration.ofSeconds(3));
    replicas.getLast().crash();
    events.run();
    cluster.runUntilSettled();
    restartWithOneDisk();
  }

  private void restartWithOneDisk() {
    replicas.forEach(SimulatedNode::crash);
    replicas.getLast().restart();
    forceRecovery();
    replicas.subList(0, 2).forEach(Clusters::restartEmpty);
  }

  private void forceRecovery() {
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(Clusters.recoverShard(cluster, replicas.getLast(), RECOVERED_SHARD).getText())
        .isEmpty();
    cluster.awaitLeader(RECOVERED_SHARD);
  }

  private Ref<Registry> createRegistry(int hashShard) {
    while (true) {
      Ref<Registry> ref = Ref.of(Registry.class, "registry" + nextIdNumber++);
      if (StoredNames.getContextKey(ref).getHashShard(2) == hashShard) {
        return client.create(Registry::new, ref.getId());
      }
    }
  }

  private void obtainCopy(Ref<Registry> registry, Ref<Registry> reader) {
    for (int count = 0; count < 2 * ProtocolOptions.DEFAULT.standingReadThreshold(); count++) {
      assertThat(containsName(registry, reader)).isFalse();
    }
    assertThat(cluster.getCounters().get("standing.reads")).isPositive();
  }

  private boolean containsName(Ref<Registry> registry, Ref<Registry> reader) {
    return client.call(registry, Registry::containsName, asContext(reader), NAME);
  }

  private void moveRegistry(Ref<Registry> registry, int shard) {
    Clusters.runOnLeader(
        cluster,
        shard,
        ContextMoveRequest.COMMAND,
        new ContextMoveRequest(StoredNames.getContextKey(registry), shard, 0));
    cluster.runUntilSettled();
    assertThat(cluster.findHomeShard(registry)).isEqualTo(shard);
  }
}
