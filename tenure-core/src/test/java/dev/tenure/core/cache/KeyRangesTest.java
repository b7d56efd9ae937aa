package dev.tenure.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.unit.UnitKeys;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyRangesTest {
  private static final int KEY_COUNT = 24;

  @Test
  void behavesLikeABitSet() {
    Random random = new Random(5);
    KeyRanges actual = KeyRanges.NONE;
    BitSet expected = new BitSet();
    for (int step = 0; step < 5_000; step++) {
      int from = random.nextInt(KEY_COUNT);
      int to = Math.min(KEY_COUNT, from + 1 + random.nextInt(6));
      if (random.nextBoolean()) {
        actual = actual.addRange(toKey(from), toKey(to));
        expected.set(from, to);
      } else {
        actual = actual.removeRange(toKey(from), toKey(to));
        expected.clear(from, to);
      }
      for (int index = 0; index < KEY_COUNT; index++) {
        assertThat(actual.findEnd(toKey(index)))
            .isEqualTo(expected.get(index) ? toKey(expected.nextClearBit(index)) : null);
        assertThat(actual.findStart(toKey(index + 1)))
            .isEqualTo(expected.get(index) ? toKey(expected.previousClearBit(index) + 1) : null);
      }
    }
  }

  private static byte[] toKey(int index) {
    return index == 0 ? UnitKeys.MIN : new byte[] {(byte) index};
  }
}
