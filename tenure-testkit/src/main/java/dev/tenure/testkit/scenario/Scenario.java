package dev.tenure.testkit.scenario;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.run.EventRunner;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.history.Operation;
import dev.tenure.testkit.history.OutcomeChecker;
import dev.tenure.testkit.simulation.Packet;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seeded run of a workload: bursts of traffic under faults, recovery, traffic without faults,
 * and then every check.
 *
 * <p>An event takes milliseconds and a failover hundreds, so steady traffic would spend nearly all
 * of its CPU time far from any fault. Instead each fault starts inside a short, contended burst.
 */
public final class Scenario<C> {
  private static final Logger LOG = LoggerFactory.getLogger(Scenario.class);
  private static final int CLIENT_COUNT = 4;
  private static final int BURST_COUNT = 12;
  private static final int BURSTS_PER_GROWTH = 6;
  private static final int COMMANDS_PER_SESSION = 5;

  private static final long MAX_FAULT_OFFSET_NS = 40_000_000;
  private static final int MAX_BURST_INTERVAL_MS = 1_200;

  /**
   * One seed in this many idles, before delayed requests arrive, until their outcomes have expired.
   */
  private static final int EXPIRY_SEED_INTERVAL = 8;

  private static final Duration OUTCOME_EXPIRY = Duration.ofMinutes(10);

  /** Faults that widen races without stopping traffic. A seed keeps some of them on throughout. */
  private static final List<Fault> BACKGROUND_FAULTS =
      List.of(
          Fault.UNRELIABLE_NETWORK,
          Fault.REORDERING,
          Fault.REORDERING,
          Fault.REORDERING,
          Fault.SLOW_DISK,
          Fault.SLOW_DISK);

  private static final ClassValue<ApplicationCode> APPLICATIONS =
      new ClassValue<>() {
        @Override
        protected ApplicationCode computeValue(Class<?> applicationClass) {
          return ApplicationLoader.loadClasses(applicationClass);
        }
      };

  private final Workload<C> workload;
  private final ScenarioSettings settings;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final HistoryRecorder<C> recorder;

  /**
   * What a seed that passed did.
   *
   * @param traceHash equal in every run of the same seed
   * @param counters how often each fault, outcome and recovery path occurred
   */
  public record Summary(long traceHash, Map<String, Long> counters) {}

  private Scenario(
      Workload<C> workload, long seed, Function<ApplicationCode, EventRunner> runnerFactory) {
    this.workload = workload;
    settings = ScenarioSettings.drawSettings(new SplittableRandom(~seed));
    LOG.info("Seed {} has {}", seed, settings);
    ApplicationCode application = APPLICATIONS.get(workload.getApplicationClass());
    cluster =
        SimulatedCluster.builder(() -> runnerFactory.apply(application))
            .setSeed(seed)
            .setNodeCount(settings.nodeCount())
            .setLoopCount(settings.loopCount())
            .configureNodes(settings::configureNode)
            .start();
    while (cluster.getClients().size() < CLIENT_COUNT) {
      cluster.addClient();
    }
    random = cluster.getSimulation().splitRandom();
    recorder = new HistoryRecorder<>(cluster, workload, settings.exclusiveShare());
  }

  /**
   * Runs {@code seed} on a new {@code workload}. Throws a {@link Violation}, or whatever a node
   * threw.
   */
  public static Summary runSeed(Workload<?> workload, long seed) {
    return runSeed(workload, seed, ApplicationRunner::new);
  }

  /** Runs {@code seed} with another runner, through which a test plants a bug. */
  static Summary runSeed(
      Workload<?> workload, long seed, Function<ApplicationCode, EventRunner> runnerFactory) {
    return new Scenario<>(workload, seed, runnerFactory).runPhases();
  }

  private Summary runPhases() {
    workload.createContexts(cluster.getClient(), random);
    FaultInjector injector = new FaultInjector(cluster, settings.maxFaultDuration());
    runBursts(injector);
    recoverCluster(injector);
    runWithoutFaults(this::startSessions);
    // A timer that was set by a clock that was ahead is due only that much later.
    cluster.advanceClock(FaultInjector.MAX_CLOCK_SKEW.multipliedBy(2));
    cluster.runUntilSettled();
    List<Operation<C>> finalReads =
        runWithoutFaults(() -> recorder.startSession(workload.createFinalReads().iterator()));
    OutcomeChecker.checkHistory(recorder.getHistory());
    workload.checkHistory(recorder.getHistory(), finalReads);
    SplitCounters.checkMerges(cluster, settings.protocol());
    ReturnChecker.checkReturns(cluster, settings.protocol());
    cluster.checkInvariants();
    return summarizeRun(injector);
  }

  private void runBursts(FaultInjector injector) {
    for (Fault fault : BACKGROUND_FAULTS) {
      if (random.nextInt(3) == 0) {
        injector.injectFault(fault, Duration.ofDays(1));
      }
    }
    for (int burst = 0; burst < BURST_COUNT; burst++) {
      workload.listBurstFaults().forEach(injector::injectFault);
      if (burst % BURSTS_PER_GROWTH == settings.growthBurst()) {
        injector.addShards();
      }
      startSessions();
      for (int remaining = random.nextInt(settings.maxFaultsPerBurst() + 1);
          remaining > 0;
          remaining--) {
        Fault fault = settings.faults().get(random.nextInt(settings.faults().size()));
        long offsetNs = random.nextInt(4) == 0 ? 0 : random.nextLong(MAX_FAULT_OFFSET_NS);
        cluster.getSimulation().schedule(offsetNs, () -> injector.injectFault(fault));
      }
      cluster.runFor(Duration.ofNanos(MAX_FAULT_OFFSET_NS));
      awaitNextBurst();
    }
    // Faults that outlast the deadline now cause refused and unknown outcomes.
    cluster
        .getSimulation()
        .runUntil(() -> recorder.getActiveSessionCount() == 0, OutcomeChecker.DEADLINE);
  }

  /**
   * Half of the bursts start with an election, so that their traffic and faults meet a failover.
   */
  private void awaitNextBurst() {
    if (random.nextBoolean()) {
      cluster.runFor(Duration.ofMillis(random.nextInt(MAX_BURST_INTERVAL_MS) >> random.nextInt(3)));
      return;
    }
    long electionCount = countElections();
    for (int elapsedMs = 0;
        elapsedMs < MAX_BURST_INTERVAL_MS && countElections() == electionCount;
        elapsedMs++) {
      cluster.runFor(Duration.ofMillis(1));
    }
  }

  private long countElections() {
    long count = 0;
    for (SimulatedNode node : cluster.getNodes()) {
      count += node.getCounters().getCounter("replication.elections_started").getValue();
    }
    return count;
  }

  private void recoverCluster(FaultInjector injector) {
    List<Packet> delayedRequests =
        random.nextInt(EXPIRY_SEED_INTERVAL) == 0 ? injector.takeDelayedRequests() : List.of();
    injector.healFaults();
    injector.declareDisksIntactIfNeeded();
    awaitSessions();
    cluster.runUntilSettled();
    recorder.resolveUnknownOutcomes();
    if (!delayedRequests.isEmpty()) {
      cluster.runFor(OUTCOME_EXPIRY);
      delayedRequests.forEach(cluster.getNetwork()::injectPacket);
    }
  }

  private List<Operation<C>> runWithoutFaults(Runnable traffic) {
    int start = recorder.getHistory().size();
    traffic.run();
    awaitSessions();
    List<Operation<C>> operations = recorder.getHistory().stream().skip(start).toList();
    OutcomeChecker.checkAllExecuted(operations);
    return operations;
  }

  private void startSessions() {
    while (recorder.getActiveSessionCount() < settings.maxSessionCount()) {
      recorder.startSession(
          Stream.generate(() -> workload.generateCommand(random))
              .limit(COMMANDS_PER_SESSION)
              .iterator());
    }
  }

  private void awaitSessions() {
    cluster.runUntil(() -> recorder.getActiveSessionCount() == 0, "every session has finished");
  }

  private Summary summarizeRun(FaultInjector injector) {
    Map<String, Long> counters = new TreeMap<>(cluster.getCounters());
    counters.putAll(injector.getCounters());
    for (Operation<C> operation : recorder.getHistory()) {
      String prefix =
          operation.resolvedNs() == operation.answeredNs() ? "history." : "history.unknown_then_";
      String suffix = operation.result() instanceof Enum<?> constant ? "." + constant : "";
      counters.merge(
          prefix + operation.status().name().toLowerCase(Locale.ROOT) + suffix, 1L, Long::sum);
    }
    return new Summary(cluster.getSimulation().getTraceHash(), counters);
  }
}
