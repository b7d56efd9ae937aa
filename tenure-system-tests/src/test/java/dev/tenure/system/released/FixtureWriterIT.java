package dev.tenure.system.released;

import static dev.tenure.system.Commands.runTenure;
import static dev.tenure.system.released.ReleasedCluster.INVENTORY;
import static dev.tenure.system.released.ReleasedCluster.NODE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.server.security.CredentialsGenerator;
import dev.tenure.system.deployment.ApplicationJars;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** The part of {@code scripts/write-format-fixture} that kills real nodes under load. */
@EnabledIfSystemProperty(named = "fixture.name", matches = ".+")
class FixtureWriterIT {
  /** Below the ports that local clusters reserve. */
  private static final int FIRST_PORT = 9_410;

  private static final int SENDER_COUNT = 16;

  @TempDir Path directory;
  private final Queue<Integer> acknowledgedIds = new ConcurrentLinkedQueue<>();
  private final Map<String, Integer> unknownIds = new ConcurrentHashMap<>();
  private final AtomicInteger lastTransferId = new AtomicInteger();
  private volatile boolean isStopped;

  @Test
  void writeFixture() throws Exception {
    Path fixture =
        Files.createDirectory(
            Files.createDirectories(
                    ReleasedCluster.FIXTURES.resolve(System.getProperty("fixture.name")))
                .resolve(ReleasedCluster.DIRECTORY));
    Path jar =
        Files.move(
            ApplicationJars.writeJar(Inventory.class, directory),
            directory.resolve(ReleasedCluster.JAR_FILE));
    Path descriptor = writeDescriptor();
    String state;
    List<Integer> backupIds;
    try (FileChannel _ = ReleasedCluster.lockPorts()) {
      runTenure(0, "cluster", "start", "--nodes", NODE_COUNT, "--app", jar, "--data", directory);
      try (TenureClient client = TenureClient.connect(descriptor);
          ExecutorService senders = Executors.newCachedThreadPool()) {
        try {
          state = createState(client, descriptor);
          for (int index = 0; index < SENDER_COUNT; index++) {
            senders.execute(() -> sendTransfers(client));
          }
          awaitTransfers(500);
          client.call(INVENTORY, Inventory::startTimer, Duration.ofSeconds(40));
          backupIds = List.copyOf(acknowledgedIds);
          runTenure(
              0, "backup", "--cluster", descriptor, fixture.resolve(ReleasedCluster.BACKUP_FILE));
          awaitTransfers(500);
        } finally {
          runTenure(0, "cluster", "stop", "--data", directory);
          isStopped = true;
        }
      }
    }
    assertThat(unknownIds).isNotEmpty();
    JsonMapper.shared()
        .writeValue(
            fixture.resolve(ReleasedCluster.EXPECTATIONS_FILE),
            new ReleasedCluster.Expectations(
                state, backupIds, List.copyOf(acknowledgedIds), unknownIds));
    writeArchive(fixture.resolve(ReleasedCluster.CLUSTER_FILE));
  }

  private Path writeDescriptor() throws IOException {
    CredentialsGenerator.createCredentials(directory.resolve("credentials"), List.of());
    return Files.writeString(
        directory.resolve("cluster.json"),
        IntStream.range(0, NODE_COUNT)
            .mapToObj(id ->
                "{\"address\": \"127.0.0.1:%d\", \"http_address\": \"127.0.0.1:%d\"}"
                    .formatted(FIRST_PORT + 2 * id, FIRST_PORT + 2 * id + 1))
            .collect(
                Collectors.joining(",", "{\"credentials\": \"credentials\", \"nodes\": [", "]}")));
  }

  private static String createState(TenureClient client, Path descriptor) throws IOException {
    client.create(Inventory::new, "inventory");
    client.call(INVENTORY, Inventory::fillFields);
    ReleasedCluster.createAccounts(client);
    for (int shard = 0; shard < 3; shard++) {
      runTenure(
          0, "move", "context", "--cluster", descriptor, "--to-shard", shard, "Part/part" + shard);
      runTenure(
          0, "move", "context", "--cluster", descriptor, "--to-shard", shard, "Account/" + shard);
    }
    // The log passes its limit, so the replicas take snapshots. The later events are in the log
    // alone.
    for (int count = 0; count < 220; count++) {
      client.call(INVENTORY, Inventory::setPadding, "x".repeat((1 << 19) + count));
    }
    client.call(INVENTORY, Inventory::reviseParts);
    client.withIdempotencyKey("committed").call(INVENTORY, Inventory::addAmount, 20);
    assertThat(
            client
                .withIdempotencyKey("rejected")
                .submit(INVENTORY, Inventory::addAmount, -4)
                .join())
        .isInstanceOf(Outcome.Rejected.class);
    return client.call(INVENTORY, Inventory::describeState);
  }

  private void sendTransfers(TenureClient client) {
    while (!isStopped) {
      int transferId = lastTransferId.incrementAndGet();
      switch (ReleasedCluster.submitTransfer(client, transferId).join()) {
        case Outcome.Committed<Void> _ -> acknowledgedIds.add(transferId);
        case Outcome.Unknown<Void> unknown -> unknownIds.put(unknown.requestId(), transferId);
        default -> {}
      }
    }
  }

  private void awaitTransfers(int count) throws InterruptedException {
    int expectedCount = acknowledgedIds.size() + count;
    while (acknowledgedIds.size() < expectedCount) {
      Thread.sleep(20);
    }
  }

  /** Leaves out the credentials and logs, and makes the paths in the settings relative. */
  private void writeArchive(Path zipFile) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(zipFile, Map.of("create", "true"))) {
      for (int id = 0; id < NODE_COUNT; id++) {
        ReleasedCluster.copyTree(directory.resolve("node-" + id), zip.getPath("/node-" + id));
      }
      Files.copy(
          directory.resolve(ReleasedCluster.JAR_FILE), zip.getPath(ReleasedCluster.JAR_FILE));
      for (String name : List.of("cluster.json", "launch.json")) {
        Files.writeString(
            zip.getPath(name),
            Files.readString(directory.resolve(name)).replace(directory + "/", ""));
      }
    }
  }
}
