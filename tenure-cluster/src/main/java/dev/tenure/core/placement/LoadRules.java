package dev.tenure.core.placement;

import dev.tenure.core.placement.LoopLoad.ShardLoad;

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

  /** A loop that gets no more of a core than this is starved, unless its peer is too. */
  static final int MAX_STARVED_CPU_PERCENT = 50;

  private LoadRules() {}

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
    boolean hasDominantShard = source.shards().stream().anyMatch(load -> isDominant(load, source));
    long gap = source.sumWeights() - destination.sumWeights() - shard.getWeight();
    if ((isDisplaced || hasDominantShard)
        && 100 * gap > MARGIN_PERCENT * source.sumWeights()
        && hasRoom(destination.predictBusyPercent(shard), source)) {
      return true;
    }
    return source.busyPercent() >= MIN_SATURATED_PERCENT
        && 100L * shard.messageRate() >= MARGIN_PERCENT / 2 * source.sumMessageRates()
        && source.shards().stream()
            .anyMatch(other ->
                other.shard() != shard.shard() && other.messageRate() >= shard.messageRate())
        && destination.predictBusyPercent(shard)
            < Math.min(MIN_SATURATED_PERCENT, source.busyPercent() - MARGIN_PERCENT);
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
    return busyPercent < Math.max(MIN_SATURATED_PERCENT - MARGIN_PERCENT, source.busyPercent());
  }
}
