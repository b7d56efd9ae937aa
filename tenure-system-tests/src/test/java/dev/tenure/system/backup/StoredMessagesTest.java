package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.restoreNewCluster;
import static dev.tenure.system.backup.SimulatedBackups.startCluster;
import static dev.tenure.system.backup.SimulatedBackups.startEmptyCluster;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Channel;
import dev.tenure.system.backup.MessageBackupTest.Counter;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.history.DeliveryLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Like {@link StoredFormatTest}, for a subscription and its backlog. They exist since format 6. */
class StoredMessagesTest {
  private static final String DIRECTORY = "messages";
  private static final String DATA_FILE = "data-directories.zip";
  private static final String BACKUP_FILE = "cluster.backup";
  private static final String TOPIC = "counts";
  private static final String SUBSCRIPTION = "stored";
  private static final int NODE_COUNT = 3;
  private static final int COUNTER_COUNT = 6;
  private static final int MESSAGES_PER_COUNTER = 50;

  @TempDir Path workDirectory;

  static Stream<Path> listFixtures() throws IOException {
    return StoredFormatTest.listFixtures()
        .map(fixture -> fixture.resolve(DIRECTORY))
        .filter(Files::isDirectory);
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void dataDirectoriesHaveTheBacklog(Path fixture) throws IOException {
    SimulatedCluster cluster = startEmptyCluster(NODE_COUNT, 2);
    DiskArchives.importDisks(cluster, fixture.resolve(DATA_FILE), workDirectory);
    checkBacklog(cluster);
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void backupHasTheBacklog(Path fixture) throws IOException {
    checkBacklog(restoreNewCluster(Files.readAllBytes(fixture.resolve(BACKUP_FILE)), 4));
  }

  /** The last event is acknowledged, but no other shard has heard its decision. */
  static void writeFixture(Path parent, Path workDirectory) throws IOException {
    Path fixture = Files.createDirectory(parent.resolve(DIRECTORY));
    SimulatedCluster cluster = startCluster(Counter.class, NODE_COUNT, 1);
    TenureClient client = cluster.getClient();
    client.getSubscriptions().createSubscription(TOPIC, SUBSCRIPTION);
    IntStream.range(0, COUNTER_COUNT).forEach(index -> client.create(Counter::new, "c" + index));
    for (int index = 0; index < COUNTER_COUNT * MESSAGES_PER_COUNTER; index++) {
      Ref<Counter> counter = Ref.of(Counter.class, "c" + index % COUNTER_COUNT);
      assertThat(cluster.await(client.submit(counter, Counter::publishCount)))
          .isInstanceOf(Outcome.Committed.class);
    }
    cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.COMMIT);
    Files.write(
        fixture.resolve(BACKUP_FILE), takeBackup(cluster, new SimulatedConnection(cluster)));
    cluster.runFor(Duration.ofMillis(50));
    DiskArchives.exportDisks(cluster, fixture.resolve(DATA_FILE), workDirectory);
  }

  private static void checkBacklog(SimulatedCluster cluster) {
    TenureClient client = new TenureClient(cluster.addClient());
    assertThat(client.getSubscriptions().listBacklogs())
        .singleElement()
        .asString()
        .contains(SUBSCRIPTION);
    DeliveryLog log = new DeliveryLog();
    client.subscribe(
        TOPIC,
        SUBSCRIPTION,
        Integer.class,
        message -> log.recordDelivery(message.getId(), message.getKey(), message.getValue()));
    for (int index = 0; index < COUNTER_COUNT; index++) {
      String id = "c" + index;
      client.call(Ref.of(Counter.class, id), Counter::publishCount);
      cluster.runUntil(
          () -> log.listFirstDeliveries(id).contains(MESSAGES_PER_COUNTER),
          "the new message of " + id + " arrives");
      assertThat(log.listFirstDeliveries(id))
          .isEqualTo(IntStream.rangeClosed(0, MESSAGES_PER_COUNTER).boxed().toList());
    }
  }
}
