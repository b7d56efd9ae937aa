package dev.tenure.testkit.client;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.ContextNotFoundException;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.request.RequestId;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Seven simulated nodes, so that a shard's leader can have room while a follower has none. */
class StorageLimitTest {
  private static final ApplicationCode APPLICATION = ApplicationLoader.loadClasses(Till.class);
  private static final long HEAP_BYTES = 4 << 20;
  private static final long LIMIT_BYTES = HEAP_BYTES / 4;

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(APPLICATION)
          .setNodeCount(7)
          .configureNodes(config ->
              config
                  .setPlacement(PlacementPolicy.SCATTER)
                  .setBalancerEnabled(false)
                  .setProtocolOptions(ProtocolOptions.DEFAULT.withHeapBytes(HEAP_BYTES)))
          .start();
  private final TenureClient client = cluster.getClient();
  private final List<Ref<Till>> tills =
      IntStream.range(0, 40).mapToObj(index -> client.create(Till::new, "till" + index)).toList();
  private final Ref<Till> till = tills.getFirst();

  @AfterEach
  void checkInvariants() {
    cluster.checkInvariants();
  }

  @Test
  void growthStopsAtTheFullestReplicaWhicheverShardCoordinates() {
    for (int index = 0; index < 2_000; index++) {
      Ref<Till> coordinator = tills.get(index / tills.size() % tills.size());
      Outcome<?> outcome =
          cluster.await(
              client.submit(
                  tills.get(index % tills.size()), Till::addReceipts, asContext(coordinator), 10));
      assertThat(outcome instanceof Outcome.Committed || isStorageFull(outcome))
          .as("%s", outcome)
          .isTrue();
      cluster.runFor(Duration.ofMillis(5));
    }

    assertThat(getMaxUsedBytes()).isBetween(LIMIT_BYTES, LIMIT_BYTES * 11 / 10);
    for (Ref<Till> each : tills) {
      assertThat(client.call(each, Till::deposit, 1L)).isEqualTo(1);
      client.call(each, Till::clearReceipts);
    }
    cluster.runFor(Duration.ofSeconds(2));
    client.call(till, Till::addReceipts, asContext(till), 10);
    assertThat(getMaxUsedBytes()).isLessThan(LIMIT_BYTES / 4);
  }

  @Test
  void fullShardCreatesNoContext() {
    submitUntilFull(_ -> client.submit(till, Till::addReceipts, asContext(till), 10));
    String id =
        IntStream.range(0, 1_000)
            .mapToObj(index -> "new" + index)
            .filter(candidate ->
                client.getHashShard(Ref.of(Till.class, candidate)) == client.getHashShard(till))
            .findFirst()
            .orElseThrow();

    assertThatThrownBy(() -> client.create(Till::new, id))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("storage full");
  }

  @Test
  void fullShardDeletesContextsThatShareAMember() {
    List<Ref<Till>> branches = tills.subList(1, 20);
    for (Ref<Till> branch : branches) {
      client.call(till, Till::addBranch, asContext(branch));
      client.call(branch, Till::addBranch, asContext(tills.getLast()));
    }
    cluster.runUntilSettled();
    submitUntilFull(_ -> client.submit(till, Till::addReceipts, asContext(till), 50));

    for (Ref<Till> branch : branches.reversed()) {
      client.call(till, Till::deleteLastBranch);
      assertThatThrownBy(() -> client.call(branch, Till::getBalance))
          .isInstanceOf(ContextNotFoundException.class);
    }
    assertThat(cluster.await(client.submit(till, Till::addReceipts, asContext(till), 1)))
        .matches(StorageLimitTest::isStorageFull);
  }

  @Test
  void keyedOutcomesAreBoundedAndKeptUntilTheyExpire() {
    IntFunction<CompletableFuture<? extends Outcome<?>>> call =
        index ->
            client.withIdempotencyKey("key" + index).submit(till, Till::depositWithReport, 2_000);
    long commitCount =
        IntStream.range(0, 5_000)
            .mapToObj(call)
            .map(cluster::await)
            .filter(Outcome.Committed.class::isInstance)
            .count();

    assertThat(getMaxUsedBytes()).isBetween(LIMIT_BYTES, LIMIT_BYTES * 5 / 4);
    assertThat(cluster.await(call.apply(0))).isInstanceOf(Outcome.Committed.class);
    assertThat(client.call(till, Till::getBalance)).isEqualTo(commitCount).isLessThan(5_000);
    cluster.runFor(Duration.ofMinutes(10));
    assertThat(cluster.await(call.apply(5_000))).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void keyThatWasRefusedForLackOfRoomStaysRefusedWhenThereIsRoom() {
    IntFunction<CompletableFuture<? extends Outcome<?>>> call =
        index ->
            client.withIdempotencyKey("key" + index).submit(till, Till::depositWithReport, 2_000);
    IntStream.range(0, 3_000).mapToObj(call).forEach(cluster::await);
    cluster.runFor(Duration.ofMinutes(5));
    List<Integer> laterIndexes =
        IntStream.range(3_000, 3_500)
            .filter(index -> isStorageFull(cluster.await(call.apply(index))))
            .boxed()
            .toList();
    // The outcomes of the first keys expire meanwhile.
    cluster.runFor(Duration.ofMinutes(4));

    assertThat(laterIndexes).isNotEmpty();
    assertThat(laterIndexes).allMatch(index -> isStorageFull(cluster.await(call.apply(index))));
    assertThat(cluster.await(call.apply(5_000))).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void lookUpsOfUnusedIdsAreBounded() {
    for (int batch = 0; batch < 12; batch++) {
      long session = batch;
      IntStream.range(1, 2_000)
          .mapToObj(index ->
              client.lookUpOutcome(
                  new RequestId(client.getHashShard(till), new UUID(session, index), 1, 9)
                      .toString()))
          .toList()
          .forEach(cluster::await);
    }

    assertThat(getMaxUsedBytes()).isBetween(LIMIT_BYTES, LIMIT_BYTES * 3 / 2);
    assertThat(client.call(till, Till::getBalance)).isZero();
  }

  @Test
  void eventThatReadsMoreRemoteStateThanFitsIsRefused() {
    tills.forEach(each -> client.call(each, Till::addReceipts, asContext(each), 30));
    tills.stream().skip(1).forEach(branch -> client.call(till, Till::addBranch, asContext(branch)));

    assertThatThrownBy(() -> client.call(till, Till::countReceiptBytes, tills.size() - 1))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("state of other shards");
    assertThat(client.call(till, Till::countReceiptBytes, 5)).isEqualTo(150_000);
  }

  private void submitUntilFull(IntFunction<CompletableFuture<? extends Outcome<?>>> request) {
    assertThat(
            IntStream.range(0, 1_000)
                .mapToObj(request)
                .map(cluster::await)
                .anyMatch(StorageLimitTest::isStorageFull))
        .isTrue();
  }

  private static boolean isStorageFull(Outcome<?> outcome) {
    return outcome instanceof Outcome.Refused<?> refused
        && refused.reason().startsWith("storage full");
  }

  private long getMaxUsedBytes() {
    return cluster.getNodes().stream()
        .mapToLong(node -> node.getCounters().readGauges().get("store.used_bytes"))
        .max()
        .orElseThrow();
  }
}
