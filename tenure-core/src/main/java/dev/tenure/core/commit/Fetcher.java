package dev.tenure.core.commit;

import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.ShardMessage.Fetch;
import dev.tenure.core.commit.ShardMessage.Fetched;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Brings what runs have missed into the node's cache, from all shards in parallel. */
public final class Fetcher {
  /** Learns how a fetch ended. */
  public interface Listener {
    UnitCache.Pins getPins();

    void onFetched();

    void onFetchFailed(String reason);

    /** Returns whether the listener has lost interest. */
    boolean isFinished();
  }

  /** The fetches that precede one run. */
  private static final class Round {
    final Listener listener;
    int pendingCount;

    Round(Listener listener) {
      this.listener = listener;
    }
  }

  private record PendingFetch(
      Round round,
      int shard,
      Fetch fetch,
      boolean canFollowForwards,
      long sentNs,
      RetryTimer retryTimer) {}

  private final LeaderTerm leader;
  private final UnitCache cache;
  private final Map<Long, PendingFetch> fetches = new LinkedHashMap<>();
  private final Counters.Counter fetchCounter;
  private final Counters.Counter readAheadCounter;
  private long lastFetchId;

  public Fetcher(LeaderTerm leader, UnitCache cache) {
    this.leader = leader;
    this.cache = cache;
    this.fetchCounter = leader.getEnvironment().counters().getCounter("cache.fetches");
    this.readAheadCounter =
        leader.getEnvironment().counters().getCounter("cache.read_ahead_contexts");
  }

  /** Sends {@code reads}, which are not empty, to their shards. */
  public void fetchUnits(Map<Integer, List<RangeRead>> reads, Listener listener) {
    sendFetches(new Round(listener), reads, true);
  }

  public void handleFetched(int shard, Fetched fetched) {
    PendingFetch pending = fetches.get(fetched.fetchId());
    if (pending == null || pending.shard() != shard) {
      return;
    }
    fetches.remove(fetched.fetchId());
    pending.retryTimer().recordAnswer(leader.getLinks(), shard);
    cache.evictExcess();
    readAheadCounter.add(fetched.readAhead().size());
    fetched.readAhead().forEach(summary -> cache.putIfAbsent(shard, summary));
    Map<Integer, List<RangeRead>> forwarded = new TreeMap<>();
    for (Slice slice : fetched.slices()) {
      cache.putSlice(shard, slice);
      if (!pending.round().listener.isFinished()) {
        pending.round().listener.getPins().pinContext(shard, slice.context());
      }
      if (pending.canFollowForwards()
          && slice.findHeader() instanceof Header.Forward(int homeShard)
          && cache.findValue(homeShard, slice.context(), UnitKeys.HEADER) == null) {
        forwarded
            .computeIfAbsent(homeShard, _ -> new ArrayList<>())
            .add(RangeRead.ofSummary(slice.context()));
      }
    }
    sendFetches(pending.round(), forwarded, false);
    if (--pending.round().pendingCount == 0) {
      pending.round().listener.onFetched();
    }
  }

  public void onLeaderChanged(int shard) {
    for (PendingFetch pending : fetches.values()) {
      if (pending.shard() == shard) {
        leader.sendMessage(shard, pending.fetch(), Urgency.IMMEDIATE);
      }
    }
  }

  /** Resends and fails fetches as time requires, and returns whether any are still pending. */
  public boolean checkTimeouts(long nowNs) {

    fetches.values().removeIf(pending -> pending.round().listener.isFinished());
    for (PendingFetch pending : new ArrayList<>(fetches.values())) {
      if (pending.retryTimer().pollDue(leader.getLinks(), pending.shard(), nowNs)) {
        leader.sendMessage(pending.shard(), pending.fetch(), Urgency.IMMEDIATE);
      }
      if (leader.getLinks().checkSilence(pending.shard(), pending.sentNs(), nowNs)) {

        if (leader.getLinks().isUnreachable(pending.shard(), pending.sentNs(), nowNs)) {
          pending.round().listener.onFetchFailed(ShardLinks.describeUnreachable(pending.shard()));
        }
      }
    }
    return !fetches.isEmpty();
  }

  private void sendFetches(
      Round round, Map<Integer, List<RangeRead>> reads, boolean canFollowForwards) {
    reads.forEach((shard, shardReads) -> {
      long nowNs = leader.getNowNs();
      Fetch fetch = new Fetch(++lastFetchId, shardReads, cache.hasRoomForReadAhead());
      fetches.put(
          fetch.fetchId(),
          new PendingFetch(round, shard, fetch, canFollowForwards, nowNs, new RetryTimer(nowNs)));
      round.pendingCount++;
      fetchCounter.increment();
      leader.sendMessage(shard, fetch, Urgency.IMMEDIATE);
      leader.requestTick();
    });
  }
}
