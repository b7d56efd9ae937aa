package dev.tenure.core.store;

import static dev.tenure.core.unit.SystemContexts.OUTCOMES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.request.OutcomeKeys;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeUnitsTest {
  private final StorageMeter meter = StorageMeter.createUnlimited();
  private final UnitStore store = new UnitStore(meter, StoreLayout.DEFAULT);
  private final RowCursor cursor = store.openCursor(OUTCOMES);
  private final NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
  private final Random random = new Random(1);

  /** The larger counts of sessions share slots, and exceed the memory for resident ones. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20, 600})
  void behavesLikeASortedMapWhileSessionsAreAdmittedAndEvicted(int sessionCount) {
    long[] sequences = new long[sessionCount];
    int residentStepCount = 0;
    for (int step = 0; step < 60_000; step++) {
      int session = random.nextInt(1 + random.nextInt(sessionCount));
      long sequence = ++sequences[session];
      byte[] key = createKey(session, sequence + random.nextInt(20));
      putValue(key, random.nextInt(20) == 0 ? null : createValue());
      if (random.nextInt(8) == 0) {
        acknowledgeOutcomes(session, Math.max(0, sequence - random.nextInt(30)));
      }
      compareValue(createKey(session, sequence + random.nextInt(20)));
      compareValue(OutcomeKeys.getSessionKey(key));
      residentStepCount += isResident(key) ? 1 : 0;
      if (step % 5_000 == 0) {
        store.checkInvariants();
        assertThat(store.getUnitCount(OUTCOMES)).isEqualTo(model.size());
        assertThat(store.getByteCount(OUTCOMES)).isEqualTo(store.getByteCount());
        compareUnits(store.getAllUnits(OUTCOMES), model.entrySet());
      }
    }
    assertThat(residentStepCount).isBetween(2_000, 59_900);

    List.copyOf(model.keySet()).forEach(key -> putValue(key, null));
    assertThat(meter.getUsedBytes()).isLessThan(1_000);
  }

  @Test
  void sessionThatStopsAcknowledgingReturnsToTheTableAndIsMetered() {
    byte[] sessionKey = OutcomeKeys.getSessionKey(createKey(0, 1));
    putValue(sessionKey, new byte[2]);
    assertThat(isResident(sessionKey)).isTrue();

    for (int sequence = 1; sequence < 20_000; sequence++) {
      putValue(createKey(0, sequence), new byte[40]);
      assertThat(meter.getUsedBytes()).isGreaterThan(50L * sequence);
    }

    assertThat(isResident(sessionKey)).isFalse();
    compareUnits(store.getAllUnits(OUTCOMES), model.entrySet());
  }

  @Test
  void seekFindsTheUnitsOfAResidentSession() {
    byte[] key = createKey(0, 1);
    putValue(key, new byte[1]);
    putValue(OutcomeKeys.getSessionKey(key), new byte[2]);
    assertThat(isResident(key)).isTrue();

    assertThat(cursor.seekUnit(UnitKeys.MIN, 0, 0)).isTrue();
    assertThat(cursor.advance()).isTrue();
    assertThat(cursor.getKeyLength()).isEqualTo(key.length);
  }

  private void acknowledgeOutcomes(int session, long floor) {
    byte[] from = createKey(session, 0);
    byte[] to = createKey(session, floor);
    int limit = 1 + random.nextInt(40);
    List<Unit> units = store.scanUnits(OUTCOMES, from, to, false, limit);
    compareUnits(units, model.subMap(from, to).entrySet().stream().limit(limit).toList());
    putValue(OutcomeKeys.getSessionKey(from), createValue());
    units.forEach(unit -> putValue(unit.key(), null));
  }

  private void putValue(byte[] key, byte[] value) {
    ByteWriter undo = new ByteWriter();
    store.applyWrite(WriteReader.ofWrite(OUTCOMES, key, value), undo);
    assertThat(new ByteReader(undo.toByteArray()).readNullableBytes())
        .isEqualTo(value == null ? model.remove(key) : model.put(key, value));
  }

  private void compareValue(byte[] key) {
    assertThat(store.getValue(OUTCOMES, key)).isEqualTo(model.get(key));
    assertThat(cursor.findUnit(key, 0, key.length) ? cursor.copyValue() : null)
        .isEqualTo(model.get(key));
  }

  private static void compareUnits(
      List<Unit> actual, Collection<Map.Entry<byte[], byte[]>> expected) {
    assertThat(actual.stream().map(Unit::key).toArray())
        .isEqualTo(expected.stream().map(Map.Entry::getKey).toArray());
    assertThat(actual.stream().map(Unit::value).toArray())
        .isEqualTo(expected.stream().map(Map.Entry::getValue).toArray());
  }

  private boolean isResident(byte[] key) {
    return store.findSession(OUTCOMES, key, 0, key.length) != null;
  }

  private byte[] createValue() {
    byte[] value = new byte[random.nextInt(random.nextInt(1_000) == 0 ? 2_000 : 30)];
    random.nextBytes(value);
    return value;
  }

  private static byte[] createKey(int session, long sequence) {
    return OutcomeKeys.createKey(new RequestId(0, new UUID(-1, session), sequence, /* epoch= */ 0));
  }
}
