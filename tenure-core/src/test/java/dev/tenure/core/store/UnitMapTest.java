package dev.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.unit.UnitKeys;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class UnitMapTest {
  private static final HexFormat HEX = HexFormat.of();

  private final Random random = new Random(7);

  @Test
  void behavesLikeASortedMap() {
    UnitMap actual = new UnitMap();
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
    byte[] key = new byte[1 + random.nextInt(3)];
    for (int index = 0; index < key.length; index++) {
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
