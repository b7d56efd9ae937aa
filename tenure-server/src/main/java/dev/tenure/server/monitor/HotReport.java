package dev.tenure.server.monitor;

import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.unit.AccessMode;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The most contended contexts and units of a profile, by wait time and then by claims. */
public record HotReport(
    long durationMs,
    List<HotContext> contexts,
    List<HotUnit> units,
    List<HotGate> gates,
    List<String> problems) {
  static final Comparator<HotContext> CONTEXT_ORDER =
      Comparator.comparingLong(HotContext::waitNs)
          .thenComparingLong(HotContext::claimCount)
          .reversed();
  static final Comparator<HotUnit> UNIT_ORDER =
      Comparator.comparingLong(HotUnit::waitNs)
          .thenComparingLong(unit -> unit.claims().sumCounts())
          .reversed();

  /**
   * A context that was claimed {@code claimCount} times. {@code waitNs} sums all waiters.
   *
   * @param anchoredCount how many attempts were handed down to its shard with it as their anchor
   */
  public record HotContext(
      String name, int shard, long claimCount, long anchoredCount, long waitNs) {}

  /**
   * The gates of one large read's method and target. {@code holders} and {@code waiters} are from
   * the sample with the most waiters.
   *
   * @param closedNs the time for which they were closed, on the shard where that was longest
   */
  public record HotGate(
      String reader,
      int shardCount,
      long closedNs,
      long waitNs,
      ClaimantGroup holders,
      ClaimantGroup waiters) {
    /** Returns the first {@code limit} readers of {@code gates}, by wait time. */
    static List<HotGate> mergeShards(Stream<HotGate> gates, int limit) {
      return gates
          .collect(
              Collectors.toMap(
                  HotGate::reader,
                  gate -> gate,
                  (first, second) ->
                      first.merge(
                          second,
                          first.shardCount + second.shardCount,
                          Math.max(first.closedNs, second.closedNs))))
          .values()
          .stream()
          .sorted(
              Comparator.comparingLong(HotGate::waitNs)
                  .thenComparingLong(HotGate::closedNs)
                  .reversed())
          .limit(limit)
          .toList();
    }

    HotGate merge(HotGate other, int mergedShardCount, long mergedClosedNs) {
      HotGate busier = other.waiters.count > waiters.count ? other : this;
      return new HotGate(
          reader,
          mergedShardCount,
          mergedClosedNs,
          waitNs + other.waitNs,
          busier.holders,
          busier.waiters);
    }
  }

  /**
   * One unit. {@code holders} and {@code waiters} are from the sample with its longest queue, or
   * from the end of the profile if it had no queue.
   *
   * @param exactReadSites the source lines that made reads of this counter exact
   */
  public record HotUnit(
      UnitId id,
      String context,
      String name,
      ClaimCounts claims,
      long waitNs,
      ClaimantGroup holders,
      ClaimantGroup waiters,
      List<String> exactReadSites) {}

  /** Identifies a unit between processes. */
  public record UnitId(int shard, int classId, String contextId, byte[] key) {}

  /** How often a unit was claimed in each access mode. */
  public record ClaimCounts(long shared, long escrow, long exclusive) {
    long sumCounts() {
      return shared + escrow + exclusive;
    }

    /** Returns whether the unit was both updated and claimed without escrow. */
    boolean hasConflictingModes() {
      return exclusive > 0 || (escrow > 0 && shared > 0);
    }
  }

  /** The number of a unit's holders or waiters, and the first few of them. */
  public record ClaimantGroup(int count, List<Claimant> first) {
    static final ClaimantGroup EMPTY = new ClaimantGroup(0, List.of());
  }

  /**
   * An attempt that holds or awaits a unit.
   *
   * @param event null if its coordinator no longer has its name
   */
  public record Claimant(
      AttemptId attempt, @Nullable String event, AccessMode mode, long durationNs) {}

  public String toJson() {
    return JsonCodec.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this);
  }
}
