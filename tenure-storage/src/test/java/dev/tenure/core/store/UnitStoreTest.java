package dev.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitStoreTest {
  private record Write(ContextKey context, byte[] key, byte[] value) {}

  private final StorageMeter meter = StorageMeter.createUnlimited();
  private final Map<ContextKey, NavigableMap<byte[], byte[]>> model = new HashMap<>();
  private Random random = new Random(1);
  private UnitStore store = new UnitStore(meter, StoreLayout.DEFAULT);

  static Stream<Arguments> listLayoutsAndSeeds() {
    return Stream.of(StoreLayout.DEFAULT, StoreLayout.SMALL)
        .flatMap(layout -> IntStream.range(0, 4).mapToObj(seed -> Arguments.of(layout, seed)));
  }

  @ParameterizedTest
  @MethodSource("listLayoutsAndSeeds")
  void behavesLikeSortedMaps(StoreLayout layout, int seed) {
    random = new Random(seed);
    store = new UnitStore(meter, layout);
    List<ContextKey> contexts = createContexts(400);
    contexts.set(3, SystemContexts.PREPARES);
    Map<ContextKey, RowCursor> cursors = new HashMap<>();
    // The lengths put the distinguishing bytes before, across and after the first word.
    int prefixLength = new int[] {0, 5, 14, 300}[seed];
    for (int step = 0; step < 60_000; step++) {
      ContextKey context = contexts.get(random.nextInt(1 + random.nextInt(1 << random.nextInt(9))));
      NavigableMap<byte[], byte[]> units = getModelUnits(context);
      byte[] key = createKey(prefixLength);
      // Alternating phases grow the store and then empty most of it.
      if (random.nextInt(10) < (step / 10_000 % 2 == 0 ? 1 : 9)) {
        byte[] storedKey = units.ceilingKey(key);
        putValue(context, storedKey == null ? key : storedKey, null);
      } else {
        putValue(context, key, createValue());
      }
      RowCursor cursor = cursors.computeIfAbsent(context, store::openCursor);
      byte[] from = createKey(prefixLength);
      assertThat(store.getValue(context, from)).isEqualTo(units.get(from));
      assertThat(cursor.getValue(key)).isEqualTo(units.get(key));
      if (!context.isSystem()) {
        assertThat(findValueInPlace(cursor, key)).isEqualTo(units.get(key));
        compareUnits(
            scanInPlace(cursor, from, step % 30),
            units.tailMap(from).entrySet().stream().limit(step % 30).toList());
      }
      assertThat(store.getUnitCount(context)).isEqualTo(units.size());
      if (step % 4 == 0) {
        compareScan(cursor, units, from, createKey(prefixLength));
      }
      if (step % 2_000 == 0) {
        store.checkInvariants();
      }
    }
    compareAllUnits();
    store.clear();
    assertThat(meter.getUsedBytes()).isZero();
    cursors
        .values()
        .forEach(cursor -> compareScan(cursor, createUnits(), UnitKeys.MIN, UnitKeys.MAX));
  }

  @ParameterizedTest
  @MethodSource("listLayoutsAndSeeds")
  void iterationReturnsEachRetainedContextOnceWhileOthersComeAndGo(StoreLayout layout, int seed) {
    random = new Random(seed);
    store = new UnitStore(meter, layout);
    List<ContextKey> contexts = createContexts(24_000);
    List<ContextKey> retained = contexts.subList(0, 3_000);
    List<ContextKey> others = contexts.subList(3_000, contexts.size());
    retained.forEach(context -> putValue(context, UnitKeys.HEADER, createValue()));
    Set<ContextKey> visited = new HashSet<>();
    for (Iterator<ContextKey> iterator = store.getContexts().iterator(); iterator.hasNext(); ) {
      assertThat(visited.add(iterator.next())).isTrue();
      boolean isGrowing = visited.size() / 2_000 % 2 == 0;
      for (int count = 0; count < 20; count++) {
        ContextKey context = others.get(random.nextInt(others.size()));
        putValue(context, UnitKeys.HEADER, isGrowing ? new byte[random.nextInt(60)] : null);
      }
    }
    assertThat(visited.containsAll(retained)).isTrue();
    compareAllUnits();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 150, 3_000})
  void deletionsAtRandomReleaseSlabs(int unitsPerContext) {
    List<Write> writes = new ArrayList<>();
    for (ContextKey context : createContexts(60_000 / unitsPerContext)) {
      for (int index = 0; index < unitsPerContext; index++) {
        writes.add(new Write(context, UnitKeys.createEntryPrefix(index), new byte[100]));
      }
    }
    writes.forEach(write -> putValue(write.context(), write.key(), write.value()));
    long fullBytes = meter.getUsedBytes();
    assertThat(fullBytes).isBetween(store.getByteCount(), 2 * store.getByteCount());
    Collections.shuffle(writes, random);
    for (Write write : writes.subList(0, writes.size() * 9 / 10)) {
      putValue(write.context(), write.key(), null);
      assertThat(store.getReservedBytes())
          .isBetween(meter.getUsedBytes(), meter.getUsedBytes() * 5 / 4 + (128 << 10));
    }
    assertThat(meter.getUsedBytes()).isLessThan(fullBytes / 5);
    compareAllUnits();
    writes.forEach(write -> putValue(write.context(), write.key(), null));
    assertThat(store.getContexts()).isEmpty();
    assertThat(meter.getUsedBytes()).isLessThan(fullBytes / 1_000);
  }

  @Test
  void grantsSurviveTheGrowthAndShrinkageOfTheirBuffer() {
    for (int step = 0; step < 200_000; step++) {
      boolean isGrowing = step / 50_000 % 2 == 0;
      byte[] key = UnitKeys.createFieldKey(random.nextInt(5_000));
      putValue(
          SystemContexts.PREPARES,
          key,
          isGrowing || random.nextInt(50) == 0 ? createValue() : null);
      if (step % 10_000 == 0) {
        compareAllUnits();
      }
    }
    compareAllUnits();
  }

  @Test
  void anEmptyStoreReservesLessThanTwoKibibytes() {
    assertThat(store.getReservedBytes()).isLessThan(2_048);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesTheLargestKeysAndValuesInEitherOrder(boolean isDescending) {
    ContextKey context = new ContextKey(1000, "\u20ac".repeat(1_024));
    for (int index = 0; index < 250; index++) {
      byte[] key = new byte[20_000];
      key[0] = UnitKeys.ENTRIES[0];
      key[key.length - 1] = (byte) (isDescending ? 250 - index : index);
      putValue(context, key, new byte[index % 100 == 0 ? 4_000_000 : index]);
    }
    compareAllUnits();
  }

  @Test
  void aScanStopsOnceItsValuesReachTheByteLimit() {
    for (int index = 0; index < 100; index++) {
      putValue(SystemContexts.OUTCOMES, UnitKeys.createEntryPrefix(index), new byte[100]);
    }
    assertThat(
            store.scanUnitsUpToBytes(
                SystemContexts.OUTCOMES, UnitKeys.MIN, UnitKeys.MAX, false, 50, 1_100))
        .hasSize(11);
  }

  @Test
  void contextsWithEqualHashesKeepTheirOwnTrees() {
    Map<Integer, ContextKey> contextsByHash = new HashMap<>();
    List<ContextKey> colliding = new ArrayList<>();
    for (int index = 0; colliding.size() < 4; index++) {
      ContextKey context = new ContextKey(1000, "c" + index);
      ContextKey other = contextsByHash.put(context.hashCode(), context);
      if (other != null) {
        colliding.addAll(List.of(context, other));
      }
    }
    store = new UnitStore(meter, StoreLayout.SMALL);
    for (int step = 0; step < 40_000; step++) {
      putValue(
          colliding.get(random.nextInt(colliding.size())),
          UnitKeys.createEntryPrefix(random.nextInt(500)),
          random.nextInt(10) < (step / 5_000 % 2 == 0 ? 1 : 9) ? null : createValue());
    }
    compareAllUnits();
  }

  private void putValue(ContextKey context, byte[] key, byte[] value) {
    NavigableMap<byte[], byte[]> units = getModelUnits(context);
    if (store.getRecords().findLog(context) != null) {
      store.putValue(context, key, value);
      units.compute(key, (_, _) -> value);
      return;
    }
    ByteWriter undo = new ByteWriter();
    store.applyWrite(WriteReader.ofWrite(context, key, value), undo);
    assertThat(new ByteReader(undo.toByteArray()).readNullableBytes())
        .isEqualTo(value == null ? units.remove(key) : units.put(key, value));
    store.removeIfEmpty(context);
  }

  private static byte[] findValueInPlace(RowCursor cursor, byte[] key) {
    byte[] keyData = new ByteWriter().writeInt(-1).writeRaw(key).writeLong(-1).toByteArray();
    return cursor.findUnit(keyData, Integer.BYTES, key.length) ? copyUnit(cursor).value() : null;
  }

  private static List<Unit> scanInPlace(RowCursor cursor, byte[] from, int limit) {
    List<Unit> units = new ArrayList<>();
    for (boolean hasUnit = cursor.seekUnit(from, 0, from.length);
        hasUnit && units.size() < limit;
        hasUnit = cursor.advance()) {
      units.add(copyUnit(cursor));
    }
    return units;
  }

  private static Unit copyUnit(RowCursor cursor) {
    int keyOffset = cursor.getKeyOffset();
    int valueOffset = cursor.getValueOffset();
    return new Unit(
        Arrays.copyOfRange(cursor.getData(), keyOffset, keyOffset + cursor.getKeyLength()),
        Arrays.copyOfRange(cursor.getData(), valueOffset, valueOffset + cursor.getValueLength()));
  }

  private void compareScan(
      RowCursor cursor, NavigableMap<byte[], byte[]> units, byte[] from, byte[] to) {
    boolean isDescending = random.nextBoolean();
    int limit = 1 + random.nextInt(60);
    NavigableMap<byte[], byte[]> range =
        UnitKeys.compare(from, to) < 0 ? units.subMap(from, true, to, false) : createUnits();
    compareUnits(
        cursor.scanUnits(from, to, isDescending, limit),
        (isDescending ? range.descendingMap() : range).entrySet().stream().limit(limit).toList());
  }

  private void compareAllUnits() {
    store.checkInvariants();
    model.forEach((context, units) -> {
      compareUnits(store.getAllUnits(context), List.copyOf(units.entrySet()));
      compareUnits(
          store.scanUnits(context, UnitKeys.MIN, UnitKeys.MAX, true, Integer.MAX_VALUE),
          List.copyOf(units.descendingMap().entrySet()));
      assertThat(store.getContexts().contains(context))
          .isEqualTo(!units.isEmpty() || context.isSystem());
    });
  }

  private static void compareUnits(List<Unit> actual, List<Map.Entry<byte[], byte[]>> expected) {
    assertThat(actual.size()).isEqualTo(expected.size());
    for (int index = 0; index < expected.size(); index++) {
      assertThat(actual.get(index).key()).isEqualTo(expected.get(index).getKey());
      assertThat(actual.get(index).value()).isEqualTo(expected.get(index).getValue());
    }
  }

  private NavigableMap<byte[], byte[]> getModelUnits(ContextKey context) {
    return model.computeIfAbsent(context, _ -> createUnits());
  }

  private static NavigableMap<byte[], byte[]> createUnits() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }

  private List<ContextKey> createContexts(int count) {
    List<ContextKey> contexts = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int prefixLength = index % 97 == 0 ? 120 + random.nextInt(16) : random.nextInt(20);
      contexts.add(new ContextKey(1000 + index % 2, "c".repeat(prefixLength) + index));
    }
    return contexts;
  }

  private byte[] createKey(int prefixLength) {
    if (random.nextInt(20) == 0) {
      return random.nextInt(8) == 0 ? UnitKeys.MIN : new byte[] {(byte) random.nextInt(7)};
    }
    byte[] key = new byte[prefixLength + 2 + random.nextInt(3)];
    key[0] = (byte) (random.nextBoolean() ? 5 : random.nextBoolean() ? random.nextInt(7) : 254);
    for (int index = 1 + prefixLength; index < key.length; index++) {
      key[index] = (byte) (random.nextInt(10) * 25);
    }
    return key;
  }

  private byte[] createValue() {
    int maxLength = random.nextInt(30) == 0 ? 1 << random.nextInt(18) : 20;
    byte[] value = new byte[random.nextInt(maxLength)];
    random.nextBytes(value);
    return value;
  }
}
