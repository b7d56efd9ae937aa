package dev.tenure.system.deployment;

import static dev.tenure.system.deployment.ApplicationJars.createRunner;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.deployment.ApplicationVersion;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.system.deployment.first.Journal;
import dev.tenure.system.deployment.second.Logbook;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.scenario.ReturnChecker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

@SuppressWarnings("FutureReturnValueIgnored") // JournalHistory keeps every outcome.
class SimulatedDeploymentTest {
  private static final int SEED_COUNT = Integer.getInteger("deployment.seeds", 60);
  private static final CodeBundle FIRST =
      CodeBundle.of(ApplicationJars.readClassFiles(Journal.class));
  private static final CodeBundle SECOND =
      CodeBundle.of(ApplicationJars.readClassFiles(Logbook.class));

  @Test
  void versionChangesAtomicallyUnderLoadAndFaults() {
    runSeeds(seed -> runSeed(seed, List.of(Fault.values()), _ -> {}));
  }

  @Test
  void versionChangesAtomicallyUnderFaultsThatNeedNoOperator() {
    runSeeds(seed -> runSeed(seed, listRecoverableFaults(seed), _ -> {}));
  }

  @Test
  void versionChangesAtomicallyUnderAllFaultsIfALostNodeReturns() {
    runSeeds(seed -> runSeed(seed, List.of(Fault.values()), SimulatedNode::restart));
  }

  @Test
  void versionChangesAtomicallyWhileHandedDownEventsCarryGrants() {
    List<Long> adoptedCounts = new ArrayList<>();
    runSeeds(seed -> adoptedCounts.add(runContendedSeed(seed)));

    assertThat(adoptedCounts.stream().filter(count -> count > 0).count())
        .as("seeds with a grant adopted during the deployment")
        .isGreaterThan(SEED_COUNT / 2);
  }

  @Test
  void contextsThatGatherDuringADeploymentReturnInTheNewVersion() {
    int returnedCount = 0;
    for (long seed = 1; seed <= 10; seed++) {
      SimulatedCluster cluster = startCluster(seed);
      JournalHistory history = new JournalHistory(cluster.getClient(), new SplittableRandom(seed));
      CompletableFuture<ApplicationVersion> deployment = startDeployment(cluster, history);
      for (int count = 0; count < 300 || !deployment.isDone(); count++) {
        history.sendEvent(cluster.getClient());
        cluster.runFor(Duration.ofMillis(1));
      }

      returnedCount += ReturnChecker.checkReturns(cluster, ProtocolOptions.DEFAULT);
      assertThat(deployment).isCompletedWithValue(new ApplicationVersion(2, SECOND.getDigest()));
      history.checkHistory(cluster.getClient(), cluster::await);
      cluster.checkInvariants();
    }
    assertThat(returnedCount).isPositive();
  }

  @Test
  void deploymentIsNotStarvedByABacklogOfConflictingEvents() {
    for (long seed = 1; seed <= 5; seed++) {
      SimulatedCluster cluster = startCluster(seed);
      cluster.getNodes().forEach(node -> node.getDisk().setLatencyFactor(10));
      JournalHistory history = new JournalHistory(cluster.getClient(), new SplittableRandom(seed));
      List<CompletableFuture<?>> pendingEvents = new ArrayList<>();
      Runnable maintainBacklog =
          () -> {
            pendingEvents.removeIf(CompletableFuture::isDone);
            while (pendingEvents.size() < 300) {
              pendingEvents.add(history.sendEvent(cluster.getClient()));
            }
            cluster.runFor(Duration.ofMillis(20));
          };
      for (int round = 0; round < 50; round++) {
        maintainBacklog.run();
      }

      CompletableFuture<ApplicationVersion> deployment = startDeployment(cluster, history);
      while (!deployment.isDone()) {
        maintainBacklog.run();
      }

      assertThat(deployment)
          .as("seed %d", seed)
          .isCompletedWithValue(new ApplicationVersion(2, SECOND.getDigest()));
      history.checkHistory(cluster.getClient(), cluster::await);
    }
  }

  @Test
  void versionQueryIsAnsweredWhileTheShardShedsEvents() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(() -> createRunner(FIRST))
            .configureNodes(config -> config.setShardCount(1))
            .start();
    cluster.getNodes().forEach(node -> node.getDisk().setLatencyFactor(100));
    JournalHistory history = new JournalHistory(cluster.getClient(), new SplittableRandom(1));
    byte[] query = VersionPin.ofDigest(FIRST.getDigest()).pinPayload(new byte[0]);
    List<Completion> answers = new ArrayList<>();

    // A queued event is refused after 3 s at the latest, so the load lasts 4 s.
    for (int round = 0; round < 200; round++) {
      for (int count = 0; count < 200; count++) {
        history.sendEvent(cluster.getClient());
      }
      cluster
          .getClients()
          .getFirst()
          .submit(new Submission(SystemContexts.APPLICATION, query, false, null, 0), answers::add);
      cluster.runFor(Duration.ofMillis(20));
    }
    assertThat(cluster.getCounters().get("admission.overload_refusals")).isPositive();
    cluster.runUntil(() -> answers.size() == 200, "every query is answered");

    assertThat(answers).extracting(Completion::status).containsOnly(Completion.Status.COMMITTED);
  }

  @Test
  void runOnWorkerReportsCacheMissAfterLeadershipIsLost() {
    NodeState withoutLedShards = new NodeState(1, false, 1 << 20);
    EventInput input = new EventInput(EventInput.Origin.CLIENT, new byte[0], 0, 0, 1 << 20, false);
    assertThat(createRunner(FIRST).runEvent(input, new PlanningView(withoutLedShards, 0)))
        .isEqualTo(RunResult.Incomplete.CACHE_MISS);
  }

  @Test
  void foundersWithDifferentJarsAgreeOnOneVersion() {
    Iterator<CodeBundle> bundles = List.of(FIRST, SECOND, SECOND).iterator();
    List<VersionedRunner> runners = new ArrayList<>();
    SimulatedCluster.builder(
            () -> {
              runners.add(createRunner(bundles.next()));
              return runners.getLast();
            })
        .start();
    assertThat(
            runners.stream().map(runner -> runner.getApplication().bundle().getDigest()).distinct())
        .hasSize(1);
  }

  @Test
  void clientCannotRunADeploymentEvent() {
    SimulatedCluster cluster = SimulatedCluster.builder(() -> createRunner(FIRST)).start();
    CompletableFuture<Completion> completion = new CompletableFuture<>();
    Deployer.CommandSender clientSender =
        (_, _, arguments) -> {
          ByteReader reader = new ByteReader(arguments.encode());
          reader.skipBytes(Integer.BYTES);
          byte[] payload = reader.readBytes();
          cluster
              .getClients()
              .getFirst()
              .submit(
                  new Submission(SystemContexts.APPLICATION, payload, false, null),
                  completion::complete);
          return new CompletableFuture<>();
        };
    new Deployer(clientSender, cluster.getShardLayout()).deployBundle(SECOND, List.of());
    assertThat(cluster.await(completion).status()).isEqualTo(Completion.Status.REJECTED);
  }

  private static void runSeeds(LongConsumer scenario) {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      try {
        scenario.accept(seed);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + " failed", e);
      }
    }
  }

  /**
   * A seed loses either a node or the proof of a disk, so {@link
   * FaultInjector#declareDisksIntactIfNeeded} does nothing.
   */
  private static List<Fault> listRecoverableFaults(long seed) {
    return Arrays.stream(Fault.values())
        .filter(fault -> seed % 2 == 0 ? fault != Fault.NODE_LOSS : !fault.needsAllReplicas())
        .toList();
  }

  /** Applies {@code onLostNode} to each node that is still down after the faults are healed. */
  private static void runSeed(
      long seed, List<Fault> allowedFaults, Consumer<SimulatedNode> onLostNode) {
    SimulatedCluster cluster = startCluster(seed);
    RandomGenerator random = new SplittableRandom(seed);
    JournalHistory history = new JournalHistory(cluster.getClient(), random);
    FaultInjector faults = new FaultInjector(cluster, Duration.ofSeconds(3));

    Runnable sendEvents =
        () -> {
          for (int remaining = random.nextInt(1, 12); remaining > 0; remaining--) {
            history.sendEvent(
                random.nextInt(8) == 0
                    ? cluster.getClient().withExclusiveAdmission()
                    : cluster.getClient());
            cluster.runFor(Duration.ofNanos(random.nextInt(4_000_000)));
          }
        };
    sendEvents.run();
    CompletableFuture<ApplicationVersion> deployment = startDeployment(cluster, history);
    for (int round = 0; round < 6; round++) {
      sendEvents.run();
      if (random.nextInt(3) == 0) {
        faults.injectFault(allowedFaults.get(random.nextInt(allowedFaults.size())));
        cluster.runFor(Duration.ofMillis(random.nextInt(600)));
      }
    }
    faults.healFaults();
    cluster.getNodes().stream().filter(node -> !node.isRunning()).forEach(onLostNode);
    faults.declareDisksIntactIfNeeded();
    cluster.runUntil(deployment::isDone, "the deployment has ended");
    cluster.runUntilSettled();
    assertThat(cluster.await(startDeployment(cluster, history)))
        .isEqualTo(new ApplicationVersion(2, SECOND.getDigest()));
    sendEvents.run();
    history.checkHistory(cluster.getClient(), cluster::await);
    cluster.checkInvariants();
  }

  /** Returns how many carried grants were adopted while the deployment ran. */
  private static long runContendedSeed(long seed) {
    SimulatedCluster cluster = startCluster(seed);
    RandomGenerator random = new SplittableRandom(seed);
    JournalHistory history = new JournalHistory(cluster.getClient(), random);
    FaultInjector faults = new FaultInjector(cluster, Duration.ofSeconds(3));
    Map<Integer, CompletableFuture<?>> eventsBySheet = new HashMap<>();
    IntConsumer runLoad =
        durationMs -> {
          for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 2) {
            int sheet = random.nextInt(1, JournalHistory.SHEET_COUNT);
            if (!eventsBySheet.containsKey(sheet) || eventsBySheet.get(sheet).isDone()) {
              eventsBySheet.put(sheet, history.sendContendedEvent(cluster.getClient(), sheet));
            }
            cluster.runFor(Duration.ofMillis(2));
          }
        };
    runLoad.accept(200);

    long initialCount = countAdoptedGrants(cluster);
    CompletableFuture<ApplicationVersion> deployment = startDeployment(cluster, history);
    CompletableFuture<Long> finalCount = deployment.handle((_, _) -> countAdoptedGrants(cluster));
    List<Fault> allowedFaults = listRecoverableFaults(seed);
    for (int round = 0; round < 2; round++) {
      runLoad.accept(random.nextInt(60));
      faults.injectFault(allowedFaults.get(random.nextInt(allowedFaults.size())));
      runLoad.accept(random.nextInt(400));
    }
    faults.healFaults();
    cluster.runUntil(deployment::isDone, "the deployment has ended");
    cluster.runUntilSettled();

    assertThat(cluster.await(startDeployment(cluster, history)))
        .isEqualTo(new ApplicationVersion(2, SECOND.getDigest()));
    runLoad.accept(50);
    history.checkHistory(cluster.getClient(), cluster::await);
    cluster.checkInvariants();
    return finalCount.join() - initialCount;
  }

  private static long countAdoptedGrants(SimulatedCluster cluster) {
    return cluster.getCounters().getOrDefault("coordinator.adopted_grants", 0L);
  }

  private static SimulatedCluster startCluster(long seed) {
    return SimulatedCluster.builder(() -> createRunner(FIRST))
        .setSeed(seed)
        .setNodeCount(5)
        .configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER))
        .start();
  }

  private static CompletableFuture<ApplicationVersion> startDeployment(
      SimulatedCluster cluster, JournalHistory history) {
    Deployer deployer =
        new Deployer(ApplicationJars.createCommandSender(cluster), cluster.getShardLayout());
    CompletableFuture<ApplicationVersion> deployment = deployer.deployBundle(SECOND, List.of());
    deployment.thenAccept(version -> history.recordVersion(version.number()));
    return deployment;
  }
}
