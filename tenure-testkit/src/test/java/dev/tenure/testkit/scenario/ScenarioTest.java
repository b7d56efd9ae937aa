package dev.tenure.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.testkit.PlantedBug;
import dev.tenure.testkit.history.Violation;
import dev.tenure.testkit.workload.GraphWorkload;
import dev.tenure.testkit.workload.HugeReportWorkload;
import dev.tenure.testkit.workload.ListAppendWorkload;
import dev.tenure.testkit.workload.MessageWorkload;
import dev.tenure.testkit.workload.OrderWorkload;
import dev.tenure.testkit.workload.QuotaWorkload;
import dev.tenure.testkit.workload.ReportWorkload;
import dev.tenure.testkit.workload.TimerWorkload;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScenarioTest {
  private static final int SEED_COUNT = 1_000;

  /** A seed with large reads takes several times as long. */
  private static final int REPORT_SEED_COUNT = 250;

  private static final int QUOTA_SEED_COUNT = 100;

  /** Its subscribers poll throughout. */
  private static final int MESSAGE_SEED_COUNT = 250;

  /** Recovery paths that every workload has to reach, or its seeds prove too little. */
  private static final List<String> COMMON_PATHS =
      List.of(
          "admission.logged_outcomes",
          "admission.stored_outcomes",
          "coordinator.orphaned_grants",
          "coordinator.recovered_decisions",
          "coordinator.recovered_stage_aborts",
          "coordinator.recovered_stage_commits",
          "coordinator.revoked_grants",
          "event.exclusive_admissions",
          "history.refused",
          "history.unknown_then_refused",
          "log.gaps_found",
          "log.segments_recycled",
          "log.write_failures",
          "operator.moves_committed",
          "outcome.expired_units",
          "participant.recovered_grants",
          "placement.avoidances",
          "placement.contexts_redistributed",
          "placement.members_failed",
          "placement.members_removed",
          "replication.conflicts_truncated",
          "replication.disk_handovers",
          "replication.membership_steps",
          "replication.snapshots_installed",
          "replication.snapshots_unreadable",
          "replication.unverified_restarts",
          "reply.expired");

  @Test
  void listAppendsAreStrictlySerializable() {
    assertSeedsPass(
        ListAppendWorkload::new,
        "admission.hand_downs",
        "admission.take_backs",
        "coordinator.lost_read_grants",
        "coordinator.ordered_waits",
        "coordinator.stuck_yields",
        "history.unknown_then_committed",
        "participant.duplicate_grants",
        "participant.late_prepares",
        "participant.late_releases",
        "standing.recalls");
  }

  @Test
  void contendedOrdersMatchTheSerialModel() {
    assertSeedsPass(
        OrderWorkload::new,
        "coordinator.adopted_grants",
        "coordinator.declined_grants",
        "coordinator.late_effects");
  }

  @Test
  void splitCountersMatchTheSerialModel() {
    Map<String, Long> counters =
        SeedReport.runSeeds(QuotaWorkload::new, 1, QUOTA_SEED_COUNT).requireNoFailures().counters();
    assertThat(counters.keySet())
        .filteredOn(name -> counters.get(name) > 0)
        .contains(
            "coordinator.adopted_grants",
            "coordinator.recovered_stage_commits",
            "operator.moves_committed",
            "participant.recovered_grants",
            "read.cuts",
            "shares.balances",
            "shares.exact_reads",
            "shares.merges",
            "shares.uses",
            "standing.recalls");
  }

  @Test
  void readsOnSnapshotsAreStrictlySerializable() {
    Map<String, Long> counters =
        SeedReport.runSeeds(ReportWorkload::new, 1, REPORT_SEED_COUNT)
            .requireNoFailures()
            .counters();
    assertThat(counters.keySet())
        .filteredOn(name -> counters.get(name) > 0)
        .contains(
            "gate.timeouts",
            "gate.waits",
            "gate.yields",
            "operator.moves_committed",
            "participant.recovered_grants",
            "read.cuts",
            "read.fallbacks",
            "read.local_gates",
            "read.lost_snapshots",
            "read.shared_runs",
            "read.snapshot_results",
            "read.void_gates");
  }

  @Test
  void readsBehindGatesOnEveryShardAreStrictlySerializable() {
    assertThat(SeedReport.runSeeds(HugeReportWorkload::new, 1, 8).requireNoFailures().counters())
        .hasEntrySatisfying("read.unbounded_cuts", count -> assertThat(count).isPositive());
  }

  @Test
  void ownershipChangesMatchTheSerialModel() {
    assertSeedsPass(GraphWorkload::new, "outbox.started_events", "standing.recalls");
  }

  @Test
  void followUpEventsTakeEffectExactlyOnce() {
    assertSeedsPass(TimerWorkload::new, "outbox.started_events");
  }

  @Test
  void subscribersGetEachMessageInSerialOrder() {
    Map<String, Long> counters =
        SeedReport.runSeeds(MessageWorkload::new, 1, MESSAGE_SEED_COUNT)
            .requireNoFailures()
            .counters();
    assertThat(counters.keySet())
        .filteredOn(name -> counters.get(name) > 0)
        .contains(
            "coordinator.late_effects",
            "coordinator.recovered_decisions",
            "coordinator.recovered_stage_commits",
            "operator.moves_committed",
            "participant.recovered_grants",
            "replication.snapshots_installed",
            "topic.expired_leases");
  }

  @Test
  void findsLostMessages() {
    assertSomeSeedFails(
        MessageWorkload::new,
        application ->
            PlantedBug.loseEffects(
                application, (context, _) -> SystemContexts.isPublication(context)),
        "was lost");
  }

  @Test
  void seedsReplayIdentically() {
    for (Supplier<Workload<?>> workload :
        List.<Supplier<Workload<?>>>of(
            ListAppendWorkload::new, ReportWorkload::new, GraphWorkload::new, TimerWorkload::new)) {
      assertThat(SeedReport.runSeeds(workload, 1, 32).requireNoFailures())
          .isEqualTo(SeedReport.runSeeds(workload, 1, 32));
    }
    assertThat(Scenario.runSeed(new TimerWorkload(), 1).traceHash())
        .isNotEqualTo(Scenario.runSeed(new TimerWorkload(), 2).traceHash());
  }

  @Test
  void findsUnvalidatedReads() {
    assertSomeSeedFails(
        ListAppendWorkload::new, PlantedBug::skipReadValidation, "strict serializability");
    assertSomeSeedFails(
        GraphWorkload::new, PlantedBug::skipReadValidation, "no serial order exists");
  }

  @Test
  void findsLostFollowUpEvents() {
    assertSomeSeedFails(
        TimerWorkload::new,
        application ->
            PlantedBug.loseEffects(
                application, (context, _) -> context.equals(SystemContexts.OUTBOX)),
        "lacks a delivery");
  }

  private static void assertSeedsPass(Supplier<Workload<?>> workload, String... paths) {
    Map<String, Long> counters =
        SeedReport.runSeeds(workload, 1, SEED_COUNT).requireNoFailures().counters();
    assertThat(counters.keySet())
        .filteredOn(name -> counters.get(name) > 0)
        .containsAll(COMMON_PATHS)
        .contains(paths);
  }

  private static void assertSomeSeedFails(
      Supplier<Workload<?>> workload,
      Function<ApplicationCode, EventRunner> plantedBug,
      String expectedText) {
    Stream<Throwable> failures =
        LongStream.rangeClosed(1, 100)
            .mapToObj(
                seed -> catchThrowable(() -> Scenario.runSeed(workload.get(), seed, plantedBug)));
    assertThat(
            failures.anyMatch(failure ->
                failure instanceof Violation && failure.getMessage().contains(expectedText)))
        .as("some seed reports '%s'", expectedText)
        .isTrue();
  }
}
