package dev.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.ProcessResources;
import dev.tenure.core.replication.SnapshotCursor;
import dev.tenure.core.request.OutcomeKeys;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtocolRecordsTest extends ReplicatedStoreFixture {
  private static final List<ContextKey> CONTEXTS =
      List.of(
          SystemContexts.PREPARES,
          SystemContexts.DECISIONS,
          SystemContexts.COMMIT_HISTORY,
          SystemContexts.OUTCOMES);

  /** The hash of each unit's value, as the leader has written it. */
  private Map<String, Integer> writtenUnits = new HashMap<>();

  /** That map at the end of each uncommitted entry. */
  private final ArrayDeque<Map<String, Integer>> uncommittedStates = new ArrayDeque<>();

  private Map<String, Integer> committedUnits = Map.of();

  /** As in a backup, chunks and entries are applied in the order in which they were produced. */
  @Test
  void replicasAndSnapshotsMatchAModelThroughCompactionsAndRollbacks() {
    leader.onLeadershipAcquired(this, 1);
    int chunkCount = 0;
    for (int round = 0; round < 30; round++) {
      ReplicatedStore restored = new ReplicatedStore(this, this);
      runSteps(_ -> {});
      SnapshotCursor cursor = leader.openSnapshot();
      for (byte[] chunk = cursor.readChunk(8_000); chunk != null; chunk = cursor.readChunk(8_000)) {
        chunkCount++;
        assertThat(chunk.length).isLessThan(8_000 + 6_100);
        restored.restoreChunk(chunk);
        assertThat(committedUnits.entrySet().containsAll(listUnits(restored).entrySet()))
            .as("every restored unit is committed")
            .isTrue();
        runSteps(entry -> restored.applyEntry(new ByteReader(entry)));
      }
      assertThat(listUnits(restored)).isEqualTo(committedUnits);
    }
    assertThat(chunkCount).isGreaterThan(200);
  }

  @Test
  void overwrittenAndRemovedRecordsRetainBoundedMemory() {
    leader.onLeadershipAcquired(this, 1);
    for (int index = 0; index < 200_000; index++) {
      log.writeUnit(SystemContexts.COMMIT_HISTORY, createKey(index % 8_192), new byte[64]);
      log.writeUnit(SystemContexts.PREPARES, createKey(index), new byte[200]);
      log.writeUnit(SystemContexts.PREPARES, createKey(index - 50), null);
      if (index % 20 == 19) {
        commitWrites();
      }
    }

    for (ReplicatedStore replica : List.of(leader, follower)) {
      long unitBytes = replica.getStore().countProtocolBytes();
      assertThat(replica.getStore().getHeapBytes()).isBetween(unitBytes, 3 * unitBytes);
    }
  }

  @Test
  void replicasOfANodeShareTheMemoryForRemovedRecords() {
    StorageMeter meter = new StorageMeter(new ProcessResources(1), 64 << 20, () -> {});
    List<UnitStore> stores =
        Stream.generate(() -> new UnitStore(meter, StoreLayout.DEFAULT)).limit(300).toList();
    for (int index = 0; index < 200; index++) {
      for (UnitStore store : stores) {
        store.putValue(SystemContexts.PREPARES, createKey(index), new byte[200]);
        store.putValue(SystemContexts.PREPARES, createKey(index), null);
      }
    }

    assertThat(stores.stream().mapToLong(UnitStore::getMaxGrantBytes).sum()).isLessThan(2 << 20);
  }

  @ParameterizedTest
  @CsvSource({"1, 4000000", "20000, 200"})
  void removedGrantsReleaseTheirMemoryWithoutFurtherWrites(int grantCount, int valueBytes) {
    leader.onLeadershipAcquired(this, 1);
    for (int index = -100; index < grantCount; index++) {
      log.writeUnit(
          SystemContexts.PREPARES, createKey(index), new byte[index < 0 ? 10 : valueBytes]);
    }
    log.appendOpenEntry();
    for (int index = 0; index < grantCount; index++) {
      log.writeUnit(SystemContexts.PREPARES, createKey(index), null);
    }
    log.appendOpenEntry();

    commitEntry();
    assertThat(List.of(leader, follower))
        .allMatch(replica -> replica.getStore().getHeapBytes() > 3_900_000);
    commitEntry();
    assertThat(List.of(leader, follower))
        .allMatch(replica -> replica.getStore().getHeapBytes() < 400_000);
  }

  /** The unit of the epoch leaves a row without a tree, which a snapshot copies in one step. */
  @Test
  void snapshotHasTheOutcomesOfAResidentSession() {
    leader.onLeadershipAcquired(this, 1);
    log.writeUnit(SystemContexts.OUTCOMES, new byte[] {0}, new byte[1]);
    log.writeUnit(SystemContexts.OUTCOMES, createOutcomeKey(0), new byte[2]);
    log.writeUnit(SystemContexts.OUTCOMES, createOutcomeKey(30), new byte[3]);
    commitWrites();

    ReplicatedStore restored = new ReplicatedStore(this, this);
    restored.restoreChunk(leader.openSnapshot().readChunk());

    assertThat(listUnits(restored)).hasSize(3).isEqualTo(listUnits(follower));
  }

  @Test
  void snapshotHasTheDisplacementsOfEveryClassId() {
    leader.onLeadershipAcquired(this, 1);
    int recordCount = 3_000;
    for (int index = 0; index < recordCount; index++) {
      ContextKey context = new ContextKey(index % 2 == 0 ? -1 : 1_000, "c" + index);
      log.writeUnit(SystemContexts.DISPLACEMENTS, context.encode(), new byte[100]);
    }
    log.endAtomicWrites();
    log.appendOpenEntry();
    while (!uncommitted.isEmpty()) {
      commitEntry();
    }

    ReplicatedStore restored = new ReplicatedStore(this, this);
    SnapshotCursor cursor = leader.openSnapshot();
    for (byte[] chunk = cursor.readChunk(8_000); chunk != null; chunk = cursor.readChunk(8_000)) {
      restored.restoreChunk(chunk);
    }

    assertThat(restored.getStore().getAllUnits(SystemContexts.DISPLACEMENTS)).hasSize(recordCount);
  }

  @Test
  void deferredWriterMayNotWriteRecords() {
    leader.onLeadershipAcquired(this, 1);
    log.deferWrites(() -> {
      log.writeUnit(SystemContexts.DECISIONS, createKey(1), new byte[1]);
      return true;
    });
    log.endAtomicWrites();

    assertThatIllegalStateException().isThrownBy(log::finishDeferredWrites);
  }

  private void runSteps(Consumer<byte[]> onCommitted) {
    for (int step = 0; step < 6; step++) {
      for (int count = 1 + random.nextInt(200); count > 0; count--) {
        writeRandomUnit();
      }
      log.appendOpenEntry();
      uncommittedStates.add(new HashMap<>(writtenUnits));
      while (!uncommitted.isEmpty() && random.nextInt(3) > 0) {
        onCommitted.accept(commitEntry());
        committedUnits = uncommittedStates.remove();
      }
      if (random.nextInt(20) == 0) {
        writeRandomUnit();
        loseLeadership();
        uncommittedStates.clear();
        writtenUnits = new HashMap<>(committedUnits);
        leader.onLeadershipAcquired(this, 1);
      }
    }
    // A scan evicts the resident sessions, which a snapshot must find too.
    if (random.nextBoolean()) {
      assertThat(listUnits(leader)).isEqualTo(writtenUnits);
    }
    assertThat(listUnits(follower)).isEqualTo(committedUnits);
  }

  private void writeRandomUnit() {
    ContextKey context = CONTEXTS.get(random.nextInt(CONTEXTS.size()));
    int number = random.nextInt(1 + random.nextInt(300));
    boolean isOutcome = context.equals(SystemContexts.OUTCOMES);
    byte[] key = isOutcome ? createOutcomeKey(number) : createKey(number);
    byte[] value = new byte[random.nextInt(!isOutcome && random.nextInt(40) == 0 ? 6_000 : 300)];
    random.nextBytes(value);
    if (random.nextInt(3) == 0) {
      log.writeUnit(context, key, null);
      writtenUnits.remove(formatName(context, key));
    } else {
      log.writeUnit(context, key, value);
      writtenUnits.put(formatName(context, key), Arrays.hashCode(value));
    }
  }

  private static Map<String, Integer> listUnits(ReplicatedStore replica) {
    replica.getStore().checkInvariants();
    Map<String, Integer> units = new HashMap<>();
    for (ContextKey context : replica.getStore().getContexts()) {
      for (Unit unit : replica.getStore().getAllUnits(context)) {
        units.put(formatName(context, unit.key()), Arrays.hashCode(unit.value()));
      }
    }
    return units;
  }

  private static String formatName(ContextKey context, byte[] key) {
    return context + "/" + HexFormat.of().formatHex(key);
  }

  private static byte[] createOutcomeKey(int number) {
    RequestId id = new RequestId(0, new UUID(1, number % 3), number, /* epoch= */ 0);
    byte[] key = OutcomeKeys.createKey(id);
    return number < 9 ? OutcomeKeys.getSessionKey(key) : key;
  }

  /** Four consecutive numbers give keys that differ only in their lengths, of 6 to 9 bytes. */
  private static byte[] createKey(int number) {
    return Arrays.copyOf(UnitKeys.createFieldKey(number >> 2), 6 + (number & 3));
  }
}
