package dev.tenure.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VarLongTest {
  @Test
  void decodesEveryWidthInPlaceWhateverFollowsIt() {
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      long value = random.nextLong() >>> random.nextInt(Long.SIZE);
      byte[] suffix = new byte[random.nextInt(10)];
      random.nextBytes(suffix);
      byte[] data = new ByteWriter().writeByte(-1).writeVarLong(value).writeRaw(suffix).takeBytes();

      assertThat(ByteReader.decodeVarLong(data, 1)).isEqualTo(value);
      int length = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
      assertThat(ByteWriter.measureVarLong(value)).isEqualTo(length);
      assertThat(new ByteWriter(length).writeVarLong(value).getBuffer())
          .isEqualTo(Arrays.copyOfRange(data, 1, data.length - suffix.length));
      assertThat(ByteReader.findVarLongEnd(data, 1)).isEqualTo(data.length - suffix.length);
    }
  }
}
