package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.LoopLoad.ShardLoad;
import java.util.stream.Stream;

/**
 * Decides from the loads of two loops whether a shard's leader should move between them. Each move
 * leaves its destination with less load than its source had, so none is undone while the loads
 * stand still. See journal/leaders-by-load.md.
 */
final class LoadRules {
  /** A newly started JVM cannot serve this many messages per second without a backlog. */
  static final int MIN_HOT_RATE = 2_000;

  /** A hot shard dominates its loop with this many times the rate of the others together. */
  private static final int MIN_DOMINANCE_RATIO = 3;

  /** A loop that is at least this busy sheds shards. */
  private static final int MIN_SATURATED_PERCENT = 70;

  /** Covers the noise of one second's measurement. */
  private static final int MARGIN_PERCENT = 10;

  /** A loop that is at least this busy has no room for further shards. */
  static final int MIN_BUSY_PERCENT = MIN_SATURATED_PERCENT - MARGIN_PERCENT;

  /** A loop that gets no more of a core than this is starved, unless its peer is too. */
  static final int MAX_STARVED_CPU_PERCENT = 50;

  /** A loop that leads more than this multiple of its share is worse off than a mildly slow one. */
  private static final int MAX_SHARE_RATIO = 2;

  private LoadRules() {}

  /** Returns the groups whose preferred leader is {@code loop}. */
  static Stream<Integer> listPreferringShards(Address loop, ClusterMap map) {
    return map.getHostedShards(loop).stream()
        .filter(shard -> map.getAssignment(shard).getPreferredLeader().equals(loop));
  }

  /** Returns how many shards {@code loop} leads in a healthy cluster, or 1 if none. */
  static long countShare(Address loop, ClusterMap map) {
    return Math.max(
        1,
        listPreferringShards(loop, map)
            .filter(shard -> shard != ClusterMap.METADATA_SHARD)
            .count());
  }

  /** Returns whether a further shard would crowd {@code loop}. */
  static boolean isFull(LoopLoad loop, long share) {
    return loop.shards().size() >= MAX_SHARE_RATIO * share;
  }

  /** Returns whether {@code shard} is better off on {@code peer} than on a mildly avoided loop. */
  static boolean canRelieveAvoidedLoop(ShardLoad shard, LoopLoad peer, long peerShare) {
    return peer.isReady()
        && (shard.isHot()
            || (!isFull(peer, peerShare)
                && peer.predictBusyPercent(shard) < MIN_BUSY_PERCENT - MARGIN_PERCENT));
  }

  /** Returns whether {@code source} has so much load that a mildly avoided loop must take some. */
  static boolean shouldShedToAvoidedLoop(
      ShardLoad shard, LoopLoad source, long sourceShare, LoopLoad destination) {
    return !shard.isHot()
        && destination.isReady()
        && (source.shards().size() > MAX_SHARE_RATIO * sourceShare
            || (source.busyPercent() >= MIN_BUSY_PERCENT
                && shouldShed(shard, /* isDisplaced= */ true, source, destination)));
  }

  /**
   * Returns whether {@code source} should give {@code shard} to {@code destination}.
   *
   * @param isDisplaced whether {@code source} is not the shard's preferred leader
   */
  static boolean shouldShed(
      ShardLoad shard, boolean isDisplaced, LoopLoad source, LoopLoad destination) {
    if (isDominant(shard, source) || isStarved(destination, source)) {
      return false;
    }
    return isUneven(shard, isDisplaced, source, destination)
        || (source.busyPercent() >= MIN_SATURATED_PERCENT
            && 100L * shard.messageRate() >= MARGIN_PERCENT / 2 * source.sumMessageRates()
            && source.shards().stream()
                .anyMatch(other ->
                    other.shard() != shard.shard() && other.messageRate() >= shard.messageRate())
            && destination.predictBusyPercent(shard)
                < Math.min(MIN_SATURATED_PERCENT, source.busyPercent() - MARGIN_PERCENT));
  }

  /** Returns whether the rates alone call for a handover, and not the noisier CPU time. */
  static boolean isUneven(
      ShardLoad shard, boolean isDisplaced, LoopLoad source, LoopLoad destination) {
    boolean hasDominantShard = source.shards().stream().anyMatch(load -> isDominant(load, source));
    long gap = source.sumWeights() - destination.sumWeights() - shard.getWeight();
    return (isDisplaced || hasDominantShard)
        && 100 * gap > MARGIN_PERCENT * source.sumWeights()
        && hasRoom(destination.predictBusyPercent(shard), source);
  }

  /** Returns whether {@code source} should return {@code shard} to its {@code preferred} leader. */
  static boolean shouldReturn(ShardLoad shard, LoopLoad source, LoopLoad preferred) {
    boolean isLight = preferred.sumMessageRates() + shard.messageRate() < MIN_HOT_RATE / 2;
    return !isDominant(shard, source)
        && !isStarved(preferred, source)
        && hasRoom(preferred.predictBusyPercent(shard), source)
        && (isLight || preferred.sumWeights() + shard.getWeight() < source.sumWeights());
  }

  private static boolean isDominant(ShardLoad shard, LoopLoad loop) {
    long otherRate = loop.sumMessageRates() - shard.messageRate();
    return shard.messageRate() >= Math.max(MIN_HOT_RATE, MIN_DOMINANCE_RATIO * otherRate);
  }

  static boolean isStarved(LoopLoad loop, LoopLoad peer) {
    return loop.cpuPercent() <= MAX_STARVED_CPU_PERCENT
        && 2 * peer.cpuPercent() >= 3 * loop.cpuPercent();
  }

  private static boolean hasRoom(long busyPercent, LoopLoad source) {
    return busyPercent < Math.max(MIN_BUSY_PERCENT, source.busyPercent());
  }
}
