package dev.tenure.core.commit;

import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.cache.SliceReader;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.ShardMessage.Fetch;
import dev.tenure.core.commit.ShardMessage.Fetched;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Brings what runs have missed into the node's cache, from all shards in parallel. A large fetch is
 * a sequence of bounded messages, so that neither node's heartbeats wait for it.
 */
public final class Fetcher {
  /** The windows of running events bound the memory of answers up to this size. */
  static final int SMALL_FETCH_BYTES = 16 << 10;

  private static final int MAX_READS_PER_FETCH = 2048;
  private static final int MAX_FETCH_BYTES = 1 << 20;

  /** Learns how a fetch ended. */
  public interface Listener {
    UnitCache.Pins getPins();

    /** Reports a {@code slice} of {@code shard} that has been cached. */
    default void onSlice(int shard, Slice slice) {}

    void onFetched();

    void onFetchFailed(Refusal refusal);

    /** Returns whether to call {@link #onFetched} although silent shards have not answered. */
    boolean acceptPartialFetch();

    /** Returns whether the listener has lost interest. */
    boolean isFinished();
  }

  /** The fetches that precede one run. */
  private static final class Round {
    final Listener listener;

    /** Is 0 once the round has ended. */
    int pendingCount;

    /** Whether a next run would find more than the last. */
    boolean hasNewUnits;

    Round(Listener listener) {
      this.listener = listener;
    }
  }

  /**
   * A message that awaits its answer.
   *
   * @param unsentReads the round's reads of {@code shard} that follow those of {@code fetch}
   * @param receivedBytes the size of the answers that precede it in its sequence
   */
  private record PendingFetch(
      Round round,
      int shard,
      Fetch fetch,
      List<RangeRead> unsentReads,
      long receivedBytes,
      boolean canFollowForwards,
      long sentNs,
      RetryTimer retryTimer) {}

  private final LeaderTerm leader;
  private final UnitCache cache;
  private final HomeSearch homeSearch;
  private final Map<Long, PendingFetch> fetches = new LinkedHashMap<>();
  private final Counters.Counter fetchCounter;
  private final Counters.Counter readAheadCounter;
  private long lastFetchId;

  public Fetcher(LeaderTerm leader, UnitCache cache) {
    this.leader = leader;
    this.cache = cache;
    this.homeSearch = new HomeSearch(leader, cache);
    this.fetchCounter = leader.getEnvironment().counters().getCounter("cache.fetches");
    this.readAheadCounter =
        leader.getEnvironment().counters().getCounter("cache.read_ahead_contexts");
  }

  /** Sends {@code reads}, which are not empty, to their shards. */
  public void fetchUnits(Map<Integer, List<RangeRead>> reads, Listener listener) {
    sendFetches(new Round(listener), reads, true);
  }

  /** Asks all shards for {@code context} in this tick, and caches its home if one has it. */
  public void searchHome(ContextKey context) {
    homeSearch.addContext(context);
  }

  public void handleFetched(int shard, Fetched fetched) {
    if (fetched.fetchId() == HomeSearch.FETCH_ID) {
      handleResidents(shard, homeSearch.cacheResidents(shard, fetched));
      return;
    }
    PendingFetch pending = fetches.get(fetched.fetchId());
    if (pending == null || pending.shard() != shard || pending.round().pendingCount == 0) {
      return;
    }
    fetches.remove(fetched.fetchId());
    pending.retryTimer().recordAnswer(leader.getLinks(), shard);
    cache.evictExcess();
    long receivedBytes = pending.receivedBytes() + countBytes(fetched);
    if (cache.getByteCount() > leader.getMemory().getMaxPinnedBytes()
        && receivedBytes > SMALL_FETCH_BYTES) {
      pending
          .round()
          .listener
          .onFetchFailed(
              RefusalCause.MEMORY.createRefusal(
                  "overloaded: the leader of shard "
                      + leader.getShard()
                      + " has no memory for more state of other shards; read less in one event"));
      return;
    }
    pending.round().hasNewUnits = true;
    readAheadCounter.add(fetched.readAhead().size());
    fetched.readAhead().forEach(summary -> cache.putIfAbsent(shard, summary));
    Map<Integer, List<RangeRead>> forwarded = new TreeMap<>();
    for (Slice slice : fetched.slices()) {
      cache.putSlice(shard, slice);
      if (!pending.round().listener.isFinished()) {
        pending.round().listener.getPins().pinContext(shard, slice.context());
        pending.round().listener.onSlice(shard, slice);
      }
      if (pending.canFollowForwards()
          && slice.findHeader() instanceof Header.Forward(int homeShard)
          && cache.findValue(homeShard, slice.context(), UnitKeys.HEADER) == null) {
        forwarded
            .computeIfAbsent(homeShard, _ -> new ArrayList<>())
            .add(
                pending.fetch().reads().getLast().isGraphSummary()
                    ? RangeRead.ofGraphSummary(slice.context())
                    : RangeRead.ofSummary(slice.context()));
      }
    }
    sendFetches(pending.round(), forwarded, false);
    continueFetch(pending, fetched.remainingReads(), receivedBytes);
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

    fetches
        .values()
        .removeIf(
            pending -> pending.round().pendingCount == 0 || pending.round().listener.isFinished());
    ShardLinks links = leader.getLinks();
    Map<Round, Integer> silentCounts = new LinkedHashMap<>();
    List<PendingFetch> unreachable = new ArrayList<>();
    for (PendingFetch pending : new ArrayList<>(fetches.values())) {
      int shard = pending.shard();
      if (pending.retryTimer().pollDue(links, shard, nowNs)) {
        leader.sendMessage(shard, pending.fetch(), Urgency.IMMEDIATE);
      }
      boolean isLeaderMissing = links.isLeaderMissing(shard);
      if (isLeaderMissing) {
        pending.fetch().reads().forEach(read -> homeSearch.addContext(read.context()));
      }
      if (links.checkSilence(shard, pending.sentNs(), nowNs)) {
        if (isLeaderMissing) {
          silentCounts.merge(pending.round(), 1, Integer::sum);
        }
        if (links.isUnreachable(shard, pending.sentNs(), nowNs)) {
          unreachable.add(pending);
        }
      }
    }
    homeSearch.sendReadsIfDue(nowNs);
    silentCounts.forEach(this::endRoundIfPartial);
    for (PendingFetch pending : unreachable) {
      if (pending.round().pendingCount > 0) {
        pending.round().listener.onFetchFailed(links.createUnreachableRefusal(pending.shard()));
      }
    }
    return !fetches.isEmpty();
  }

  /** Keeps the {@code residents} of {@code shard} for the runs that wait for them elsewhere. */
  private void handleResidents(int shard, Set<ContextKey> residents) {
    if (residents.isEmpty()) {
      return;
    }
    for (PendingFetch pending : fetches.values()) {
      Round round = pending.round();
      for (RangeRead read : pending.fetch().reads()) {
        if (residents.contains(read.context()) && !round.listener.isFinished()) {
          round.hasNewUnits = true;
          round.listener.getPins().pinContext(shard, read.context());
        }
      }
    }
  }

  /** A run prefetches contexts that it may not use, so it need not wait for their shards. */
  private void endRoundIfPartial(Round round, int silentCount) {
    if (silentCount == round.pendingCount
        && round.hasNewUnits
        && !round.listener.isFinished()
        && round.listener.acceptPartialFetch()) {
      round.pendingCount = 0;
      round.listener.onFetched();
    }
  }

  private static long countBytes(Fetched fetched) {
    return fetched.slices().stream()
        .flatMap(slice -> slice.units().stream())
        .mapToLong(unit -> unit.key().length + unit.value().length)
        .sum();
  }

  private void sendFetches(
      Round round, Map<Integer, List<RangeRead>> reads, boolean canFollowForwards) {
    reads.forEach((shard, shardReads) -> sendFetch(round, shard, shardReads, 0, canFollowForwards));
  }

  /** Asks for what follows the answer to {@code answered}, unless the next run should decide. */
  private void continueFetch(
      PendingFetch answered, List<RangeRead> remainingReads, long receivedBytes) {
    List<RangeRead> reads = answered.unsentReads();
    if (!remainingReads.isEmpty()) {
      reads = new ArrayList<>(reads);
      reads.addAll(0, remainingReads);
    }
    if (!reads.isEmpty()
        && receivedBytes < SliceReader.MAX_REPLY_BYTES
        && !answered.round().listener.isFinished()) {
      sendFetch(
          answered.round(), answered.shard(), reads, receivedBytes, answered.canFollowForwards());
    }
  }

  private void sendFetch(
      Round round,
      int shard,
      List<RangeRead> reads,
      long receivedBytes,
      boolean canFollowForwards) {
    long nowNs = leader.getNowNs();
    int readCount = 0;
    for (int byteCount = 0;
        readCount < Math.min(reads.size(), MAX_READS_PER_FETCH) && byteCount < MAX_FETCH_BYTES;
        readCount++) {
      byteCount += reads.get(readCount).countBytes();
    }
    Fetch fetch =
        new Fetch(++lastFetchId, reads.subList(0, readCount), cache.hasRoomForReadAhead());
    List<RangeRead> unsentReads = reads.subList(readCount, reads.size());
    fetches.put(
        fetch.fetchId(),
        new PendingFetch(
            round,
            shard,
            fetch,
            unsentReads,
            receivedBytes,
            canFollowForwards,
            nowNs,
            new RetryTimer(nowNs)));
    round.pendingCount++;
    fetchCounter.increment();
    leader.sendMessage(shard, fetch, Urgency.IMMEDIATE);
    leader.requestTick();
  }
}
