package dev.tenure.system.model;

import dev.tenure.testkit.scenario.SeedReport;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;

/** The random sequence of steps of one seed. */
final class ModelScenario {
  private static final int STEP_COUNT = 30;

  private final SeedRun run;
  private final EventSteps events;
  private final CounterSteps counters;
  private final QueueSteps queues;
  private final IndexSteps indexes;
  private final MigrationSteps migrations;
  private final DeploymentSteps deployments;
  private final RecoverySteps recoveries;

  private ModelScenario(SeedRun run) {
    this.run = run;
    events = new EventSteps(run);
    counters = new CounterSteps(run);
    queues = new QueueSteps(run);
    indexes = new IndexSteps(run, events);
    migrations = new MigrationSteps(run, events);
    deployments = new DeploymentSteps(run, counters, queues, indexes);
    recoveries = new RecoverySteps(run, events, indexes);
  }

  /** Runs the seeds from {@code firstSeed} to {@code lastSeed}, inclusive, on all cores. */
  static SeedReport runSeeds(VersionCatalog catalog, long firstSeed, long lastSeed) {
    Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
    Map<String, Long> counters = new ConcurrentSkipListMap<>();
    long traceHash =
        LongStream.rangeClosed(firstSeed, lastSeed)
            .parallel()
            .map(seed -> {
              SeedRun run = new SeedRun(seed, catalog);
              try {
                new ModelScenario(run).runSteps();
              } catch (IOException | RuntimeException | AssertionError e) {
                String log = String.join("\n", run.logLines);
                failures.put(seed, new AssertionError(e + "\nafter these steps:\n" + log, e));
              }
              run.addClusterCounters();
              run.counters.forEach((name, count) -> counters.merge(name, count, Long::sum));
              return run.cluster.getSimulation().getTraceHash();
            })
            .sum();
    return new SeedReport(failures, counters, traceHash);
  }

  private void runSteps() throws IOException {
    counters.createShop();
    queues.createSubscription();
    for (int count = 0; count < Event.ACCOUNT_COUNT; count++) {
      events.runRandomEvent(
          run.drawChance(2) ? Event.Kind.CREATE_ACCOUNT : Event.Kind.CREATE_PREMIUM);
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      events.runRandomEvents(run.random.nextInt(12));
      runRandomStep();
    }
    deployments.repeatDeployment();
    indexes.updateIndexes();
    queues.fireAllTimers();
    queues.consumeMessages();
    events.auditState();
    counters.auditShop();
    queues.auditDeadLetters();
    run.cluster.checkInvariants();
  }

  private void runRandomStep() throws IOException {
    switch (run.random.nextInt(40)) {
      case 0, 1, 2, 3, 4, 5 -> migrations.runMigration();
      case 6, 7, 8 -> counters.runOrders();
      case 9, 10, 11 -> events.auditState();
      case 12, 13 -> events.runEventsDuringFault();
      case 14 -> queues.advanceClock(1);
      case 15, 16 -> queues.consumeMessages();
      case 17, 18 -> recoveries.takeBackup();
      case 19 -> recoveries.restoreBackup();
      case 20, 21 -> recoveries.recoverShard();
      case 22 -> deployments.repeatDeployment();
      default -> deployments.deployRandomVersion();
    }
  }
}
