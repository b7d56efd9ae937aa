package dev.tenure.core.client;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.request.Request;
import dev.tenure.core.unit.ContextKey;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Moves the unsent requests of an unavailable shard to the homes of their routing contexts. That
 * shard may have only a context's directory entry, so probes ask all others which of them live
 * there.
 */
final class HomeLocator {
  private static final long PROBE_INTERVAL_NS = 100_000_000;

  private final List<ShardClient> shards;
  private final HomeShardCache homeShards;
  private long nextProbeNs;

  HomeLocator(List<ShardClient> shards, HomeShardCache homeShards, long nowNs) {
    this.shards = shards;
    this.homeShards = homeShards;
    this.nextProbeNs = nowNs;
  }

  /** Asks about the contexts of the youngest blocked requests, if the interval has passed. */
  void probeIfDue(long nowNs) {
    if (nowNs - nextProbeNs < 0) {
      return;
    }
    Set<ContextKey> contexts = new LinkedHashSet<>();
    for (ShardClient shard : shards) {
      shard.listBlockedRequests(nowNs).reversed().stream()
          .map(PendingRequest::getRoutingContext)
          .distinct()
          .limit(Request.MAX_LOCATED_CONTEXTS - contexts.size())
          .forEach(contexts::add);
    }
    if (!contexts.isEmpty()) {
      nextProbeNs = nowNs + PROBE_INTERVAL_NS;
      byte[] payload = new ByteWriter().writeList(contexts, ContextKey::writeTo).toByteArray();
      for (ShardClient shard : shards) {
        shard.getContact().sendHomeProbe(payload, nowNs);
      }
    }
  }

  /**
   * Handles the {@code answer} of {@code homeShard}, which lists the probed contexts that live
   * there.
   */
  void handleAnswer(int homeShard, byte[] answer, long nowNs) {
    Set<ContextKey> residents =
        new LinkedHashSet<>(new ByteReader(answer).readList(ContextKey::readFrom));
    if (residents.isEmpty()) {
      return;
    }
    residents.forEach(context -> homeShards.putHomeShard(context, homeShard));
    for (int shard = 0; shard < shards.size(); shard++) {
      for (PendingRequest request : shards.get(shard).listBlockedRequests(nowNs)) {
        if (shard != homeShard && residents.contains(request.getRoutingContext())) {
          shards.get(shard).removeHeldRequest(request);
          shards.get(homeShard).addRequest(request, nowNs);
        }
      }
    }
  }
}
