package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.restoreBackup;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.request.Request;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.deployment.first.Journal;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Like {@link StoredFormatTest}, for the idempotency keys that a lasting overload has refused by a
 * bit in a filter, without a stored outcome.
 */
class StoredRefusalsTest {
  private static final String DIRECTORY = "refusals";
  private static final String DATA_FILE = "data-directories.zip";
  private static final String BACKUP_FILE = "cluster.backup";
  private static final Ref<Archive> ARCHIVE = Ref.of(Archive.class, "archive");

  /** The complete fixture {@code format-9} is older than the filter. */
  private static final Path FORMAT_9_FIXTURE =
      Path.of("src/test/partial-fixtures/format-9", DIRECTORY);

  /** The refusals of the keys below this index have stored outcomes. */
  private static final int FIRST_FILTERED_INDEX = 1_024;

  private static final int FILTERED_COUNT = 50;

  @TempDir Path workDirectory;

  static Stream<Path> listFixtures() throws IOException {
    return Stream.concat(
        Stream.of(FORMAT_9_FIXTURE),
        StoredFormatTest.listFixtures()
            .map(fixture -> fixture.resolve(DIRECTORY))
            .filter(Files::isDirectory));
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void dataDirectoriesStillRefuseTheKeys(Path fixture) throws IOException {
    SimulatedCluster cluster = startCluster(Journal.class, 2);
    DiskArchives.importDisks(cluster, fixture.resolve(DATA_FILE), workDirectory);
    checkRefusals(cluster);
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void backupStillRefusesTheKeys(Path fixture) throws IOException {
    SimulatedCluster cluster = startCluster(Journal.class, 3);
    restoreBackup(
        cluster,
        new SimulatedConnection(cluster),
        Files.readAllBytes(fixture.resolve(BACKUP_FILE)));
    checkRefusals(cluster);
  }

  static void writeFixture(Path parent, Path workDirectory) throws IOException {
    Path fixture = Files.createDirectory(parent.resolve(DIRECTORY));
    SimulatedCluster cluster = startCluster(Archive.class, 1);
    cluster.getClient().create(Archive::new, ARCHIVE.getId());
    shedCalls(cluster, 0, FIRST_FILTERED_INDEX);
    assertThat(cluster.getCounters()).doesNotContainKey("admission.filtered_refusals");
    shedCalls(cluster, FIRST_FILTERED_INDEX, FILTERED_COUNT);
    assertThat(cluster.getCounters())
        .containsEntry("admission.filtered_refusals", (long) FILTERED_COUNT);
    Files.write(
        fixture.resolve(BACKUP_FILE), takeBackup(cluster, new SimulatedConnection(cluster)));
    DiskArchives.exportDisks(cluster, fixture.resolve(DATA_FILE), workDirectory);
  }

  /** A delayed copy of a refused call must not run, although one with an unused key does. */
  private static void checkRefusals(SimulatedCluster cluster) {
    TenureClient reader = new TenureClient(cluster.addClient());
    int amount = reader.call(ARCHIVE, Archive::getAmount);
    List<Packet> calls = holdCalls(cluster, FIRST_FILTERED_INDEX, FILTERED_COUNT + 1);

    calls.subList(0, FILTERED_COUNT).forEach(cluster.getNetwork()::injectPacket);
    cluster.runFor(Duration.ofMillis(200));
    assertThat(reader.call(ARCHIVE, Archive::getAmount))
        .as("amount after the calls with refused keys")
        .isEqualTo(amount);

    cluster.getNetwork().injectPacket(calls.getLast());
    cluster.runFor(Duration.ofMillis(200));
    assertThat(reader.call(ARCHIVE, Archive::getAmount))
        .as("amount after the call with an unused key")
        .isEqualTo(amount + 1);
  }

  /** Delivers the calls without their payloads, as a client does during an overload. */
  private static void shedCalls(SimulatedCluster cluster, int firstIndex, int count) {
    for (Packet packet : holdCalls(cluster, firstIndex, count)) {
      Request call = Request.readFrom(packet.openPayload());
      byte[] shed =
          new Request(Request.Kind.SHED, call.id(), call.copy(), 0, 1_000, false, new byte[0])
              .encode();
      cluster
          .getNetwork()
          .injectPacket(new Packet(packet.sender(), packet.destination(), Channel.CLIENT, shed));
    }
    cluster.runFor(Duration.ofMillis(200));
  }

  /** Returns the first tries of a new client's calls. The network delivers none of its tries. */
  private static List<Packet> holdCalls(SimulatedCluster cluster, int firstIndex, int count) {
    var connection = cluster.addClient();
    TenureClient client = new TenureClient(connection);
    client.call(ARCHIVE, Archive::getAmount);
    PacketFilter calls =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.channel() == Channel.CLIENT
                    && packet.sender().equals(connection.getAddress())
                    && Request.readFrom(packet.openPayload()).kind() == Request.Kind.RETRY);
    for (int index = firstIndex; index < firstIndex + count; index++) {
      var _ = client.withIdempotencyKey("key" + index).submit(ARCHIVE, Archive::addAmount, 1);
    }
    cluster.runUntil(() -> calls.getPackets().size() == count, "all calls are sent");
    return List.copyOf(calls.getPackets());
  }

  private static SimulatedCluster startCluster(Class<?> application, long seed) {
    CodeBundle bundle = CodeBundle.of(ApplicationJars.readClassFiles(application));
    return SimulatedCluster.builder(() -> ApplicationJars.createRunner(bundle))
        .setSeed(seed)
        .setNodeCount(1)
        .configureNodes(config -> config.setShardCount(1))
        .start();
  }
}
