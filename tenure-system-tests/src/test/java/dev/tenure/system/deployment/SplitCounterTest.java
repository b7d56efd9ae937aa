package dev.tenure.system.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.core.backup.BackupFile;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.recovery.Damage;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.StoredNames;
import dev.tenure.server.data.BackupExporter;
import dev.tenure.system.backup.SimulatedBackups;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.scenario.SplitCounters;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Deployments, backups and forced recoveries of a counter that is split into shares. */
class SplitCounterTest {
  private static final ContextKey ACCOUNT =
      new ContextKey(StoredNames.computeId("app.Account"), "a");
  private static final String MEMBERS =
      """
      %s total;
      final List<Cell> cells = new ArrayList<>();
      public void addCells() {
        for (int index = 0; index < 8; index++) cells.add(new Cell("cell" + index));
      }
      public void addUnit(int index) { total++; cells.get(index).value++; }
      public long getTotal() { return total; }
      public long sumCells() { return cells.stream().mapToLong(cell -> cell.value).sum(); }
      """;
  private static final String CELL =
      "@Context class Cell { @Id final String id; long value; Cell(String id) { this.id = id; } }";

  @TempDir static Path directory;
  private static CompiledVersion intVersion;
  private static CompiledVersion longVersion;

  @BeforeAll
  static void compileVersions() {
    intVersion = new CompiledVersion(directory, "", MEMBERS.formatted("int"), CELL);
    longVersion = new CompiledVersion(directory, "", MEMBERS.formatted("long"), CELL);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("shares.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void totalSurvivesFaultsADeploymentAndABackupUnderLoad(long seed) throws IOException {
    SimulatedCluster cluster = intVersion.startCluster(seed, PlacementPolicy.SCATTER);
    intVersion.call(cluster, "addCells");
    SplitCounters.splitCounter(cluster, ACCOUNT, "total", 0, 1 << 20);
    List<CompletableFuture<Outcome<Object>>> outcomes = new ArrayList<>();
    Runnable stopLoad = startLoad(cluster, outcomes);
    FaultInjector faults = new FaultInjector(cluster, Duration.ofMillis(300));
    for (Fault fault : List.of(Fault.CONTEXT_MOVE, Fault.CRASH, Fault.LEADER_CHANGE)) {
      faults.injectFault(fault);
      cluster.runFor(Duration.ofMillis(100));
    }
    faults.healFaults();

    longVersion.deploy(cluster);
    faults.injectFault(Fault.CONTEXT_MOVE);
    byte[] backup = SimulatedBackups.takeBackup(cluster, new AdminConnection(cluster));
    stopLoad.run();

    long expected =
        outcomes.stream()
            .map(cluster::awaitOutcome)
            .filter(Outcome.Committed.class::isInstance)
            .count();
    assertThat(cluster.getCounters().get("shares.uses")).isGreaterThan(expected / 2);
    assertThat(SplitCounters.checkMerges(cluster, ProtocolOptions.DEFAULT)).isOne();
    assertThat(longVersion.call(cluster, "getTotal")).isEqualTo(expected);

    SimulatedCluster restored =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(intVersion.getBundle()))
            .setSeed(-seed)
            .configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER))
            .start();
    SimulatedBackups.restoreBackup(restored, new AdminConnection(restored), backup);
    assertThat(exportTotal(backup))
        .isPositive()
        .isEqualTo(longVersion.call(restored, "getTotal"))
        .isEqualTo(longVersion.call(restored, "sumCells"));
    assertThat(SplitCounters.checkMerges(restored, ProtocolOptions.DEFAULT)).isOne();
  }

  @Test
  void droppedFieldStartsAtZeroWhenItIsAddedAgain() {
    SimulatedCluster cluster = intVersion.startCluster(1);
    splitAndAdd(cluster);

    new CompiledVersion(directory, "", MEMBERS.formatted("int").replace("total", "other"), CELL)
        .deploy(cluster, "Account.total");
    cluster.runFor(Duration.ofSeconds(10));
    intVersion.deploy(cluster, "Account.other");

    assertThat(intVersion.call(cluster, "getTotal")).isEqualTo(0L);
    assertThat(SplitCounters.checkMerges(cluster, ProtocolOptions.DEFAULT)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void recoveryReportsASplitCounterWhichThenCountsEveryAddition(int recoveredShard) {
    SimulatedCluster cluster = startRecoverableCluster();
    splitAndAdd(cluster);

    Map<ContextKey, Damage> damages =
        ForcedRecoveries.recoverWithout(
            cluster, recoveredShard, false, () -> addOnBothShards(cluster));
    addOnBothShards(cluster);

    assertThat(damages).containsEntry(ACCOUNT, Damage.SPLIT_COUNTER);
    assertThat(intVersion.call(cluster, "getTotal")).isEqualTo(5L);
    assertThat(SplitCounters.checkMerges(cluster, ProtocolOptions.DEFAULT)).isOne();
  }

  @Test
  void sharesWhoseMarkerIsLostAreReportedAndTakeNoFurtherAddition() {
    SimulatedCluster cluster = startRecoverableCluster();
    intVersion.call(cluster, "addCells");

    Map<ContextKey, Damage> damages =
        ForcedRecoveries.recoverWithout(
            cluster,
            0,
            false,
            () -> {
              SplitCounters.splitCounter(cluster, ACCOUNT, "total", 0, 1_000);
              for (int count = 0;
                  count < 2 * ProtocolOptions.DEFAULT.standingReadThreshold();
                  count++) {
                addOnBothShards(cluster);
              }
            });
    addOnBothShards(cluster);

    assertThat(damages).containsEntry(ACCOUNT, Damage.SPLIT_COUNTER);
    assertThat(intVersion.call(cluster, "getTotal")).isEqualTo(2L);
    assertThat(SplitCounters.checkMerges(cluster, ProtocolOptions.DEFAULT)).isZero();
  }

  @Test
  void mergeThatTheHomeShardHasLostIsReported() {
    SimulatedCluster cluster = startRecoverableCluster();
    splitAndAdd(cluster);

    Map<ContextKey, Damage> damages =
        ForcedRecoveries.recoverWithout(
            cluster,
            0,
            false,
            () -> {
              for (int count = 0; count < 40; count++) {
                intVersion.call(cluster, "getTotal");
              }
              assertThat(cluster.getCounters()).containsEntry("shares.merges", 1L);
            });

    assertThat(damages).containsKey(ACCOUNT);
  }

  /** Returns a cluster with two shards, and the account on shard 0. */
  private static SimulatedCluster startRecoverableCluster() {
    SimulatedCluster cluster = ForcedRecoveries.createBuilder(intVersion.getBundle()).start();
    intVersion.evaluate(cluster, "client.create(Account::new, \"a\")");
    ForcedRecoveries.moveContext(cluster, ACCOUNT, 0);
    return cluster;
  }

  private static void splitAndAdd(SimulatedCluster cluster) {
    intVersion.call(cluster, "addCells");
    SplitCounters.splitCounter(cluster, ACCOUNT, "total", 0, 1_000);
    addOnBothShards(cluster);
  }

  private static void addOnBothShards(SimulatedCluster cluster) {
    for (int shard = 0; shard < 2; shard++) {
      cluster.await(submitAddition(cluster, shard)).getOrThrow();
    }
  }

  @SuppressWarnings("unchecked")
  private static CompletableFuture<Outcome<Object>> submitAddition(
      SimulatedCluster cluster, int shard) {
    return (CompletableFuture<Outcome<Object>>)
        intVersion.evaluate(
            cluster,
            "client.withShard(%d).submit(Ref.of(Account.class, \"a\"), Account::addUnit, %<d)"
                .formatted(shard));
  }

  /** Adds on one shard after the other, and returns the action that stops that. */
  private static Runnable startLoad(
      SimulatedCluster cluster, List<CompletableFuture<Outcome<Object>>> outcomes) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    new Runnable() {
      @Override
      public void run() {
        if (!end.isDone()) {
          outcomes.add(submitAddition(cluster, outcomes.size() % cluster.getShardCount()));
          cluster.getSimulation().schedule(1_000_000, this);
        }
      }
    }.run();
    return () -> end.complete(null);
  }

  private static long exportTotal(byte[] backup) throws IOException {
    BackupExporter exporter =
        new BackupExporter(new BackupFile(() -> new ByteArrayInputStream(backup)), Long.MAX_VALUE);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    exporter.writeContexts(exporter.getSchema().getClassModel("Account"), output);
    return JsonMapper.shared().readTree(output.toString(UTF_8)).get("total").asLong();
  }
}
