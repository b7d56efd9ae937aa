package dev.tenure.core.share;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ShardMessage.ShareReport;
import dev.tenure.core.unit.ShareKey;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Merges the split counters of the contexts that hash to one shard, once they are exhausted, often
 * read exactly, or cold for a whole period. It knows them only from reports. Event loop only.
 */
final class ShareSteward {
  /** Any shard has room for this many prepares, however slow its machine. */
  private static final int MIN_USES_PER_SECOND = 100;

  /** Each exact read stops the counter's writers for a few round trips. */
  private static final int MAX_EXACT_READS_PER_SECOND = 16;

  private static final long SECOND_NS = 1_000_000_000;

  /** The reports about one split. */
  private static final class Tally {
    long useCount;
    boolean isReported;
    boolean isPeriodComplete;

    /** The time at which the exact reads so far are paid for, at the highest tolerated rate. */
    long exactReadsPaidNs;

    /** A late report must not start another merge, which would stop the merged counter. */
    boolean hasStartedMerge;

    boolean isMerging;
  }

  private final LeaderTerm leader;
  private final ShareEventStarter starter;
  private final Map<ShareKey, Tally> tallies = new LinkedHashMap<>();

  ShareSteward(LeaderTerm leader, ShareEventStarter starter) {
    this.leader = leader;
    this.starter = starter;
  }

  void handleReport(ShareReport report) {
    if (tallies.isEmpty()) {
      schedulePeriodEnd();
    }
    Tally tally = tallies.computeIfAbsent(report.key(), _ -> createTally());
    tally.isReported = true;
    tally.useCount += report.useCount();
    boolean needsMerge =
        switch (report.kind()) {
          case USES -> false;
          case EXACT_READ -> !tryPayExactRead(tally);
          case EXHAUSTED -> true;
        };
    if (needsMerge && !tally.hasStartedMerge) {
      mergeShares(report.key(), tally);
    }
  }

  /** Returns how many uses of all its shares keep a counter split for another period. */
  double getMinUseCount() {
    return (double) MIN_USES_PER_SECOND * leader.getOptions().returnPeriodNs() / SECOND_NS;
  }

  private Tally createTally() {
    Tally tally = new Tally();
    tally.exactReadsPaidNs = leader.getNowNs();
    return tally;
  }

  private boolean tryPayExactRead(Tally tally) {
    long debtNs = Math.max(0, tally.exactReadsPaidNs - leader.getNowNs());
    tally.exactReadsPaidNs = leader.getNowNs() + debtNs + SECOND_NS / MAX_EXACT_READS_PER_SECOND;
    return debtNs < SECOND_NS;
  }

  private void schedulePeriodEnd() {
    leader.scheduleTask(leader.getOptions().returnPeriodNs(), this::endPeriod);
  }

  private void endPeriod() {
    double minUseCount = getMinUseCount();
    tallies.values().removeIf(tally -> !tally.isReported && !tally.isMerging);
    tallies.forEach((key, tally) -> {
      if (tally.isPeriodComplete && !tally.hasStartedMerge && tally.useCount < minUseCount) {
        mergeShares(key, tally);
      } else {
        // The next period shows whether a merge has failed.
        tally.hasStartedMerge = tally.isMerging;
      }
      tally.useCount = 0;
      tally.isReported = false;
      tally.isPeriodComplete = true;
    });
    if (!tallies.isEmpty()) {
      schedulePeriodEnd();
    }
  }

  private void mergeShares(ShareKey key, Tally tally) {
    tally.hasStartedMerge = true;
    tally.isMerging = true;
    starter.startMerge(key, () -> tally.isMerging = false);
  }
}
