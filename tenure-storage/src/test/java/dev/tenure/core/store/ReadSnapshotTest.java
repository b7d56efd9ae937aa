package dev.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.MemoryAccount;
import dev.tenure.core.environment.ProcessTally;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReadSnapshotTest {
  private static final ContextKey CONTEXT = new ContextKey(1000, "c");
  private static final int KEY_COUNT = 200;

  private final ProcessTally imageUsage = new ProcessTally(new AtomicLong());
  private final MemoryAccount memory = new MemoryAccount(imageUsage, 1 << 30);
  private final UnitStore store = new UnitStore(StorageMeter.createUnlimited(), StoreLayout.SMALL);
  private final ReadSnapshots snapshots = new ReadSnapshots(store);
  private final Random random = new Random(1);

  @Test
  void readsEqualThoseOfACopyOfTheStore() {
    for (int round = 0; round < 300; round++) {
      writeUnits(random.nextInt(KEY_COUNT), random.nextInt(101));
      UnitStore expected = copyStore();
      ReadSnapshot snapshot = snapshots.openSnapshot(Long.MAX_VALUE, memory);
      writeUnits(random.nextInt(2 * KEY_COUNT), random.nextInt(101));

      compareReads(snapshot, expected, random, 50);
      snapshot.close();
    }
  }

  @Test
  void concurrentReaderSeesNoWrite() {
    for (int round = 0; round < 100; round++) {
      writeUnits(KEY_COUNT, 30);
      UnitStore expected = copyStore();
      ReadSnapshot snapshot = snapshots.openSnapshot(Long.MAX_VALUE, memory);
      Random readerRandom = new Random(round);
      CompletableFuture<Void> reader =
          CompletableFuture.runAsync(() -> compareReads(snapshot, expected, readerRandom, 100));
      while (!reader.isDone()) {
        writeUnits(1, 30);
      }

      reader.join();
      snapshot.close();
    }
  }

  @Test
  void oldestSnapshotIsClosedAtTheByteLimit() {
    writeUnit(1, new byte[600]);
    writeUnit(2, new byte[300]);
    ReadSnapshot older = snapshots.openSnapshot(1_000, memory);
    writeUnit(1, null);
    ReadSnapshot newer = snapshots.openSnapshot(1_000, memory);
    writeUnit(2, null);

    assertThat(older.isClosed()).isTrue();
    assertThat(newer.isClosed()).isFalse();
    assertThat(newer.getValue(CONTEXT, createKey(2))).hasSize(300);
  }

  @Test
  void snapshotIsClosedOnceOtherShardsHaveUsedTheNodesShare() {
    writeUnit(1, new byte[600]);
    ReadSnapshot snapshot = snapshots.openSnapshot(Long.MAX_VALUE, memory);
    imageUsage.addBytes(1 << 30);

    writeUnit(1, null);

    assertThat(snapshot.isClosed()).isTrue();
    assertThat(memory.getReservedBytes()).isZero();
  }

  private static void compareReads(
      UnitReader actual, UnitReader expected, Random random, int readCount) {
    for (int count = 0; count < readCount; count++) {
      int start = random.nextInt(KEY_COUNT);
      byte[] from = createKey(start);
      byte[] to = random.nextBoolean() ? UnitKeys.MAX : createKey(random.nextInt(start, KEY_COUNT));
      boolean isDescending = random.nextBoolean();
      int limit = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(1, 30);
      long maxBytes = random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(1, 200);
      assertThat(actual.getValue(CONTEXT, from)).isEqualTo(expected.getValue(CONTEXT, from));
      assertThat(
              formatUnits(
                  actual.scanUnitsUpToBytes(CONTEXT, from, to, isDescending, limit, maxBytes)))
          .isEqualTo(
              formatUnits(
                  expected.scanUnitsUpToBytes(CONTEXT, from, to, isDescending, limit, maxBytes)));
    }
  }

  private static List<String> formatUnits(List<Unit> units) {
    HexFormat hex = HexFormat.of();
    return units.stream()
        .map(unit -> hex.formatHex(unit.key()) + "=" + hex.formatHex(unit.value()))
        .toList();
  }

  private static byte[] createKey(int index) {
    return new byte[] {UnitKeys.ENTRIES[0], (byte) index};
  }

  private UnitStore copyStore() {
    UnitStore copy = new UnitStore();
    store.getAllUnits(CONTEXT).forEach(unit -> copy.putValue(CONTEXT, unit.key(), unit.value()));
    return copy;
  }

  private void writeUnits(int writeCount, int deletionPercent) {
    for (int count = 0; count < writeCount; count++) {
      byte[] value = new byte[random.nextInt(8)];
      random.nextBytes(value);
      writeUnit(random.nextInt(KEY_COUNT), random.nextInt(100) < deletionPercent ? null : value);
    }
  }

  private void writeUnit(int index, byte[] value) {
    byte[] key = createKey(index);
    snapshots.saveImage(CONTEXT, key, 0, key.length);
    store.putValue(CONTEXT, key, value);
  }
}
