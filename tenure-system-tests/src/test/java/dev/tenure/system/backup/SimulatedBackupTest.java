package dev.tenure.system.backup;

import static dev.tenure.client.TenureClient.asContext;
import static dev.tenure.system.backup.SimulatedBackups.restoreBackup;
import static dev.tenure.system.backup.SimulatedBackups.restoreNewCluster;
import static dev.tenure.system.backup.SimulatedBackups.startCluster;
import static dev.tenure.system.backup.SimulatedBackups.startEmptyCluster;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static dev.tenure.system.backup.SimulatedBackups.verifyBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.commit.Stage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SimulatedBackupTest {
  static final Fault[] FAULTS = {
    Fault.PAUSE,
    Fault.CRASH,
    Fault.POWER_LOSS,
    Fault.PARTITION,
    Fault.ONE_WAY_PARTITION,
    Fault.UNRELIABLE_NETWORK,
    Fault.DISK_STALL,
    Fault.REBALANCE,
    Fault.CONTEXT_MOVE
  };

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("backup.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoredClusterHasAConsistentCutDespiteFaults(long seed) throws IOException {
    SimulatedCluster original = startCluster(Bank.class, 5, seed);
    TransferLoad load = new TransferLoad(original);
    FaultInjector faults = new FaultInjector(original, Duration.ofSeconds(2));
    ClusterConnection connection = connectWithFaults(original, faults);
    List<Integer> expectedIds = load.getAcknowledgedIds();
    byte[] backup = takeBackup(original, connection);
    faults.healFaults();
    load.stopTransfers();

    SimulatedCluster restored = startEmptyCluster(3 + (int) (seed % 2), -seed);
    FaultInjector restoreFaults = new FaultInjector(restored, Duration.ofSeconds(2));
    restoreBackup(restored, connectWithFaults(restored, restoreFaults), backup);
    restoreFaults.healFaults();

    load.checkCut(restored, expectedIds);
  }

  @Test
  void checkFailsIfThePausesDoNotOverlap() throws IOException {
    SimulatedCluster original = startCluster(Bank.class, 5, 1);
    TransferLoad load = new TransferLoad(original);
    SimulatedConnection connection = new SimulatedConnection(original);
    SortedMap<Integer, Message> pauses = new TreeMap<>();
    byte[] backup =
        takeBackup(
            original,
            connection.withFilter((name, commands) -> {
              SortedMap<Integer, AdminResult> results = new TreeMap<>();
              if (name.equals("backup-pause")) {
                pauses.putAll(commands);
              } else if (name.equals("backup-resume")) {
                for (int shard : commands.keySet()) {
                  connection.runCommand("backup-pause", pauses.subMap(shard, shard + 1));
                  results.putAll(connection.runCommand(name, commands.subMap(shard, shard + 1)));
                  load.awaitTransfers(5);
                }
              } else {
                results.putAll(connection.runCommand(name, commands));
              }
              return results;
            }));
    load.stopTransfers();
    SimulatedCluster restored = restoreNewCluster(backup, 3);

    assertThatThrownBy(() -> load.checkCut(restored, List.of()))
        .hasMessageContaining("total balance");
  }

  @Test
  void clientThatDiesDuringThePauseBlocksNeitherEventsNorLaterBackups() throws IOException {
    SimulatedCluster cluster = startCluster(Bank.class, 3, 1);
    TransferLoad load = new TransferLoad(cluster);
    SimulatedConnection connection = new SimulatedConnection(cluster);
    ClusterConnection failing =
        connection.withFilter((name, commands) -> {
          if (name.equals("backup-resume") || name.equals("backup-close")) {
            throw new IllegalStateException("killed");
          }
          return connection.runCommand(name, commands);
        });
    assertThatThrownBy(() -> takeBackup(cluster, failing)).hasMessage("killed");

    load.awaitTransfers(100);
    load.stopTransfers();
    assertThat(cluster.getCounters()).containsEntry("reply.refused", 0L);
    assertThatThrownBy(() -> takeBackup(cluster, connection))
        .hasMessageContaining("another backup is running");
    cluster.runFor(Duration.ofSeconds(30));
    load.checkCut(restoreNewCluster(takeBackup(cluster, connection), 1), load.getAcknowledgedIds());
  }

  @Test
  void interruptedRestoreRefusesEventsUntilItIsRepeated() throws IOException {
    SimulatedCluster original = startCluster(Bank.class, 3, 1);
    TransferLoad load = new TransferLoad(original);
    List<Integer> expectedIds = load.getAcknowledgedIds();
    byte[] backup = takeBackup(original, new SimulatedConnection(original));
    load.stopTransfers();

    // A small restore has four steps: fence, clear, load and activate.
    for (int failingStep = 1; failingStep <= 4; failingStep++) {
      SimulatedCluster restored = startCluster(Bank.class, 4, failingStep);
      ClusterConnection failing = connectUntilStep(restored, failingStep);
      assertThatThrownBy(() -> restoreBackup(restored, failing, backup)).hasMessage("killed");
      restored.getNodes().forEach(SimulatedNode::losePower);
      restored.getNodes().forEach(SimulatedNode::restart);
      restored.runFor(Duration.ofSeconds(3));
      if (failingStep == 2 || failingStep == 3) {
        for (int index = 0; index < TransferLoad.ACCOUNT_COUNT; index += 4) {
          Ref<Bank.Account> account = TransferLoad.getAccount(index);
          assertThat(
                  restored.await(
                      restored.getClient().submit(account, Bank.Account::recordTransfer, 0, 1L)))
              .isInstanceOf(Outcome.Refused.class);
        }
      }
      if (failingStep > 1) {
        assertThatThrownBy(() -> takeBackup(restored, new SimulatedConnection(restored)))
            .hasMessageContaining("a restore is running or was interrupted");
        assertThat(getProblems(restored)).anyMatch(problem -> problem.contains("restore"));
      }
      restoreBackup(restored, new SimulatedConnection(restored), backup);
      assertThat(getProblems(restored)).noneMatch(problem -> problem.contains("restore"));
      load.checkCut(restored, expectedIds);
    }
  }

  /** Every grant of the staged plan is durable, so a cut that had the plan would commit it. */
  @Test
  void stagedEventThatIsRefusedAfterTheBackupBeganIsNotRestored() throws IOException {
    SimulatedCluster original = startCluster(Bank.class, 3, 1);
    Ref<Bank> bank = original.getClient().create(Bank::new, "bank", TransferLoad.ACCOUNT_COUNT);
    Ref<Bank.Account> source = TransferLoad.getAccount(0);
    Ref<Bank.Account> destination =
        IntStream.range(1, TransferLoad.ACCOUNT_COUNT)
            .mapToObj(TransferLoad::getAccount)
            .filter(account -> !original.awaitLeader(account).equals(original.awaitLeader(source)))
            .findFirst()
            .orElseThrow();
    original.runUntilSettled();
    original
        .getNetwork()
        .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.Granted);
    var transfer =
        original
            .getClient()
            .submit(bank, Bank::transferMoney, asContext(source), asContext(destination), 7);
    original.runFor(Duration.ofMillis(50));

    byte[] backup = takeBackup(original, new SimulatedConnection(original));

    assertThat(original.await(transfer)).isInstanceOf(Outcome.Refused.class);
    assertThat(original.getCounters()).containsKey("backup.declined_pauses");
    TenureClient restored = restoreNewCluster(backup, 3).getClient();
    assertThat(restored.call(source, Bank.Account::getStatement).balance()).isZero();
    assertThat(restored.call(destination, Bank.Account::getStatement).balance()).isZero();
  }

  @Test
  void plansAreStagedDuringABackupExceptAroundItsCut() throws IOException {
    SimulatedCluster cluster = startCluster(Bank.class, 3, 1);
    TransferLoad load = new TransferLoad(cluster);
    SimulatedConnection connection = new SimulatedConnection(cluster);
    takeBackup(
        cluster,
        connection.withFilter((name, commands) -> {
          if (name.equals("backup-pause")) {
            load.awaitTransfers(50);
            for (int transferCount = 0; transferCount < 50; transferCount++) {
              load.awaitTransfers(1);
              assertThat(hasStagedPlan(cluster)).isFalse();
            }
          }
          var results = connection.runCommand(name, commands);
          if (name.equals("backup-read")) {
            load.awaitTransfers(50);
            cluster.runUntil(() -> hasStagedPlan(cluster), "a plan is staged");
          }
          return results;
        }));
    cluster.runUntil(() -> hasStagedPlan(cluster), "a plan is staged again");
  }

  @Test
  void restoreStopsAtTheStorageLimitAndSucceedsWithMoreMemory() throws IOException {
    SimulatedCluster original = startCluster(Bank.class, 3, 1);
    original.getClient().create(Bank::new, "bank", 10_000);
    byte[] backup = takeBackup(original, new SimulatedConnection(original));
    long usedBytes =
        original.getNodes().getFirst().getCounters().readGauges().get("store.used_bytes");
    SimulatedCluster restored = startEmptyCluster(3, 2);

    // The storage limit is a quarter of a small heap.
    restartWithHeap(restored, usedBytes);
    assertThatThrownBy(() -> restoreBackup(restored, new SimulatedConnection(restored), backup))
        .hasMessageContaining("storage full: the backup does not fit");

    restartWithHeap(restored, 8 * usedBytes);
    restoreBackup(restored, new SimulatedConnection(restored), backup);
    assertThat(restored.getClient().call(TransferLoad.getAccount(9_999), Bank.Account::getId))
        .isEqualTo(TransferLoad.getAccount(9_999).getId());
  }

  @Test
  void restoreLeavesAClusterWithDataUnchanged() throws IOException {
    SimulatedCluster cluster = startCluster(Bank.class, 3, 1);
    SimulatedConnection connection = new SimulatedConnection(cluster);
    byte[] backup = takeBackup(cluster, connection);
    ClusterConnection racing =
        connection.withFilter((name, commands) -> {
          SortedMap<Integer, AdminResult> results = connection.runCommand(name, commands);
          if (name.equals("restore-inspect")) {
            cluster.getClient().create(Bank::new, "bank", 1);
          }
          return results;
        });

    assertThatThrownBy(() -> restoreBackup(cluster, racing, backup))
        .hasMessageContaining("the cluster has data");
    assertThatThrownBy(() -> restoreBackup(cluster, connection, backup))
        .hasMessageContaining("the cluster has data");

    assertThat(
            cluster
                .getClient()
                .call(TransferLoad.getAccount(0), Bank.Account::getStatement)
                .balance())
        .isZero();
    cluster.checkInvariants();
  }

  @Test
  void shardsOfManyPagesSurviveTwoGenerationsOfBackups() throws IOException {
    SimulatedCluster original = startCluster(Bank.class, 3, 1);
    List<Ref<Bank.Account>> accounts =
        IntStream.range(0, 6_000)
            .mapToObj(
                index -> original.getClient().create(Bank.Account::new, index + "x".repeat(200)))
            .toList();
    TransferLoad load = new TransferLoad(original);
    List<Integer> expectedIds = load.getAcknowledgedIds();
    SimulatedConnection connection = new SimulatedConnection(original);
    byte[] backup =
        takeBackup(
            original,
            connection.withFilter((name, commands) -> {
              if (name.equals("backup-read")) {
                load.awaitTransfers(20);
              }
              return connection.runCommand(name, commands);
            }));
    load.stopTransfers();

    SimulatedCluster first = restoreNewCluster(backup, 5);
    SimulatedCluster second =
        restoreNewCluster(takeBackup(first, new SimulatedConnection(first)), 1);

    load.checkCut(second, expectedIds);
    accounts.forEach(account ->
        assertThat(second.getClient().call(account, Bank.Account::getStatement).balance())
            .isZero());
    assertThatThrownBy(() -> restoreBackup(first, new SimulatedConnection(first), backup))
        .hasMessageContaining("already been restored");
  }

  @Test
  void truncatedOrCorruptBackupIsRefused() throws IOException {
    SimulatedCluster cluster = startCluster(Bank.class, 1, 1);
    byte[] backup = takeBackup(cluster, new SimulatedConnection(cluster));
    for (int offset = 0; offset < backup.length; offset += offset < 100 ? 1 : 97) {
      byte[] truncated = Arrays.copyOf(backup, backup.length - 1 - offset);
      byte[] corrupt = backup.clone();
      corrupt[offset] ^= 1;
      assertThatIOException().isThrownBy(() -> verifyBackup(truncated));
      assertThatIOException().isThrownBy(() -> verifyBackup(corrupt));
    }
  }

  private static boolean hasStagedPlan(SimulatedCluster cluster) {
    return IntStream.range(0, cluster.getShardCount())
        .anyMatch(shard ->
            Stage.hasStagedPlan(
                cluster.findLeader(shard).orElseThrow().getShardHost().getStore(shard)));
  }

  /** Injects faults shortly after commands are sent, so that they occur in every phase. */
  static ClusterConnection connectWithFaults(SimulatedCluster cluster, FaultInjector faults) {
    SimulatedConnection connection = new SimulatedConnection(cluster);
    RandomGenerator random = cluster.getSimulation().splitRandom();
    return connection.withFilter((name, commands) -> {
      Scheduler.Cancellable injection =
          cluster
              .getSimulation()
              .schedule(
                  random.nextLong(1_000_000),
                  () -> {
                    if (random.nextBoolean()) {
                      faults.injectFault(FAULTS[random.nextInt(FAULTS.length)]);
                    }
                  });
      SortedMap<Integer, AdminResult> results = connection.runCommand(name, commands);
      cluster.runFor(Duration.ofMillis(random.nextInt(60)));
      injection.cancel();
      return results;
    });
  }

  /** Delivers the restore's step number {@code failingStep} to half of the shards, and throws. */
  private static ClusterConnection connectUntilStep(SimulatedCluster cluster, int failingStep) {
    SimulatedConnection connection = new SimulatedConnection(cluster);
    AtomicInteger stepCount = new AtomicInteger();
    return connection.withFilter((name, commands) -> {
      if (name.equals("restore-step") && stepCount.incrementAndGet() == failingStep) {
        connection.runCommand(name, commands.headMap(cluster.getShardCount() / 2));
        throw new IllegalStateException("killed");
      }
      return connection.runCommand(name, commands);
    });
  }

  private static List<String> getProblems(SimulatedCluster cluster) {
    Map<Address, NodeStatus> nodes = new TreeMap<>();
    cluster.getNodes().forEach(node -> nodes.put(node.getAddress(), node.getNode().getStatus()));
    return new ClusterStatus(cluster.awaitLeader(0).getNode().getMap(), nodes, Map.of())
        .getProblems();
  }

  static void restartWithHeap(SimulatedCluster cluster, long heapBytes) {
    for (SimulatedNode node : cluster.getNodes()) {
      node.setHeapBytes(heapBytes);
      node.restart();
    }
    cluster.runFor(Duration.ofSeconds(5));
  }
}
