package dev.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private record FrameCopier(ByteWriter output) implements FrameDecoder.Listener {
    @Override
    public int getMaxPayloadBytes() {
      return 200;
    }

    @Override
    public void handleFrame(int type, ByteReader payload) {
      int length = payload.getRemaining();
      output.writeInt(length).writeByte(type).writeRaw(payload.readRaw(length));
    }
  }

  @Test
  void decodesSameFramesForAnySegmentation() {
    SplittableRandom random = new SplittableRandom(1);
    FrameCopier expected = new FrameCopier(new ByteWriter());
    for (int index = 0; index < 5_000; index++) {
      byte[] payload = new byte[random.nextInt(random.nextBoolean() ? 4 : 201)];
      random.nextBytes(payload);
      expected.handleFrame(random.nextInt(256), new ByteReader(payload));
    }
    ByteReader stream = new ByteReader(expected.output().toByteArray());
    FrameCopier actual = new FrameCopier(new ByteWriter());
    FrameDecoder decoder = new FrameDecoder();
    while (stream.hasRemaining()) {
      int length =
          Math.min(stream.getRemaining(), random.nextInt(1, random.nextBoolean() ? 5 : 500));
      byte[] segment = Arrays.copyOf(stream.readRaw(length), 500);
      decoder.decodeFrames(segment, length, actual);
      // Connections share their read buffer.
      Arrays.fill(segment, (byte) -1);
    }
    assertThat(actual.output().toByteArray()).isEqualTo(expected.output().toByteArray());
    assertThat(decoder.getIncompleteFrameBytes()).isZero();
  }
}
