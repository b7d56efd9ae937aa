package dev.tenure.testkit.time;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.simulation.PacketFilter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A simulated cluster of {@link Recorder}s. */
abstract class RecorderScenario {
  private static final ApplicationCode APPLICATION = ApplicationLoader.loadClasses(Recorder.class);

  final SimulatedCluster cluster;
  final TenureClient client;
  private int idCount;

  RecorderScenario(int nodeCount) {
    cluster = SimulatedCluster.builder(APPLICATION).setNodeCount(nodeCount).start();
    client = cluster.getClient();
  }

  /** Returns an unused id that hashes to {@code shard}. */
  Ref<Recorder> generateRef(int shard) {
    Ref<Recorder> ref;
    do {
      ref = Ref.of(Recorder.class, "r" + idCount++);
    } while (StoredNames.getContextKey(ref).getHashShard(cluster.getShardCount()) != shard);
    return ref;
  }

  Ref<Recorder> createRecorder(int shard) {
    return client.create(Recorder::new, generateRef(shard).getId());
  }

  List<Ref<Recorder>> createRecorders(int shard, int count) {
    return IntStream.range(0, count).mapToObj(_ -> createRecorder(shard)).toList();
  }

  void recreateContext(Ref<Recorder> context) {
    client.call(context, Recorder::delete);
    client.create(Recorder::new, context.getId());
  }

  /** Makes every shard silent for the leaders on other nodes. */
  PacketFilter holdCommitMessages() {
    return cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.COMMIT);
  }

  /** Returns a shard that the leader of {@code shard} does not lead. */
  int findShardOnOtherNode(int shard) {
    return IntStream.range(0, cluster.getShardCount())
        .filter(other -> !cluster.awaitLeader(other).equals(cluster.awaitLeader(shard)))
        .findFirst()
        .orElseThrow();
  }

  /** Submits {@code count} requests at once, and returns their results. */
  <R> List<R> runConcurrently(int count, IntFunction<CompletableFuture<Outcome<R>>> request) {
    return IntStream.range(0, count).mapToObj(request).toList().stream()
        .map(outcome -> cluster.await(outcome).getOrThrow())
        .toList();
  }
}
