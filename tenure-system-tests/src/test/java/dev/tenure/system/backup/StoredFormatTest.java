package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.restoreNewCluster;
import static dev.tenure.system.backup.SimulatedBackups.startCluster;
import static dev.tenure.system.backup.SimulatedBackups.startEmptyCluster;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.deployment.first.Journal;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.PacketFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directories and backups that earlier versions wrote. A failure means that an
 * upgrade would lose data: make the new code read the old format, and never rewrite a fixture.
 */
class StoredFormatTest {
  private static final Path FIXTURES = Path.of("src/test/fixtures");
  private static final String DATA_FILE = "data-directories.zip";
  private static final String BACKUP_FILE = "cluster.backup";
  private static final String STATE_FILE = "expected-state.txt";
  private static final Ref<Archive> ARCHIVE = Ref.of(Archive.class, "archive");
  private static final int NODE_COUNT = 3;

  @TempDir Path workDirectory;

  static Stream<Path> listFixtures() throws IOException {
    try (Stream<Path> fixtures = Files.list(FIXTURES)) {
      return fixtures.sorted().toList().stream();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void clusterStartsFromTheDataDirectories(Path fixture) throws IOException {
    SimulatedCluster cluster = startEmptyCluster(NODE_COUNT, 2);
    DiskArchives.importDisks(cluster, fixture.resolve(DATA_FILE), workDirectory);
    checkState(cluster, fixture);
    assertThat(cluster.getCounters()).containsKey("coordinator.recovered_stage_aborts");
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void clusterIsRestoredFromTheBackup(Path fixture) throws IOException {
    checkState(restoreNewCluster(Files.readAllBytes(fixture.resolve(BACKUP_FILE)), 4), fixture);
  }

  /**
   * The stored descriptor of format 1 has no methods, and the stored timers have no fingerprint.
   */
  @ParameterizedTest
  @MethodSource("listFixtures")
  void deploymentIsCheckedAgainstTheStoredCode(Path fixture) throws IOException {
    SimulatedCluster cluster = startEmptyCluster(NODE_COUNT, 2);
    DiskArchives.importDisks(cluster, fixture.resolve(DATA_FILE), workDirectory);
    cluster.addClient(); // The first client has the map of the cluster that the disks replaced.
    Deployer deployer =
        new Deployer(ApplicationJars.createCommandSender(cluster), cluster.getShardLayout());
    Map<String, byte[]> classFiles = ApplicationJars.readClassFiles(Archive.class);

    Map<String, byte[]> renamed = new TreeMap<>(classFiles);
    renamed.replaceAll((_, bytes) ->
        new String(bytes, ISO_8859_1).replace("addAmount", "addNumber").getBytes(ISO_8859_1));
    Throwable refusal =
        cluster.await(
            deployer
                .deployBundle(CodeBundle.of(renamed), List.of())
                .handle((_, failure) -> failure));
    assertThat(refusal).hasMessageContaining("Archive.addAmount was removed");

    classFiles.putAll(ApplicationJars.readClassFiles(Journal.class));
    assertThat(cluster.await(deployer.deployBundle(CodeBundle.of(classFiles), List.of())).number())
        .isEqualTo(2);
    checkState(cluster, fixture);
  }

  /** The implementation of {@code scripts/write-format-fixture}. */
  @Test
  @EnabledIfSystemProperty(named = "fixture.name", matches = ".+")
  void writeFixture() throws IOException {
    Path fixture =
        Files.createDirectory(
            Files.createDirectories(FIXTURES).resolve(System.getProperty("fixture.name")));
    SimulatedCluster cluster = startCluster(Archive.class, NODE_COUNT, 1);
    TenureClient client = cluster.getClient();
    client.create(Archive::new, "archive");
    client.call(ARCHIVE, Archive::fillFields);
    // Every replica gets a snapshot, and the later events are in the log alone.
    for (int count = 0; count < 500; count++) {
      client.call(ARCHIVE, Archive::reviseDocuments);
    }
    client.withIdempotencyKey("once").call(ARCHIVE, Archive::addAmount, 20);
    cluster.runUntilSettled();
    assertThat(cluster.getCounters().get("replication.snapshots_taken")).isPositive();

    // One event is decided, but its participants hold only their logged grants.
    assertThat(cluster.await(client.submit(ARCHIVE, Archive::reviseDocuments)))
        .isInstanceOf(Outcome.Committed.class);
    PacketFilter filter =
        cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.COMMIT);
    Files.write(
        fixture.resolve(BACKUP_FILE), takeBackup(cluster, new SimulatedConnection(cluster)));
    // Another is staged, and its prepares never arrive. Only the data directories have it.
    int recordCount = listUnits(cluster, SystemContexts.DECISIONS).size();
    CompletableFuture<?> staged = client.submit(ARCHIVE, Archive::reviseDocuments);
    cluster.runUntil(
        () -> listUnits(cluster, SystemContexts.DECISIONS).size() > recordCount,
        "the event is staged");
    cluster.runFor(Duration.ofMillis(50)); // Until the staged plan is durable.
    DiskArchives.exportDisks(cluster, fixture.resolve(DATA_FILE), workDirectory);

    assertThat(cluster.await(staged)).isInstanceOf(Outcome.Unknown.class);
    filter.stopCapture();
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runUntilSettled();
    Files.writeString(fixture.resolve(STATE_FILE), client.call(ARCHIVE, Archive::describeState));
    StoredMessagesTest.writeFixture(
        fixture, Files.createDirectory(workDirectory.resolve("messages")));
    StoredGrowthTest.writeFixture(fixture, Files.createDirectory(workDirectory.resolve("growth")));
    StoredRefusalsTest.writeFixture(
        fixture, Files.createDirectory(workDirectory.resolve("refusals")));
  }

  /** Returns the units of a system context, from the leaders of all shards. */
  private static List<Unit> listUnits(SimulatedCluster cluster, ContextKey context) {
    return IntStream.range(0, cluster.getShardCount())
        .boxed()
        .flatMap(shard ->
            cluster
                .findLeader(shard)
                .orElseThrow()
                .getShardHost()
                .getStore(shard)
                .getAllUnits(context)
                .stream())
        .toList();
  }

  private static void checkState(SimulatedCluster cluster, Path fixture) throws IOException {
    cluster.checkInvariants();
    TenureClient client = new TenureClient(cluster.addClient());
    assertThat(cluster.getCounters())
        .containsKeys("participant.recovered_grants", "coordinator.recovered_decisions");
    assertThat(client.call(ARCHIVE, Archive::describeState))
        .isEqualTo(Files.readString(fixture.resolve(STATE_FILE)));
    assertThat(cluster.listDeadLetters())
        .singleElement()
        .extracting(DeadLetter::target)
        .asString()
        .contains("missing");

    int amount = client.call(ARCHIVE, Archive::getAmount);
    client.withIdempotencyKey("once").call(ARCHIVE, Archive::addAmount, 20);
    assertThat(client.call(ARCHIVE, Archive::getAmount))
        .as("amount after a repeated request")
        .isEqualTo(amount);

    assertThat(client.call(ARCHIVE, Archive::cancelTimer)).isTrue();
    cluster.advanceClock(Duration.ofDays(11));
    assertThat(client.call(ARCHIVE, Archive::getAmount))
        .as("amount after the timer")
        .isEqualTo(amount + 1_000);
  }
}
