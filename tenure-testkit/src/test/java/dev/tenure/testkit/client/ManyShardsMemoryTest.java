package dev.tenure.testkit.client;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.shard.ShardLeader;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** No bound on a node's memory is multiplied by its shards. */
class ManyShardsMemoryTest {
  private static final int SHARD_COUNT = 24;
  private static final long HEAP_BYTES = 16 << 20;
  private static final long LIMIT_BYTES = HEAP_BYTES / 4;
  private static final int VALUE_BYTES = 7_000;

  @Context
  public static class Bucket {
    @Id final String id;
    private final List<Bucket> members = new ArrayList<>();
    private byte[] value = {};
    private long count;

    public Bucket(String id) {
      this.id = id;
    }

    public void replaceValue() {
      value = new byte[VALUE_BYTES];
      Tenure.getRandom().nextBytes(value);
    }

    public void publishValue(int byteCount) {
      Tenure.publish("values", id, new byte[byteCount]);
    }

    /** {@code routingContext} only selects the event's coordinator. */
    public byte[] setValue(Bucket routingContext, byte[] newValue) {
      value = newValue;
      return newValue;
    }

    public void addMember(Bucket member) {
      members.add(member);
    }

    public void incrementCounts(List<Bucket> buckets) {
      buckets.forEach(bucket -> bucket.count++);
    }
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Bucket.class))
          .configureNodes(config ->
              config
                  .setShardCount(SHARD_COUNT)
                  .setBalancerEnabled(false)
                  .setProtocolOptions(ProtocolOptions.DEFAULT.withHeapBytes(HEAP_BYTES)))
          .start();
  private final TenureClient client = cluster.getClient();
  private final List<Ref<Bucket>> buckets =
      IntStream.range(0, 200)
          .mapToObj(index -> client.create(Bucket::new, "x".repeat(40) + index))
          .toList();

  @AfterEach
  void checkInvariants() {
    cluster.checkInvariants();
  }

  @Test
  void stalledDisksBoundTheWritesThatCannotCommit() {
    buckets.forEach(bucket -> client.call(bucket, Bucket::replaceValue));
    List<LeaderTerm> leaders =
        cluster.getNodes().getFirst().getShardHost().getLeaders().stream()
            .map(ShardLeader::getLeaderTerm)
            .toList();
    long initialCount = countWrites(leaders);
    setDiskHealth(SimulatedDisk.Health.STALLED);

    List<CompletableFuture<Outcome<Void>>> writes = new ArrayList<>();
    for (int round = 0; round < 30; round++) {
      buckets.forEach(bucket -> writes.add(client.submit(bucket, Bucket::replaceValue)));
      cluster.runFor(Duration.ofMillis(50));
    }

    assertThat((countWrites(leaders) - initialCount) * VALUE_BYTES).isBetween(1L, HEAP_BYTES / 32);
    setDiskHealth(SimulatedDisk.Health.WORKING);
    assertThat(writes.stream().map(cluster::await)).noneMatch(Outcome.Unknown.class::isInstance);
    buckets.forEach(bucket -> client.call(bucket, Bucket::replaceValue));
  }

  @Test
  void messageForManySubscriptionsIsCopiedForAFewAtATime() {
    Set<Integer> recipients = new HashSet<>();
    IntStream.range(0, 40)
        .forEach(index ->
            client.subscribe("values", "reader" + index, byte[].class, _ -> recipients.add(index)));
    cluster.runFor(Duration.ofSeconds(1));

    var _ = client.submit(buckets.getFirst(), Bucket::publishValue, 200_000);

    for (int step = 0; step < 1_000; step++) {
      int previousCount = recipients.size();
      cluster.runFor(Duration.ofMillis(1));
      assertThat((recipients.size() - previousCount) * 200_000L).isLessThan(HEAP_BYTES / 16);
    }
    assertThat(recipients).hasSize(40);
  }

  @Test
  void burstBeyondTheMemoryOfRunningEventsIsQueued() {
    List<CompletableFuture<Outcome<Void>>> writes = new ArrayList<>();
    for (int round = 0; round < 15; round++) {
      buckets.forEach(bucket -> writes.add(client.submit(bucket, Bucket::replaceValue)));
    }

    assertThat(writes.stream().map(cluster::await)).allMatch(Outcome.Committed.class::isInstance);
  }

  @Test
  void idleShardsRetainNothingOfTheirLastLargeEvent() throws IllegalAccessException {
    restartNodes(64 * HEAP_BYTES);
    for (int index = 0; index < 100; index++) {
      Bucket routingContext = asContext(buckets.get(index + index % 2));
      for (int count = 0; count < 2; count++) {
        byte[] value = new byte[300_000];
        value[0] = (byte) count;
        client.call(buckets.get(index), Bucket::setValue, routingContext, value);
      }
    }
    cluster.runFor(Duration.ofSeconds(5));

    Map<String, Integer> counts =
        RetainedArrays.countArrays(cluster.getNodes().getFirst().getShardHost(), 300_000);

    // The stores and the cache have the values. Anything else may be retained only for the loop,
    // whose log has two buffers.
    counts.keySet().removeIf(holder -> holder.endsWith("SlabHeap.arrays"));
    assertThat(counts.values()).as("%s", counts).allMatch(count -> count <= 2);
  }

  @Test
  void commitHistoryIsASmallShareOfTheStorage() {
    runEventsAcrossShards(1_500);

    assertThat(cluster.getNodes()).allMatch(node -> countHistoryBytes(node) < LIMIT_BYTES / 8);
    client.create(Bucket::new, "new");
  }

  @Test
  void commitHistoryShrinksAfterARestartWithLessMemory() {
    restartNodes(64 * HEAP_BYTES);
    runEventsAcrossShards(300);
    long initialBytes = countHistoryBytes(cluster.getNodes().getFirst());

    restartNodes(HEAP_BYTES);

    assertThat(countHistoryBytes(cluster.getNodes().getFirst())).isLessThan(initialBytes / 2);
  }

  private void runEventsAcrossShards(int eventCount) {
    Ref<Bucket> owner = client.create(Bucket::new, "owner");
    buckets.forEach(bucket -> client.call(owner, Bucket::addMember, asContext(bucket)));
    Random random = new Random(1);
    for (int index = 0; index < eventCount; index++) {
      client.call(
          owner,
          Bucket::incrementCounts,
          random
              .ints(12, 0, buckets.size())
              .mapToObj(each -> asContext(buckets.get(each)))
              .toList());
    }
  }

  private void restartNodes(long heapBytes) {
    for (SimulatedNode node : cluster.getNodes()) {
      node.setHeapBytes(heapBytes);
      node.restart();
    }
    cluster.runFor(Duration.ofSeconds(10));
  }

  private void setDiskHealth(SimulatedDisk.Health health) {
    cluster.getNodes().forEach(node -> node.getDisk().setHealth(health));
  }

  private static long countWrites(List<LeaderTerm> leaders) {
    return leaders.stream().mapToLong(leader -> leader.getLog().getContextWriteCount()).sum();
  }

  private static long countHistoryBytes(SimulatedNode node) {
    return node.getShardHost().getStores().values().stream()
        .mapToLong(store -> store.getByteCount(SystemContexts.COMMIT_HISTORY))
        .sum();
  }
}
