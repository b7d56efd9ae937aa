package dev.tenure.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.history.ListTransaction;
import dev.tenure.testkit.history.Operation;
import dev.tenure.testkit.history.OutcomeChecker;
import dev.tenure.testkit.workload.ListAppendWorkload;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The steps of an upgrade under list appends, in a cluster whose active version is the previous
 * one. Every node runs this build; {@code RollingUpgradeIT} has two.
 */
class UpgradeTest {
  private static final int SESSION_COUNT = 4;
  private static final int COMMANDS_PER_SESSION = 5;
  private static final Duration BURST_INTERVAL = Duration.ofMillis(250);
  private static final List<Fault> FAULTS =
      List.of(
          Fault.CRASH,
          Fault.PAUSE,
          Fault.PARTITION,
          Fault.STALE_LEADER,
          Fault.UNRELIABLE_NETWORK,
          Fault.DISK_STALL,
          Fault.CLUSTER_POWER_LOSS,
          Fault.OLD_DISK,
          Fault.EMPTY_DISK);

  private final ListAppendWorkload workload = new ListAppendWorkload();
  private SimulatedCluster cluster;
  private RandomGenerator random;
  private HistoryRecorder<ListTransaction> recorder;
  private boolean isLoadStopped;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("upgrade.seeds", 8));
  }

  @Test
  void rollingRestartAndFinalizationRefuseNothing() {
    startCluster(1);
    for (SimulatedNode node : cluster.getNodes()) {
      CompletableFuture<Boolean> handover = new CompletableFuture<>();
      node.execute(() -> node.getNode().handOverLeadership(() -> handover.complete(true)));
      cluster.await(handover);
      node.restart();
      cluster.runUntil(() -> node.getNode().isReady(), node + " is ready");
    }
    assertThat(listActiveVersions()).containsOnly(ClusterVersion.OLDEST);

    assertThat(sendFinalization(listAddresses()).isSuccess()).isTrue();
    cluster.runFor(BURST_INTERVAL);

    assertThat(listActiveVersions()).containsOnly(ClusterVersion.LATEST);
    checkHistory();
    OutcomeChecker.checkAllExecuted(recorder.getHistory());
  }

  @Test
  void nodeThatJoinedAfterTheOperatorsCheckPreventsFinalization() {
    startCluster(1);
    List<Address> checkedNodes = listAddresses();
    SimulatedNode added = cluster.addNode();
    cluster.runUntil(() -> added.getNode().hasJoined(), added + " has joined");

    AdminResult result = sendFinalization(checkedNodes);
    cluster.runFor(BURST_INTERVAL);

    assertThat(result.isSuccess()).isFalse();
    assertThat(result.getText()).contains("not finalized", added.getAddress().toString());
    assertThat(listActiveVersions()).containsOnly(ClusterVersion.OLDEST);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlyFinalizationRaisesTheVersionAndNoFaultLowersIt(long seed) {
    startCluster(seed);
    FaultInjector injector = new FaultInjector(cluster, Duration.ofSeconds(2));
    injectFaults(injector);
    assertThat(listActiveVersions()).doesNotContain(ClusterVersion.LATEST);

    do {
      injector.injectFault(drawFault());
    } while (!sendFinalization(listAddresses()).isSuccess());
    injectFaults(injector);
    injector.healFaults();
    injector.declareDisksIntactIfNeeded();

    checkHistory();
    cluster.runUntil(
        () -> listActiveVersions().stream().allMatch(version -> version == ClusterVersion.LATEST),
        "every node has the finalized map");
  }

  private void startCluster(long seed) {
    cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(workload.getApplicationClass()))
            .setSeed(seed)
            .setNodeCount(4)
            .configureNodes(config -> config.setFoundingVersion(ClusterVersion.OLDEST))
            .start();
    random = cluster.getSimulation().splitRandom();
    workload.createContexts(cluster.getClient(), random);
    recorder = new HistoryRecorder<>(cluster, workload, /* exclusiveShare= */ 0);
    startSessions();
  }

  private void startSessions() {
    if (isLoadStopped) {
      return;
    }
    while (recorder.getActiveSessionCount() < SESSION_COUNT) {
      recorder.startSession(
          Stream.generate(() -> workload.generateCommand(random))
              .limit(COMMANDS_PER_SESSION)
              .iterator());
    }
    cluster.getSimulation().schedule(BURST_INTERVAL.toNanos(), this::startSessions);
  }

  private void injectFaults(FaultInjector injector) {
    for (int count = 0; count < 4; count++) {
      injector.injectFault(drawFault());
      cluster.runFor(Duration.ofMillis(random.nextInt(1_000)));
    }
  }

  private Fault drawFault() {
    return FAULTS.get(random.nextInt(FAULTS.size()));
  }

  private AdminResult sendFinalization(List<Address> upgradedNodes) {
    CompletableFuture<AdminResult> result = new CompletableFuture<>();
    cluster
        .getClients()
        .getFirst()
        .sendAdminCommand(
            ClusterMap.METADATA_SHARD,
            MapEditRequest.COMMAND,
            new MapEditRequest.FinalizeUpgrade(ClusterVersion.LATEST, upgradedNodes),
            result::complete);
    return cluster.await(result);
  }

  private void checkHistory() {
    isLoadStopped = true;
    awaitSessions();
    cluster.runUntilSettled();
    recorder.resolveUnknownOutcomes();
    int firstReadIndex = recorder.getHistory().size();
    recorder.startSession(workload.createFinalReads().iterator());
    awaitSessions();
    List<Operation<ListTransaction>> history = recorder.getHistory();
    OutcomeChecker.checkHistory(history);
    workload.checkHistory(history, history.subList(firstReadIndex, history.size()));
    cluster.checkInvariants();
  }

  private void awaitSessions() {
    cluster.runUntil(() -> recorder.getActiveSessionCount() == 0, "every session has finished");
  }

  private List<Address> listAddresses() {
    return cluster.getNodes().stream().map(SimulatedNode::getAddress).toList();
  }

  private List<Integer> listActiveVersions() {
    return cluster.getNodes().stream()
        .map(node -> node.getNode().getMap())
        .filter(Objects::nonNull)
        .map(ClusterMap::activeVersion)
        .toList();
  }
}
