package dev.tenure.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class UnitRecordsTest {
  private final UnitRecords records = new UnitRecords();
  private int root = UnitRecords.NONE;

  @Test
  void treeAgreesWithASortedMap() {
    SplittableRandom random = new SplittableRandom(1);
    for (int operationCount : new int[] {5, 30_000, 50, 2_000}) {
      TreeMap<byte[], Integer> expected = new TreeMap<>(Arrays::compareUnsigned);
      for (int operation = 0; operation < operationCount; operation++) {
        byte[] key = createKey(random);
        int nextRecord = records.getNextRecord();
        assertThat(openRecord(key, false))
            .isEqualTo(expected.computeIfAbsent(key, _ -> nextRecord));
        byte[] bound = createKey(random);
        assertThat(records.findBound(root, bound, false))
            .isEqualTo(getRecord(expected.ceilingEntry(bound)));
        assertThat(records.findBound(root, bound, true))
            .isEqualTo(getRecord(expected.lowerEntry(bound)));
      }
      expected.forEach((key, record) -> {
        assertThat(records.copyKey(record)).isEqualTo(key);
        assertThat(records.findNext(record, false)).isEqualTo(getRecord(expected.higherEntry(key)));
        assertThat(records.findNext(record, true)).isEqualTo(getRecord(expected.lowerEntry(key)));
      });
      records.clear();
      root = UnitRecords.NONE;
    }
  }

  @Test
  void unitPrecedesTheRangesThatStartAtItsKey() {
    byte[] key = {1};
    int firstRange = openRecord(key, true);
    int unit = openRecord(key, false);
    int secondRange = openRecord(key, true);
    assertThat(openRecord(key, false)).isEqualTo(unit).isEqualTo(records.findFirst(root));
    assertThat(records.findNext(unit, false)).isEqualTo(firstRange);
    assertThat(records.findNext(firstRange, false)).isEqualTo(secondRange);
  }

  /** A tree that is not rebalanced would need 10^11 comparisons. */
  @Test
  void largestRunCanAddAscendingKeysAndRetainsNoMemory() {
    for (int index = 0; index < Transaction.MAX_UNITS; index++) {
      byte[] key = new ByteWriter().writeInt(index).toByteArray();
      assertThat(records.compareKey(openRecord(key, false), key)).isZero();
    }
    records.clear();
    assertThat(records.getCapacityBytes()).isLessThan(128 << 10);
  }

  private int openRecord(byte[] key, boolean isRange) {
    int record = records.openRecord(root, key, 0, key.length, isRange);
    root = root == UnitRecords.NONE ? record : root;
    return record;
  }

  private static int getRecord(Map.Entry<byte[], Integer> entry) {
    return entry == null ? UnitRecords.NONE : entry.getValue();
  }

  /** Most bytes are zero, so that keys often differ only in length, or after their first words. */
  private static byte[] createKey(SplittableRandom random) {
    byte[] key = new byte[random.nextInt(24)];
    for (int index = 0; index < key.length; index++) {
      key[index] = (byte) (random.nextInt(5) == 0 ? random.nextInt(-1, 2) : 0);
    }
    return key;
  }
}
