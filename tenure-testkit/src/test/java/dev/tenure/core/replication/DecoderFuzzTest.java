package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Message;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Arbitrary bytes either decode to something that survives a round trip, or are malformed. */
final class DecoderFuzzTest {
  @Test
  void messageDecoderAcceptsOrRejectsCleanly() {
    assertThat(fuzzDecoder(Envelope::readFrom, envelope -> envelope.body().getClass()))
        .hasSize(RaftMessage.Kind.values().length);
  }

  @Test
  void recordDecoderAcceptsOrRejectsCleanly() {
    assertThat(fuzzDecoder(LogRecord::readFrom, LogRecord::getClass))
        .hasSize(LogRecord.Kind.values().length);
  }

  /** Returns the types that were decoded. */
  private static <T extends Message> Set<Class<?>> fuzzDecoder(
      Function<ByteReader, T> decoder, Function<T, Class<?>> getType) {
    RandomGenerator random = new SplittableRandom(1);
    Set<Class<?>> decodedTypes = new HashSet<>();
    for (int trial = 0; trial < 100_000; trial++) {
      byte[] input = new byte[random.nextInt(64)];
      for (int index = 0; index < input.length; index++) {
        // Zeros are empty lists, without which a message with many lists is never decoded.
        boolean isZero = random.nextInt(4) < trial % 4;
        input[index] = (byte) (isZero ? 0 : random.nextInt(2 << random.nextInt(8)));
      }
      T decoded;
      try {
        decoded = decoder.apply(new ByteReader(input));
      } catch (MalformedDataException expected) {
        continue;
      }
      byte[] encoded = decoded.encode();
      assertThat(decoder.apply(new ByteReader(encoded)).encode()).isEqualTo(encoded);
      decodedTypes.add(getType.apply(decoded));
    }
    return decodedTypes;
  }
}
