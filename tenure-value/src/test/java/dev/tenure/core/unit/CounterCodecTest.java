package dev.tenure.core.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.codec.MalformedDataException;
import org.junit.jupiter.api.Test;

class CounterCodecTest {
  @Test
  void markerOfASplitCounterIsNoNumber() {
    byte[] marker = SplitCounter.divideRange(1, 50, 0, 100, 2).encode();
    assertThatThrownBy(() -> CounterCodec.decode(marker))
        .isInstanceOf(MalformedDataException.class);
    assertThat(Guard.holdsFor(new Guard.Interval(Long.MIN_VALUE, Long.MAX_VALUE), marker))
        .isFalse();
  }
}
