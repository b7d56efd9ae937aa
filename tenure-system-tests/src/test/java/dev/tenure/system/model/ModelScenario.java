package dev.tenure.system.model;

import dev.tenure.system.model.VersionTraits.Flag;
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
  private final WatchSteps watches;
  private final IndexSteps indexes;
  private final MigrationSteps migrations;
  private final DeploymentSteps deployments;
  private final RecoverySteps recoveries;

  private ModelScenario(SeedRun run) {
    this.run = run;
    events = new EventSteps(run);
    counters = new CounterSteps(run);
    queues = new QueueSteps(run);
    watches = new WatchSteps(run);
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
    if (run.model.getTraits().hasFlag(Flag.BRANCH_CLASS)) {
      run.callApplication("CREATE_BRANCH", 0);
    }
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
    queues.resolveDeadLetters(/* isRetried= */ true);
    queues.consumeMessages();
    events.auditState();
    counters.auditShop();
    watches.checkWatch();

    run.cluster.checkInvariants();
  }

  private void runRandomStep() throws IOException {
    switch (run.random.nextInt(46)) {
      case 0, 1, 2 -> counters.runOrders();
      case 3, 4, 5 -> events.auditState();
      case 6, 7 -> new ConcurrentEvents(run).applyWith(_ -> {});
      case 8 -> FaultSteps.runBesideFault(run, () -> events.runRandomEvents(12));
      case 9, 10 -> FaultSteps.runBesideFault(run, this::runCommand);
      case 11 -> queues.advanceClock(1);
      case 12 -> queues.resolveDeadLetters(/* isRetried= */ true);
      case 13, 14 -> queues.consumeMessages();
      case 15, 16 -> recoveries.takeBackup();
      case 17 -> recoveries.restoreBackup();
      case 18 -> recoveries.forceRecovery(this::runCommand);
      case 19, 20 -> {
        indexes.finalizeUpgrade();
        indexes.updateIndexesBesideEvents();
      }
      case 21, 22 -> watches.checkWatch();
      default -> runCommand();
    }
    events.repeatKeyedCall();
  }

  private void runCommand() throws IOException {
    if (run.drawChance(4)) {
      migrations.runMigration();
    } else if (run.drawChance(16)) {
      deployments.repeatDeployment();
    } else {
      deployments.deployRandomVersion();
    }
  }
}
