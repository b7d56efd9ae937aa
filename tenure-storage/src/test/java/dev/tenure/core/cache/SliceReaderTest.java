package dev.tenure.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SliceReaderTest {
  private static final int UNIT_COUNT = 3 * SliceReader.MAX_ANSWER_UNITS + 5;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersAreBoundedAndTogetherCoverTheRead(boolean isDescending) {
    UnitStore store = new UnitStore();
    for (int index = 0; index < UNIT_COUNT; index++) {
      store.putValue(
          SystemContexts.OUTBOX, ByteBuffer.allocate(4).putInt(index).array(), new byte[1]);
    }
    List<RangeRead> reads =
        List.of(
            new RangeRead(
                SystemContexts.OUTBOX,
                UnitKeys.MIN,
                UnitKeys.MAX,
                isDescending,
                Integer.MAX_VALUE));
    List<Integer> indexes = new ArrayList<>();

    while (!reads.isEmpty()) {
      SliceReader.Answer answer = SliceReader.answerReads(store, reads);
      assertThat(answer.slices()).hasSize(1);
      Slice slice = answer.slices().getFirst();
      assertThat(slice.units()).hasSizeLessThanOrEqualTo(SliceReader.MAX_ANSWER_UNITS);
      slice.units().forEach(unit -> indexes.add(ByteBuffer.wrap(unit.key()).getInt()));
      reads = answer.remainingReads();
    }

    assertThat(indexes.stream().sorted().toList())
        .isEqualTo(IntStream.range(0, UNIT_COUNT).boxed().toList());
  }

  @Test
  void largeValuesAreDividedAmongAnswers() {
    UnitStore store = new UnitStore();
    for (int index = 0; index < 50; index++) {
      store.putValue(SystemContexts.OUTBOX, new byte[] {(byte) index}, new byte[100_000]);
    }
    List<RangeRead> reads =
        List.of(new RangeRead(SystemContexts.OUTBOX, UnitKeys.MIN, UnitKeys.MAX, false, 100));
    int unitCount = 0;

    while (!reads.isEmpty()) {
      SliceReader.Answer answer = SliceReader.answerReads(store, reads);
      assertThat(answer.slices().getFirst().units()).hasSizeLessThan(10);
      unitCount += answer.slices().getFirst().units().size();
      reads = answer.remainingReads();
    }

    assertThat(unitCount).isEqualTo(50);
  }
}
