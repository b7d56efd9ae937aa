package dev.tenure.testkit.scenario;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.execution.ShareEvents;
import dev.tenure.core.request.Reply;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.ShareKey;
import dev.tenure.core.unit.SplitCounter;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedLoop;
import dev.tenure.testkit.history.Violation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Splits counters into shares, and checks that each merges once the load has ended. */
public final class SplitCounters {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** The load's last period, a cold one, and the time until the first report. */
  private static final int MAX_PERIOD_COUNT = 3;

  private SplitCounters() {}

  /**
   * Splits the counter {@code fieldName} of {@code context}, as its saturated shard would if the
   * guards were from {@code min} to {@code max}.
   */
  public static void splitCounter(
      SimulatedCluster cluster, ContextKey context, String fieldName, long min, long max) {
    List<UnitStore> stores = listStores(cluster);
    int shard =
        IntStream.range(0, stores.size())
            .filter(
                index -> Header.isResident(stores.get(index).getValue(context, UnitKeys.HEADER)))
            .findFirst()
            .orElseThrow();
    long generation = cluster.getSimulation().splitRandom().nextLong();
    ShareKey key = new ShareKey(context, StoredNames.computeId(fieldName), generation);
    SimulatedLoop leader = cluster.findLeaderLoop(shard).orElseThrow();
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    leader.execute(() ->
        leader
            .getShardHost()
            .submitSystemEvent(shard, ShareEvents.encodeSplit(key, min, max), reply::complete));
    if (cluster.await(reply).status() != Reply.Status.COMMITTED
        || !ShareEvents.decodeResult(reply.join().body())) {
      throw new IllegalStateException("cannot split " + fieldName + " of " + context);
    }
  }

  /** Runs {@code cluster} until it has no share, and returns how many counters were split. */
  public static int checkMerges(SimulatedCluster cluster, ProtocolOptions options) {
    cluster.runUntilSettled();
    int splitCount = listSplitContexts(cluster).size();
    long deadlineNs =
        cluster.getSimulation().getNowNs()
            + MAX_PERIOD_COUNT * options.returnPeriodNs()
            + TIMEOUT.toNanos();
    while (hasShares(cluster) && cluster.getSimulation().getNowNs() < deadlineNs) {
      cluster.runFor(Duration.ofNanos(options.returnPeriodNs()));
      cluster.runUntilSettled();
    }
    if (hasShares(cluster) || !listSplitContexts(cluster).isEmpty()) {
      throw new Violation(
          "placement", "shares remain; the split counters are in " + listSplitContexts(cluster));
    }
    return splitCount;
  }

  /** Returns the context of each split counter. Every shard must have a leader. */
  public static List<ContextKey> listSplitContexts(SimulatedCluster cluster) {
    return listStores(cluster).stream()
        .flatMap(store ->
            store.getContexts().stream()
                .filter(context -> !context.isSystem())
                .flatMap(context ->
                    store
                        .scanUnits(
                            context, UnitKeys.FIELDS, UnitKeys.OWNERS, false, Integer.MAX_VALUE)
                        .stream()
                        .filter(unit -> SplitCounter.decodeIfMarker(unit.value()) != null)
                        .map(_ -> context)))
        .toList();
  }

  private static boolean hasShares(SimulatedCluster cluster) {
    return listStores(cluster).stream()
        .anyMatch(store -> store.getUnitCount(SystemContexts.SHARES) > 0);
  }

  private static List<UnitStore> listStores(SimulatedCluster cluster) {
    return IntStream.range(0, cluster.getShardCount())
        .mapToObj(shard ->
            Objects.requireNonNull(
                cluster.findLeaderLoop(shard).orElseThrow().getShardHost().getStore(shard)))
        .toList();
  }
}
