package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.restoreNewCluster;
import static dev.tenure.system.backup.SimulatedBackups.startCluster;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.scenario.ReturnChecker;
import dev.tenure.testkit.workload.OrderWorkload;
import dev.tenure.testkit.workload.orders.Shop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Backups whose cut has carried grants, decisions with late effects, and gathered contexts. */
class ContendedBackupTest {
  private static final int SENDER_COUNT = 8;
  private static final String RESTORED_DISPLACEMENTS = "restored displacements";

  @Test
  void restoredClusterHasWholeOrdersDespiteFaults() {
    long firstSeed = Long.getLong("backup.firstSeed", 1);
    List<Map<String, Long>> counters =
        LongStream.range(firstSeed, firstSeed + Integer.getInteger("backup.seeds", 20))
            .parallel()
            .mapToObj(ContendedBackupTest::runSeed)
            .toList();

    for (String name :
        List.of("coordinator.adopted_grants", "coordinator.late_effects", RESTORED_DISPLACEMENTS)) {
      assertThat(counters).as(name).anyMatch(values -> values.getOrDefault(name, 0L) > 0);
    }
  }

  private static Map<String, Long> runSeed(long seed) {
    try {
      SimulatedCluster original = startCluster(Shop.class, 5, seed);
      OrderLoad load = new OrderLoad(original);
      FaultInjector faults = new FaultInjector(original, Duration.ofSeconds(2));
      List<Integer> acknowledgedReceipts = List.copyOf(load.receipts);
      byte[] backup = takeBackup(original, SimulatedBackupTest.connectWithFaults(original, faults));

      SimulatedCluster restored = restoreNewCluster(backup, 3);
      checkState(
          restored.getClient().call(OrderWorkload.SHOP, Shop::readState), acknowledgedReceipts);
      Map<String, Long> counters = original.getCounters();
      counters.put(
          RESTORED_DISPLACEMENTS,
          (long) ReturnChecker.checkReturns(restored, ProtocolOptions.DEFAULT));
      restored.checkInvariants();
      return counters;
    } catch (IOException | RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + " failed", e);
    }
  }

  private static void checkState(Shop.State state, List<Integer> acknowledgedReceipts) {
    List<Integer> issuedReceipts = new ArrayList<>();
    for (int index = 0; index < state.products().size(); index++) {
      for (int number = 1; number <= state.products().get(index).saleCount(); number++) {
        issuedReceipts.add(Shop.computeReceipt(index, number));
      }
    }
    assertThat(
            state.buyers().stream().flatMap(buyer -> buyer.receipts().stream()).sorted().toList())
        .isEqualTo(issuedReceipts.stream().sorted().toList())
        .containsAll(acknowledgedReceipts);
    assertThat(
            state.products().stream()
                .mapToInt(product -> product.stock() - Shop.INITIAL_STOCK)
                .sum())
        .as("net supply")
        .isEqualTo(
            state.buyers().stream().mapToInt(buyer -> buyer.credit() - Shop.INITIAL_CREDIT).sum());
  }

  /** Keeps {@link #SENDER_COUNT} commands in flight. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback only records and schedules.
  private static final class OrderLoad {
    private static final long MAX_THINK_TIME_NS = 20_000_000;

    final List<Integer> receipts = new ArrayList<>();

    private final OrderWorkload workload = new OrderWorkload();
    private final SimulatedCluster cluster;
    private final RandomGenerator random;

    OrderLoad(SimulatedCluster cluster) {
      this.cluster = cluster;
      this.random = cluster.getSimulation().splitRandom();
      workload.createContexts(cluster.getClient(), random);
      IntStream.range(0, SENDER_COUNT).forEach(_ -> sendCommand());
      cluster.runUntil(() -> receipts.size() >= 20, "orders commit");
    }

    private void sendCommand() {
      workload
          .submitCommand(cluster.getClient(), workload.generateCommand(random))
          .thenAccept(outcome -> {
            if (outcome instanceof Outcome.Committed<?>
                && outcome.getOrThrow() instanceof List<?> result) {
              receipts.add((Integer) result.getFirst());
            }
            cluster.getSimulation().schedule(random.nextLong(MAX_THINK_TIME_NS), this::sendCommand);
          });
    }
  }
}
