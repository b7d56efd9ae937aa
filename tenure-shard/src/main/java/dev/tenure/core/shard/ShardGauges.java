package dev.tenure.core.shard;

import dev.tenure.core.environment.Counters;
import dev.tenure.core.partition.PartitionReader;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.topic.PartitionBacklog;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.function.ToLongFunction;

/** The gauges of a node's shards. Stored records are counted on every replica. */
final class ShardGauges {
  private ShardGauges() {}

  static void registerGauges(ShardHost host, Counters counters) {
    counters.registerGauge("shard.replicas", () -> host.getStores().size());
    counters.registerGauge("shard.leaders", () -> host.getLeaders().size());
    counters.registerGauge(
        "participant.grants",
        () -> host.getLeaders().stream().mapToLong(ShardLeader::getGrantCount).sum());
    counters.registerGauge(
        "admission.pending_requests",
        () -> host.getLeaders().stream().mapToLong(ShardLeader::getPendingRequestCount).sum());
    counters.registerGauge("cache.size_bytes", host.nodeState.getCache()::getByteCount);
    counters.registerGauge("store.size_bytes", () -> sumStores(host, UnitStore::getByteCount));
    counters.registerGauge(
        "store.prepare_records", () -> countUnits(host, SystemContexts.PREPARES));
    counters.registerGauge(
        "store.decision_records", () -> countUnits(host, SystemContexts.DECISIONS));
    counters.registerGauge(
        "store.outcome_records", () -> countUnits(host, SystemContexts.OUTCOMES));
    counters.registerGauge("store.outbox_records", () -> countUnits(host, SystemContexts.OUTBOX));
    counters.registerGauge(
        "store.dead_letters", () -> countUnits(host, SystemContexts.DEAD_LETTERS));
    counters.registerGauge(
        "store.message_records", () -> countUnits(host, SystemContexts.MESSAGES));
    counters.registerGauge(
        "topic.backlog_messages", () -> sumBacklogs(host, PartitionBacklog::messageCount));
    counters.registerGauge(
        "topic.backlog_size_bytes", () -> sumBacklogs(host, PartitionBacklog::byteCount));
    counters.registerGauge(
        "topic.nearly_full_backlogs",
        () ->
            sumBacklogs(
                host,
                backlog ->
                    backlog.getUsedPercent() >= PartitionBacklog.NEARLY_FULL_PERCENT ? 1 : 0));
  }

  /** Counts only the shards that {@code host} leads, so that the nodes' values add up. */
  private static long sumBacklogs(ShardHost host, ToLongFunction<PartitionBacklog> measure) {
    return host.getLeaders().stream()
        .map(leader -> leader.getLeaderTerm().getStore())
        .map(store -> new PartitionReader(store, host.links.getShardLayout().hashShardCount()))
        .flatMap(reader -> reader.listSubscriptionBacklogs().stream())
        .mapToLong(measure)
        .sum();
  }

  private static long countUnits(ShardHost host, ContextKey context) {
    return sumStores(host, store -> store.getUnitCount(context));
  }

  private static long sumStores(ShardHost host, ToLongFunction<UnitStore> measure) {
    return host.getStores().values().stream().mapToLong(measure).sum();
  }
}
