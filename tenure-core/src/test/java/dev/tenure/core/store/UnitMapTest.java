package dev.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnitMapTest {
  private static final HexFormat HEX = HexFormat.of();

  private final Random random = new Random(7);
  private int prefixLength;

  /** The lengths put the distinguishing bytes before, across and after the words of the index. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6, 14, 20})
  void behavesLikeASortedMap(int commonPrefixLength) {
    prefixLength = commonPrefixLength;
    compareWithSortedMap(new UnitMap(SystemContexts.OUTCOMES));
  }

  @Test
  void hashedUnitsBehaveLikeASortedMap() {
    compareWithSortedMap(new HashedUnits(SystemContexts.PREPARES));
  }

  @Test
  void growsAndEmptiesAnIndexOfThreeLevels() {
    List<byte[]> keys = new ArrayList<>();
    for (int number = 0; number < 10_000; number++) {
      keys.add(UnitKeys.createFieldKey(number));
    }
    List<byte[]> sortedKeys = List.copyOf(keys);
    UnitMap units = new UnitMap(SystemContexts.OUTCOMES);
    Collections.shuffle(keys, random);
    keys.forEach(key -> units.putValue(key, new byte[300]));
    assertThat(
            units.scanUnits(UnitKeys.MIN, UnitKeys.MAX, true, Integer.MAX_VALUE).stream()
                .map(unit -> HEX.formatHex(unit.key()))
                .toList())
        .isEqualTo(sortedKeys.reversed().stream().map(HEX::formatHex).toList());
    Collections.shuffle(keys, random);
    keys.forEach(key -> assertThat(units.putValue(key, null)).hasSize(300));
    assertThat(units.scanUnits(UnitKeys.MIN, UnitKeys.MAX, false, 1)).isEmpty();
  }

  private void compareWithSortedMap(UnitTable actual) {
    TreeMap<byte[], byte[]> expected = new TreeMap<>(UnitKeys.ORDER);
    for (int step = 0; step < 40_000; step++) {
      byte[] key = createKey();
      // Alternating phases grow the map and then empty most of its pages.
      byte[] value = random.nextInt(10) < (step / 5_000 % 2 == 0 ? 2 : 10) ? null : createValue();
      assertThat(actual.putValue(key, value))
          .isEqualTo(value == null ? expected.remove(key) : expected.put(key, value));
      byte[] from = createKey();
      byte[] to = createKey();
      assertThat(actual.getValue(from)).isEqualTo(expected.get(from));
      if (step % 8 == 0 && UnitKeys.compare(from, to) <= 0) {
        boolean isDescending = random.nextBoolean();
        int limit = 1 + random.nextInt(60);
        NavigableMap<byte[], byte[]> range = expected.subMap(from, true, to, false);
        assertThat(
                actual.scanUnits(from, to, isDescending, limit).stream()
                    .map(unit -> HEX.formatHex(unit.key()))
                    .toList())
            .isEqualTo(
                (isDescending ? range.descendingKeySet() : range.keySet())
                    .stream().limit(limit).map(HEX::formatHex).toList());
      }
    }
    expected.keySet().forEach(key -> actual.putValue(key, null));
    assertThat(actual.getByteCount()).isZero();
  }

  private byte[] createKey() {
    byte[] key = new byte[prefixLength + 1 + random.nextInt(3)];
    for (int index = prefixLength; index < key.length; index++) {
      key[index] = (byte) (random.nextInt(10) * 25);
    }
    return key;
  }

  private byte[] createValue() {
    byte[] value =
        new byte
            [random.nextInt(20) == 0
                ? 250 + random.nextInt(1 << random.nextInt(14))
                : random.nextInt(20)];
    random.nextBytes(value);
    return value;
  }
}
