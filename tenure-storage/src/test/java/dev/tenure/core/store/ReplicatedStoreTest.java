package dev.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.replication.SnapshotCursor;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReplicatedStoreTest extends ReplicatedStoreFixture {
  private static final ContextKey CONTEXT = new ContextKey(1000, "c");

  @Test
  void snapshotOfABusyLeaderPlusTheLogGivesTheCommittedState() {
    for (int round = 0; round < 40; round++) {
      leader.onLeadershipAcquired(this, 1);
      runSteps();
      committed.clear();
      SnapshotCursor cursor = leader.openSnapshot();
      ReplicatedStore restored = new ReplicatedStore(this, this);
      for (byte[] chunk = cursor.readChunk(); chunk != null; chunk = cursor.readChunk()) {
        restored.restoreChunk(chunk);
        runSteps();
      }
      committed.forEach(entry -> restored.applyEntry(new ByteReader(entry)));
      loseLeadership();

      assertThat(listUnits(restored)).isEqualTo(listUnits(follower));
      assertThat(listUnits(leader)).isEqualTo(listUnits(follower));
    }
    assertThat(follower.getStore().getByteCount()).as("several chunks").isGreaterThan(200_000);
  }

  @Test
  void deferredWritesPrecedeLaterEntriesInSnapshotsAndRollbacks() {
    for (int round = 0; round < 200; round++) {
      leader.onLeadershipAcquired(this, 1);
      writeUnits(20, round);
      log.appendOpenEntry();
      for (int firstKey : new int[] {10, 15}) {
        Iterator<Integer> keys = random.ints(4, firstKey, firstKey + 5).iterator();
        log.deferWrites(() -> {
          log.writeUnit(
              CONTEXT, new byte[] {keys.next().byteValue()}, new byte[random.nextInt(99)]);
          return !keys.hasNext();
        });
        log.endAtomicWrites();
        writeUnits(10, random.nextInt(99));
      }
      log.appendOpenEntry();
      assertThat(uncommitted).as("entries before the deferred writes").hasSize(1);
      if (random.nextInt(4) > 0) {
        log.finishDeferredWrites();
        writeUnits(random.nextInt(20), random.nextInt(99));
      }
      while (!uncommitted.isEmpty() && random.nextInt(3) > 0) {
        commitEntry();
      }

      ReplicatedStore restored = new ReplicatedStore(this, this);
      restored.restoreChunk(leader.openSnapshot().readChunk());
      loseLeadership();

      assertThat(listUnits(restored)).isEqualTo(listUnits(follower));
      assertThat(listUnits(leader)).isEqualTo(listUnits(follower));
    }
  }

  /** A context whose units were all replaced is empty between some of the slices. */
  @Test
  void largeRollbackIsSlicedAndPrecedesLaterEntries() {
    List<Integer> expectedKeys = List.of(-1);
    byte[] laterEntry = loseLeadershipAfterLargeWrite();
    assertThat(leader.getStore().getAllUnits(SystemContexts.DECISIONS)).isEmpty();

    int sliceCount = 0;
    do {
      sliceCount++;
      ReplicatedStore restored = new ReplicatedStore(this, this);
      SnapshotCursor cursor = leader.openSnapshot();
      for (byte[] chunk = cursor.readChunk(); chunk != null; chunk = cursor.readChunk()) {
        restored.restoreChunk(chunk);
      }
      assertThat(listIntKeys(restored)).isEqualTo(expectedKeys);
    } while (!leader.applyEntrySlice(new ByteReader(laterEntry)));

    assertThat(sliceCount).isGreaterThan(4);
    assertThat(listIntKeys(leader)).containsExactlyInAnyOrder(-1, 0);
    assertThat(leader.getStore().getContexts()).filteredOn(key -> !key.isSystem()).hasSize(1);
  }

  @Test
  void largeRollbackEndsBeforeTheNextTerm() {
    var _ = loseLeadershipAfterLargeWrite();

    leader.onLeadershipAcquired(this, 2);

    assertThat(listIntKeys(leader)).containsExactly(-1);
  }

  @Test
  void largeRollbackDoesNotChangeClearedState() {
    byte[] laterEntry = loseLeadershipAfterLargeWrite();

    leader.clearState();
    leader.applyEntry(new ByteReader(laterEntry));

    assertThat(listIntKeys(leader)).containsExactly(0);
  }

  /** Each of two queues moves by twice as many bytes as the snapshot copies meanwhile. */
  @Test
  void snapshotDoesNotFollowTheTailsOfQueues() {
    leader.onLeadershipAcquired(this, 1);
    int queueLength = 1_000;
    int tailIndex = 0;
    while (tailIndex < queueLength) {
      advanceQueues(tailIndex++, queueLength);
    }
    commitWrites();

    ReplicatedStore restored = new ReplicatedStore(this, this);
    SnapshotCursor cursor = leader.openSnapshot();
    for (byte[] chunk = cursor.readChunk(4_000); chunk != null; chunk = cursor.readChunk(4_000)) {
      restored.restoreChunk(chunk);
      assertThat(restored.getStore().getByteCount())
          .isLessThan(follower.getStore().getByteCount() * 11 / 10);
      for (int count = 0; count < 8; count++) {
        advanceQueues(tailIndex++, queueLength);
      }
      log.appendOpenEntry();
      committed.add(commitEntry());
    }
    committed.forEach(entry -> restored.applyEntry(new ByteReader(entry)));

    assertThat(restored.getStore().getAllUnits(CONTEXT))
        .map(unit -> ByteBuffer.wrap(unit.key()))
        .isEqualTo(
            follower.getStore().getAllUnits(CONTEXT).stream()
                .map(unit -> ByteBuffer.wrap(unit.key()))
                .toList());
  }

  @Test
  void snapshotKeepsTheLastUnitsIfTheirRemovalIsUndone() {
    leader.onLeadershipAcquired(this, 1);
    writeUnits(200, 20_000);
    commitWrites();
    for (int index = 190; index < 200; index++) {
      log.writeUnit(CONTEXT, new byte[] {(byte) index}, null);
    }

    ReplicatedStore restored = new ReplicatedStore(this, this);
    SnapshotCursor cursor = leader.openSnapshot();
    for (int chunkCount = 0; chunkCount < 100; chunkCount++) {
      restored.restoreChunk(cursor.readChunk(4_000));
    }
    loseLeadership();
    for (byte[] chunk = cursor.readChunk(); chunk != null; chunk = cursor.readChunk()) {
      restored.restoreChunk(chunk);
    }

    assertThat(listUnits(restored)).hasSize(200);
  }

  @Test
  void snapshotOmitsTheLeadersUncommittedWrites() {
    leader.onLeadershipAcquired(this, 1);
    log.writeUnit(CONTEXT, new byte[1], new byte[1]);
    follower.restoreChunk(leader.openSnapshot().readChunk());

    assertThat(listUnits(follower)).isEmpty();
  }

  @Test
  void additionsToACounterAreReplicatedOrUndone() {
    byte[] key = UnitKeys.createFieldKey(1);
    leader.onLeadershipAcquired(this, 1);
    log.addToCounter(CONTEXT, key, 0, key.length, 60);
    log.addToCounter(CONTEXT, key, 0, key.length, 40);
    commitWrites();
    log.addToCounter(CONTEXT, key, 0, key.length, -101);
    assertThat(CounterCodec.decode(leader.getStore().getValue(CONTEXT, key))).isEqualTo(-1);
    loseLeadership();

    assertThat(CounterCodec.decode(leader.getStore().getValue(CONTEXT, key))).isEqualTo(100);
    assertThat(CounterCodec.decode(follower.getStore().getValue(CONTEXT, key))).isEqualTo(100);
  }

  @Test
  void uncommittedWritesDoNotEnlargeAChunk() {
    leader.onLeadershipAcquired(this, 1);
    writeUnits(100, 20_000);
    commitWrites();
    for (int index = 0; index < 100; index++) {
      log.writeUnit(CONTEXT, new byte[] {(byte) index}, index < 80 ? null : new byte[1]);
    }

    ReplicatedStore restored = new ReplicatedStore(this, this);
    SnapshotCursor cursor = leader.openSnapshot();
    for (byte[] chunk = cursor.readChunk(); chunk != null; chunk = cursor.readChunk()) {
      assertThat(chunk.length).isLessThan(100_000);
      restored.restoreChunk(chunk);
    }

    assertThat(listUnits(restored)).hasSize(100).isEqualTo(listUnits(follower));
  }

  /** A backup depends on this, since it does not replay the entries that precede a chunk. */
  @Test
  void chunksOfLargeContextsHaveExactlyTheCommittedValues() {
    leader.onLeadershipAcquired(this, 1);
    for (int round = 0; round < 200; round++) {
      ReplicatedStore restored = new ReplicatedStore(this, this);
      SnapshotCursor cursor = leader.openSnapshot();
      for (byte[] chunk = cursor.readChunk(); chunk != null; chunk = cursor.readChunk()) {
        restored.restoreChunk(chunk);
        assertThat(listUnits(follower).entrySet().containsAll(listUnits(restored).entrySet()))
            .as("every restored unit is committed")
            .isTrue();
        for (int count = random.nextInt(300); count > 0; count--) {
          log.writeUnit(
              new ContextKey(1000, "c" + random.nextInt(2)),
              new byte[] {(byte) random.nextInt(250)},
              random.nextInt(3) == 0 ? null : new byte[random.nextInt(1_500)]);
        }
        log.appendOpenEntry();
        while (!uncommitted.isEmpty() && random.nextInt(3) > 0) {
          restored.applyEntry(new ByteReader(commitEntry()));
        }
      }
      assertThat(listUnits(restored)).isEqualTo(listUnits(follower));
      writeUnits(1, round);
    }
    assertThat(follower.getStore().getByteCount()).as("several chunks").isGreaterThan(200_000);
  }

  @Test
  void snapshotCopiesLargeValuesOnlyAFewTimes() {
    leader.onLeadershipAcquired(this, 1);
    writeUnits(100, 100_000);
    commitWrites();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    SnapshotCursor cursor = leader.openSnapshot();
    long snapshotBytes = 0;
    for (byte[] chunk = cursor.readChunk(); chunk != null; chunk = cursor.readChunk()) {
      snapshotBytes += chunk.length;
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8 * snapshotBytes);
  }

  @Test
  void chunksOfSmallRowsKeepTheirTargetSizeAndHaveTheCommittedValues() {
    leader.onLeadershipAcquired(this, 1);
    List<ContextKey> contexts = new ArrayList<>();
    for (int index = 0; index < 2_000; index++) {
      contexts.add(new ContextKey(1000, "c".repeat(index % 40) + index));
      writeRandomUnits(contexts.getLast());
    }
    commitWrites();
    for (int index = 0; index < contexts.size(); index += 7) {
      writeRandomUnits(contexts.get(index));
    }

    ReplicatedStore restored = new ReplicatedStore(this, this);
    SnapshotCursor cursor = leader.openSnapshot();
    for (byte[] chunk = cursor.readChunk(4_000); chunk != null; chunk = cursor.readChunk(4_000)) {
      assertThat(chunk.length).isLessThan(6_000);
      restored.restoreChunk(chunk);
    }

    for (ContextKey context : contexts) {
      assertThat(restored.getStore().getAllUnits(context))
          .isNotEmpty()
          .usingRecursiveFieldByFieldElementComparator()
          .containsExactlyElementsOf(follower.getStore().getAllUnits(context));
    }
  }

  /** The keys have one-byte and five-byte length prefixes in a page, and values may be empty. */
  private void writeRandomUnits(ContextKey context) {
    for (int keyLength : new int[] {1, 9, 300}) {
      byte[] value = new byte[random.nextInt(30)];
      random.nextBytes(value);
      log.writeUnit(context, new byte[keyLength], value);
    }
  }

  private void advanceQueues(int tailIndex, int queueLength) {
    for (byte queue = 1; queue <= 2; queue++) {
      log.writeUnit(
          CONTEXT, ByteBuffer.allocate(5).put(queue).putInt(tailIndex).array(), new byte[1_000]);
      if (tailIndex >= queueLength) {
        log.writeUnit(
            CONTEXT,
            ByteBuffer.allocate(5).put(queue).putInt(tailIndex - queueLength).array(),
            null);
      }
    }
  }

  private void writeUnits(int unitCount, int valueBytes) {
    for (int index = 0; index < unitCount; index++) {
      log.writeUnit(CONTEXT, new byte[] {(byte) index}, new byte[valueBytes]);
    }
  }

  private void runSteps() {
    for (int step = 0; step < 200; step++) {
      int choice = random.nextInt(100);
      if (choice < 70) {
        byte[] value = new byte[random.nextInt(16_000)];
        log.writeUnit(
            new ContextKey(1000, "c" + random.nextInt(60)),
            new byte[] {(byte) random.nextInt(2)},
            random.nextBoolean() ? null : value);
      } else if (choice < 85) {
        log.runAfterCommit(() -> {});
        flushTasks.remove().run();
      } else if (choice == 99) {
        loseLeadership();
        leader.onLeadershipAcquired(this, 1);
      } else if (!uncommitted.isEmpty()) {
        committed.add(commitEntry());
      }
    }
  }

  /** Commits the key -1, and returns the first uncommitted entry, which writes the key 0. */
  private byte[] loseLeadershipAfterLargeWrite() {
    leader.onLeadershipAcquired(this, 1);
    log.writeUnit(CONTEXT, createIntKey(-1), new byte[1]);
    commitWrites();
    log.writeUnit(CONTEXT, createIntKey(0), new byte[1]);
    log.appendOpenEntry();
    byte[] firstEntry = uncommitted.element();
    log.writeUnit(SystemContexts.DECISIONS, createIntKey(0), new byte[1]);
    log.writeUnit(CONTEXT, createIntKey(-1), null);
    log.writeUnit(CONTEXT, createIntKey(0), null);
    for (int index = 0; index < 50_000; index++) {
      log.writeUnit(new ContextKey(1000, "c" + index), createIntKey(0), new byte[1]);
    }
    log.writeUnit(CONTEXT, createIntKey(1), new byte[1]);
    loseLeadership();
    return firstEntry;
  }

  private static byte[] createIntKey(int number) {
    return new byte[] {1, (byte) number};
  }

  private static List<Integer> listIntKeys(ReplicatedStore replica) {
    return replica.getStore().getAllUnits(CONTEXT).stream()
        .map(unit -> (int) unit.key()[1])
        .toList();
  }

  private static Map<String, Integer> listUnits(ReplicatedStore replica) {
    Map<String, Integer> lengths = new TreeMap<>();
    for (ContextKey context : replica.getStore().getContexts()) {
      replica
          .getStore()
          .getAllUnits(context)
          .forEach(unit -> lengths.put(context + "/" + unit.key()[0], unit.value().length));
    }
    return lengths;
  }
}
