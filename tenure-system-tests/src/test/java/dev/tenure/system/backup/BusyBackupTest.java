package dev.tenure.system.backup;

import static dev.tenure.client.TenureClient.asContext;
import static dev.tenure.system.backup.SimulatedBackups.SHARD_COUNT;
import static dev.tenure.system.backup.SimulatedBackups.restoreNewCluster;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.replication.ReplicationOptions;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of a cluster whose logs grow by about 4 MB/s, and whose state has 4 MB. */
class BusyBackupTest {
  private static final int PAGE_COUNT = 200;
  private static final int PAGE_BYTES = 20_000;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);
  private static final long HEAP_BYTES = 96 << 20;
  private static final long DISK_BYTES = 64 << 20;

  /** The owner of all pages. */
  @Context
  public static class Book {
    @Id private final String id;
    private final List<Page> pages = new ArrayList<>();

    /** A large value, and a balance. The balances of all pages sum to zero. */
    @Context
    public static class Page {
      @Id private final String id;
      private byte[] text = new byte[PAGE_BYTES];
      private long balance;
      private int editCount;

      public Page(String id) {
        this.id = id;
      }

      public void editText(long amount) {
        byte[] newText = new byte[PAGE_BYTES];
        Arrays.fill(newText, (byte) ++editCount);
        text = newText;
        balance += amount;
      }

      public String getId() {
        return id;
      }

      public List<Long> getTotals() {
        return List.of(balance, (long) editCount, (long) text[0]);
      }
    }

    public Book(String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }

    public void addPage(int index) {
      pages.add(new Page("page" + index));
    }

    public void editPages(Page first, Page second, long amount) {
      first.editText(amount);
      second.editText(-amount);
    }
  }

  private SimulatedCluster cluster;
  private int committedCount;
  private int failedCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void receiverThatIsSlowerThanTheLogsGetsAboutTheSizeOfTheState(long seed) throws IOException {
    startCluster(seed);
    int expectedCount = committedCount;

    byte[] backup = takeBackup(cluster, connectSlowly(() -> {}));

    assertThat(backup.length).isLessThan(3 * PAGE_COUNT * PAGE_BYTES);
    assertThat(cluster.getCounters()).containsEntry("backup.opened_streams", (long) SHARD_COUNT);
    assertThat(failedCount).isZero();
    checkBackup(backup, expectedCount);
  }

  @Test
  void leaderChangesAfterTheCutDiscardNothing() throws IOException {
    startCluster(1);
    int expectedCount = committedCount;
    SimulatedNode leader = cluster.awaitLeader(0);

    byte[] backup =
        takeBackup(
            cluster,
            connectSlowly(() -> {
              leader.pause();
              cluster.runFor(Duration.ofSeconds(3));
              leader.resume();
              assertThat(cluster.awaitLeader(0)).isNotSameAs(leader);
            }));

    assertThat(cluster.getCounters()).containsEntry("backup.opened_streams", (long) SHARD_COUNT);
    checkBackup(backup, expectedCount);
  }

  @Test
  void lossOfANodeAfterTheCutCostsAnotherCut() throws IOException {
    startCluster(1);
    int expectedCount = committedCount;

    byte[] backup = takeBackup(cluster, connectSlowly(cluster.awaitLeader(0)::crash));

    checkBackup(backup, expectedCount);
  }

  @Test
  void commandThatStallsBeforeItsCutTakesAFifthOfTheDiskAtMost() {
    startCluster(1);
    openStalledBackup();

    long maxBytes = 0;
    for (int second = 0; second < 25; second++) {
      cluster.runFor(Duration.ofSeconds(1));
      maxBytes = Math.max(maxBytes, readMaxGauge("backup.spool_bytes"));
    }

    assertThat(maxBytes).isBetween(DISK_BYTES / 10, DISK_BYTES / 5);
    assertThat(cluster.getCounters()).containsKey("backup.spool_overflows");
    assertThat(failedCount).isZero();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(readMaxGauge("backup.spool_bytes")).isZero();
    assertThat(readMaxGauge("backup.backlog_bytes")).isZero();
  }

  @Test
  void unwritableSpoolFailsTheBackupWithItsCause() throws IOException {
    startCluster(1);
    SimulatedDisk disk = cluster.awaitLeader(0).getDisk();
    disk.setUnwritableFiles(SnapshotFile::isSnapshotName);

    assertThatThrownBy(() -> takeBackup(cluster, new SimulatedConnection(cluster)))
        .hasMessageContaining("cannot write its copy of the shard");

    disk.setUnwritableFiles(_ -> false);
    checkBackup(takeBackup(cluster, new SimulatedConnection(cluster)), 0);
  }

  private void startCluster(long seed) {
    CodeBundle bundle = CodeBundle.of(ApplicationJars.readClassFiles(Book.class));
    cluster =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(bundle))
            .setSeed(seed)
            .configureNodes(config ->
                config
                    .setPlacement(PlacementPolicy.SCATTER)
                    .setShardCount(SHARD_COUNT)
                    .setReplicationOptions(ReplicationOptions.DEFAULT.fitToDisk(DISK_BYTES)))
            .start();
    SimulatedBackupTest.restartWithHeap(cluster, HEAP_BYTES);
    Ref<Book> book = cluster.getClient().create(Book::new, "book");
    IntStream.range(0, PAGE_COUNT)
        .forEach(index -> cluster.getClient().call(book, Book::addPage, index));
    scheduleEdit(book, cluster.getSimulation().splitRandom());
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void scheduleEdit(Ref<Book> book, RandomGenerator random) {
    int first = random.nextInt(PAGE_COUNT);
    int second = (first + random.nextInt(1, PAGE_COUNT)) % PAGE_COUNT;
    var _ =
        cluster
            .getClient()
            .submit(
                book,
                Book::editPages,
                asContext(Ref.of(Book.Page.class, "page" + first)),
                asContext(Ref.of(Book.Page.class, "page" + second)),
                random.nextLong(1_000_000))
            .thenAccept(outcome -> {
              if (outcome instanceof Outcome.Committed) {
                committedCount++;
              } else {
                failedCount++;
              }
            });
    cluster.getSimulation().schedule(WRITE_INTERVAL.toNanos(), () -> scheduleEdit(book, random));
  }

  /** Receives 1 MB/s, and runs {@code afterCut} once the first data has followed the first cut. */
  private ClusterConnection connectSlowly(Runnable afterCut) {
    SimulatedConnection connection = new SimulatedConnection(cluster);
    AtomicBoolean hasCut = new AtomicBoolean();
    AtomicBoolean hasRunAction = new AtomicBoolean();
    return connection.withFilter((name, commands) -> {
      if (name.equals("backup-read") && hasCut.get() && !hasRunAction.getAndSet(true)) {
        afterCut.run();
      }
      hasCut.compareAndSet(false, name.equals("backup-resume"));
      var results = connection.runCommand(name, commands);
      long byteCount = results.values().stream().mapToLong(result -> result.body().length).sum();
      cluster.runFor(Duration.ofNanos(1_000 * byteCount));
      return results;
    });
  }

  private void openStalledBackup() {
    SimulatedConnection connection = new SimulatedConnection(cluster);
    ClusterConnection failing =
        connection.withFilter((name, commands) -> {
          if (!name.equals("backup-open")) {
            throw new IllegalStateException("killed");
          }
          return connection.runCommand(name, commands);
        });
    assertThatThrownBy(() -> takeBackup(cluster, failing)).hasMessage("killed");
  }

  private long readMaxGauge(String name) {
    return cluster.getNodes().stream()
        .mapToLong(node -> node.getCounters().readGauges().get(name))
        .max()
        .orElseThrow();
  }

  private static void checkBackup(byte[] backup, int minEditCount) throws IOException {
    TenureClient restored = restoreNewCluster(backup, 3).getClient();
    long balance = 0;
    long editCount = 0;
    for (int index = 0; index < PAGE_COUNT; index++) {
      List<Long> totals =
          restored.call(Ref.of(Book.Page.class, "page" + index), Book.Page::getTotals);
      balance += totals.get(0);
      editCount += totals.get(1);
      assertThat(totals.get(2)).isEqualTo(totals.get(1).byteValue());
    }
    assertThat(balance).as("total balance").isZero();
    assertThat(editCount).isEven().isGreaterThanOrEqualTo(2L * minEditCount);
  }
}
