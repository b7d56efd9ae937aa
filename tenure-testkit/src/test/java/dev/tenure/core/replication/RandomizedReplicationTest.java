package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs {@code -Dreplication.seeds} seeds, starting at {@code -Dreplication.firstSeed}. */
final class RandomizedReplicationTest {
  private static final long FIRST_SEED = Long.getLong("replication.firstSeed", 0);
  private static final int DEFAULT_SEED_COUNT = 150;
  private static final int SEED_COUNT = Integer.getInteger("replication.seeds", DEFAULT_SEED_COUNT);

  @Test
  void staysSafeAndConvergesUnderRandomFaults() {
    Set<String> reachedCounters = ConcurrentHashMap.newKeySet();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(seed -> reachedCounters.addAll(runSeed(seed).counters.getValues().keySet()));

    if (SEED_COUNT >= DEFAULT_SEED_COUNT) {
      assertThat(reachedCounters)
          .contains(
              "log.gaps_found",
              "log.segments_recycled",
              "log.snapshot_write_failures",
              "log.write_recoveries",
              "replication.appends_rewound",
              "replication.cache_overflows",
              "replication.conflicts_truncated",
              "replication.disk_handovers",
              "replication.disk_resignations",
              "replication.idle_groups_woken",
              "replication.leadership_transfers",
              "replication.majorities_lost",
              "replication.membership_steps",
              "replication.pre_votes_refused_for_leader",
              "replication.snapshot_transfers_abandoned",
              "replication.snapshots_installed",
              "replication.snapshots_reused",
              "replication.snapshots_taken",
              "replication.snapshots_unreadable",
              "replication.verified_by_marker",
              "replication.verified_by_peers");
    }
  }

  @Test
  void seedReplaysIdentically() {
    assertThat(runSeed(1).simulation.getTraceHash())
        .isEqualTo(runSeed(1).simulation.getTraceHash());
  }

  private static RaftCluster runSeed(long seed) {
    try {
      return new RandomizedRun(seed).executeRun();
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError("seed " + seed + " failed", failure);
    }
  }
}
