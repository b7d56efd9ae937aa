package dev.tenure.core.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SnapshotCacheTest {
  private static final ContextKey CONTEXT = new ContextKey(1_000, "a");
  private static final int KEY_COUNT = 250;
  private static final byte[] UNKNOWN = {-1};

  @Test
  void readsNoOtherStoreOfItsNode() {
    UnitStore ownStore = new UnitStore();
    NodeState node = new NodeState(2, false, Long.MAX_VALUE);
    node.setLedStore(0, ownStore);
    node.setLedStore(1, new UnitStore());
    PlanningView base = new PlanningView(node, 0);
    CutView view = new CutView(base, ownStore, null, _ -> false, new SnapshotCache(), false);

    assertThat(base.readUnit(1, CONTEXT, UnitKeys.HEADER)).isNull();
    assertThatThrownBy(() -> view.readUnit(1, CONTEXT, UnitKeys.HEADER))
        .isInstanceOf(CacheMissException.class);
  }

  /** The units are those with an even key. The model is the set of fetched keys. */
  @Test
  void answersExactlyWhatOverlappingSlicesCover() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      SnapshotCache cache = new SnapshotCache();
      BitSet fetchedKeys = new BitSet();
      for (int step = 0; step < 30; step++) {
        int from = random.nextInt(KEY_COUNT);
        int to = Math.min(KEY_COUNT, from + 1 + random.nextInt(random.nextInt(8) == 0 ? 150 : 8));
        addSlice(cache, 1, new Slice(CONTEXT, createKey(from), createKey(to), listUnits(from, to)));
        fetchedKeys.set(from, to);
        FetchedRow row = cache.findRow(1, CONTEXT);
        for (int key = 0; key < KEY_COUNT; key++) {
          byte[] value = key % 2 == 0 ? createKey(key) : null;
          assertThat(row.getValue(createKey(key), UNKNOWN))
              .isEqualTo(fetchedKeys.get(key) ? value : UNKNOWN);
        }
        checkScan(row, fetchedKeys, random);
      }
    }
  }

  @Test
  void keepsTheShardsOfEachContextApart() {
    SnapshotCache cache = new SnapshotCache();
    List<ContextKey> contexts =
        IntStream.range(0, 1_000).mapToObj(index -> new ContextKey(1_000, "c" + index)).toList();
    for (ContextKey context : contexts) {
      addHeader(cache, 1, context, new Header.Forward(2));
      assertThat(cache.findResidentShard(context)).isEqualTo(-1);
      addHeader(cache, 2, context, Header.Resident.ofNewContext(1_000, 1, 1, 1));
    }

    assertThat(contexts).allMatch(context -> cache.findResidentShard(context) == 2);
    assertThat(contexts).allMatch(context -> cache.findRow(3, context) == null);
    assertThat(cache.findRow(1, contexts.getFirst()).getValue(UnitKeys.HEADER, null))
        .isEqualTo(new Header.Forward(2).encode());
  }

  /** A shard without a snapshot answers with its current units. */
  @Test
  void laterAnswerToTheSameReadReplacesTheEarlierOne() {
    SnapshotCache cache = new SnapshotCache();
    addHeader(cache, 1, CONTEXT, Header.Resident.ofNewContext(1_000, 1, 1, 1));
    addHeader(cache, 1, CONTEXT, new Header.Forward(2));

    assertThat(cache.findResidentShard(CONTEXT)).isEqualTo(-1);
  }

  private static void checkScan(FetchedRow row, BitSet fetchedKeys, Random random) {
    int from = random.nextInt(KEY_COUNT);
    int to = Math.min(KEY_COUNT, from + 1 + random.nextInt(100));
    int limit = 1 + random.nextInt(50);
    boolean isDescending = random.nextBoolean();
    int start = isDescending ? Math.max(from, fetchedKeys.previousClearBit(to - 1) + 1) : from;
    int end = isDescending ? to : Math.min(to, fetchedKeys.nextClearBit(from));
    List<Unit> known = isDescending ? listUnits(start, end).reversed() : listUnits(start, end);
    boolean isComplete = known.size() >= limit || (start == from && end == to);

    FetchedRow.Scan scan =
        row.scanUnits(createKey(from), createKey(to), isDescending, limit, Long.MAX_VALUE);

    assertThat(scan.units().stream().map(Unit::value))
        .containsExactlyElementsOf(known.stream().limit(limit).map(Unit::value).toList());
    assertThat(scan.missingBound())
        .isEqualTo(isComplete ? null : createKey(isDescending ? start : end));
  }

  private static void addHeader(SnapshotCache cache, int shard, ContextKey context, Header header) {
    List<Unit> units = List.of(new Unit(UnitKeys.HEADER, header.encode()));
    addSlice(cache, shard, new Slice(context, UnitKeys.MIN, UnitKeys.ENTRIES, units));
  }

  private static void addSlice(SnapshotCache cache, int shard, Slice slice) {
    cache.addAnswer(shard, SnapshotCache.encodeSlices(List.of(slice)));
    cache.indexAnswers();
  }

  private static List<Unit> listUnits(int from, int to) {
    List<Unit> units = new ArrayList<>();
    for (int key = from + from % 2; key < to; key += 2) {
      units.add(new Unit(createKey(key), createKey(key)));
    }
    return units;
  }

  private static byte[] createKey(int number) {
    return new byte[] {UnitKeys.ENTRIES[0], (byte) number};
  }
}
