package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.access.Acquisition;
import dev.tenure.core.cache.SliceReader;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event whose access on each shard is taken and validated over several tasks. */
class SlicedAccessTest {
  private static final int SHARD_COUNT = 3;
  private static final int CELL_COUNT = 3 * SHARD_COUNT * Acquisition.SLICE_CONTEXTS;

  /** Makes a read take access, as it does when its gates have failed. */
  private static final ProtocolOptions WITHOUT_SNAPSHOTS =
      ProtocolOptions.DEFAULT.withDisabledFeatures(Set.of(Feature.SNAPSHOT_READS));

  /** Cells whose values add up to 0. */
  @Context
  public static class Sheet {
    @Id private final String id;
    private final List<Cell> cells = new ArrayList<>();

    public Sheet(String id) {
      this.id = id;
    }

    public void addCells(int count) {
      for (int index = 0; index < count; index++) {
        cells.add(new Cell(id + cells.size()));
      }
    }

    public void moveUnit(int from, int to) {
      cells.get(from).value--;
      cells.get(to).value++;
    }

    public long sumCells() {
      long sum = 0;
      for (Cell cell : cells) {
        sum += cell.value;
      }
      return sum;
    }
  }

  /** One value of a sheet. */
  @Context
  public static class Cell {
    @Id private final String id;
    long value;

    public Cell(String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }
  }

  /** Entries whose values add up to 0. */
  @Context
  public static class Ledger {
    @Id private final String id;
    private final NavigableMap<Integer, Long> balances = new TreeMap<>();

    public Ledger(String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }

    public void addBalances(int count) {
      for (int index = 0; index < count; index++) {
        balances.put(index, 0L);
      }
    }

    public void moveUnit(int from, int to) {
      balances.merge(from, -1L, Long::sum);
      balances.merge(to, 1L, Long::sum);
    }

    /**
     * Returns the count of entries and the sum of their squares. Runs on the shard of {@code
     * router}.
     */
    public List<Long> sumSquares(Cell router, boolean isDescending) {
      long count = 0;
      long sum = 0;
      for (long balance : (isDescending ? balances.descendingMap() : balances).values()) {
        count++;
        sum += balance * balance;
      }
      return List.of(count, sum);
    }
  }

  /** Few entries with large values. */
  @Context
  public static class Album {
    @Id private final String id;
    private final Map<Integer, byte[]> images = new TreeMap<>();

    public Album(String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }

    public void addImage(int index, byte[] image) {
      images.put(index, image);
    }

    public int countImages() {
      int count = 0;
      for (int index : images.keySet()) {
        count += index >= 0 ? 1 : 0;
      }
      return count;
    }
  }

  @Test
  void scanOfFewLargeValuesRunsOnAWorkerAndIsValidatedInATaskOfItsOwn() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Album.class))
            .configureNodes(config -> config.setProtocolOptions(WITHOUT_SNAPSHOTS))
            .start();
    TenureClient client = cluster.getClient();
    Ref<Album> album = client.create(Album::new, "album");
    for (int index = 0; index < 4; index++) {
      client.call(album, Album::addImage, index, new byte[100_000]);
    }
    Map<String, Long> before = cluster.getCounters();

    assertThat(client.call(album, Album::countImages)).isEqualTo(4);

    for (String counter : List.of("event.worker_runs", "access.validation_slices")) {
      assertThat(cluster.getCounters().get(counter))
          .as(counter)
          .isGreaterThan(before.getOrDefault(counter, 0L));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void largeRemoteRangeIsFetchedAndValidatedInSlices(boolean isDescending, boolean usesSnapshots) {
    int entryCount = 6 * SliceReader.MAX_ANSWER_UNITS;
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Ledger.class, Cell.class))
            .configureNodes(config ->
                config.setProtocolOptions(
                    usesSnapshots ? ProtocolOptions.DEFAULT : WITHOUT_SNAPSHOTS))
            .start();
    TenureClient client = cluster.getClient();
    Ref<Ledger> ledger = client.create(Ledger::new, "ledger");
    client.call(ledger, Ledger::addBalances, entryCount);
    Ref<Cell> remoteCell =
        Stream.iterate(0, index -> index + 1)
            .map(index -> client.create(Cell::new, "cell" + index))
            .filter(cell -> !cluster.awaitLeader(cell).equals(cluster.awaitLeader(ledger)))
            .findFirst()
            .orElseThrow();
    Cell router = TenureClient.asContext(remoteCell);
    long sliceCount = cluster.getCounters().getOrDefault("access.validation_slices", 0L);

    assertThat(client.call(ledger, Ledger::sumSquares, router, isDescending))
        .containsExactly((long) entryCount, 0L);
    if (usesSnapshots) {
      assertThat(cluster.getCounters().get("read.cuts")).isOne();
    } else {
      assertThat(cluster.getCounters().get("access.validation_slices") - sliceCount)
          .isGreaterThanOrEqualTo(4);
    }
    assertThat(cluster.getCounters().get("cache.fetches")).isGreaterThanOrEqualTo(6);

    // The reader's cache is stale after each move, in other claims of the range.
    for (int moveCount = 1; moveCount <= 3; moveCount++) {
      client.call(ledger, Ledger::moveUnit, moveCount * 4096 - 1, entryCount - moveCount * 4096);
      assertThat(client.call(ledger, Ledger::sumSquares, router, isDescending))
          .containsExactly((long) entryCount, 2L * moveCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeReadIsConsistentAndEndsAmongWriters(boolean usesSnapshots) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Sheet.class, Cell.class))
            .configureNodes(config ->
                config
                    .setShardCount(SHARD_COUNT)
                    .setPlacement(PlacementPolicy.SCATTER)
                    .setProtocolOptions(
                        usesSnapshots ? ProtocolOptions.DEFAULT : WITHOUT_SNAPSHOTS))
            .start();
    TenureClient client = cluster.getClient();
    Ref<Sheet> sheet = client.create(Sheet::new, "sheet");
    client.call(sheet, Sheet::addCells, CELL_COUNT);
    SplittableRandom random = new SplittableRandom(1);

    for (int round = 0; round < 3; round++) {
      CompletableFuture<Outcome<Long>> sum = client.submit(sheet, Sheet::sumCells);
      while (!sum.isDone()) {
        client.call(sheet, Sheet::moveUnit, random.nextInt(CELL_COUNT), random.nextInt(CELL_COUNT));
      }
      assertThat(sum.join().getOrThrow()).isZero();
    }

    assertThat(cluster.getCounters().get(usesSnapshots ? "read.cuts" : "event.stale_plans"))
        .isPositive();
    cluster.checkInvariants();
  }
}
