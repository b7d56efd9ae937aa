package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.restoreNewCluster;
import static dev.tenure.system.backup.SimulatedBackups.startCluster;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.environment.Channel;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The streams of a backup advance independently of each other. */
class BackupPipelineTest {
  private static final int ID_LENGTH = 900;
  private static final int MIN_PAGE_BYTES = 60_000;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("backup.seeds", 5));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void cutIsConsistentDespiteFaultsWhileReadsArePending(long seed) throws IOException {
    SimulatedCluster cluster = startCluster(Bank.class, 5, seed);
    addLargeAccounts(cluster, 1_000);
    TransferLoad load = new TransferLoad(cluster);
    FaultInjector faults = new FaultInjector(cluster, Duration.ofSeconds(2));
    RandomGenerator random = cluster.getSimulation().splitRandom();
    List<Integer> expectedIds = load.getAcknowledgedIds();
    Runnable disturbance =
        () -> {
          if (random.nextInt(10) == 0) {
            faults.injectFault(
                SimulatedBackupTest.FAULTS[random.nextInt(SimulatedBackupTest.FAULTS.length)]);
          }
          cluster.runFor(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(200)));
        };

    byte[] backup = takeBackup(cluster, connectWithAction(cluster, disturbance));
    faults.healFaults();
    load.stopTransfers();

    load.checkCut(restoreNewCluster(backup, 3), expectedIds);
  }

  @Test
  void slowLeaderDoesNotDelayTheOtherShards() throws IOException {
    SimulatedCluster cluster = startCluster(Bank.class, 3, 1);
    addLargeAccounts(cluster, 6_000);
    SimulatedNode slowNode = cluster.awaitLeader(0);
    SimulatedNode fastNode =
        cluster.getNodes().stream().filter(node -> node != slowNode).findFirst().orElseThrow();
    PacketFilter slowPages =
        cluster.getNetwork().holdPackets(packet -> isPageFrom(slowNode, packet));
    PacketFilter fastPages =
        cluster.getNetwork().copyPackets(packet -> isPageFrom(fastNode, packet));
    AtomicInteger earlyPageCount = new AtomicInteger();
    cluster
        .getSimulation()
        .schedule(
            Duration.ofSeconds(1).toNanos(),
            () -> {
              earlyPageCount.set(fastPages.getPackets().size());
              slowPages.releasePackets();
            });

    takeBackup(cluster, new AdminConnection(cluster));

    assertThat(fastPages.getPackets()).hasSizeGreaterThan(4).hasSize(earlyPageCount.get());
  }

  /** The last shards get their first turn after the idle timeout of their streams. */
  @Test
  void streamsThatWaitForTheirTurnDoNotExpire() throws IOException {
    int shardCount = 100;
    CodeBundle bundle = CodeBundle.of(ApplicationJars.readClassFiles(Bank.class));
    SimulatedCluster cluster =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(bundle))
            .configureNodes(config -> config.setShardCount(shardCount))
            .start();
    SimulatedConnection connection = new SimulatedConnection(cluster);

    takeBackup(
        cluster,
        connection.withFilter((name, commands) -> {
          if (name.equals("backup-read")) {
            cluster.runFor(Duration.ofSeconds(9));
          }
          return connection.runCommand(name, commands);
        }));

    assertThat(cluster.getCounters()).containsEntry("backup.opened_streams", (long) shardCount);
  }

  private static void addLargeAccounts(SimulatedCluster cluster, int accountCount) {
    for (int index = 0; index < accountCount; index++) {
      cluster.getClient().create(Bank.Account::new, index + "x".repeat(ID_LENGTH));
    }
  }

  private static boolean isPageFrom(SimulatedNode node, Packet packet) {
    return packet.channel() == Channel.ADMIN
        && packet.sender().equals(node.getAddress())
        && packet.payload().length > MIN_PAGE_BYTES;
  }

  /**
   * Runs {@code action} after each exchange of a pipeline, while its other commands are pending.
   */
  private static ClusterConnection connectWithAction(SimulatedCluster cluster, Runnable action) {
    return new AdminConnection(cluster) {
      @Override
      public Pipeline openPipeline(String name) {
        Pipeline pipeline = super.openPipeline(name);
        return commands -> {
          var results = pipeline.exchangeCommands(commands);
          action.run();
          return results;
        };
      }
    };
  }
}
