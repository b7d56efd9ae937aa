package dev.tenure.core.environment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProcessTallyTest {
  @Test
  void totalIsExactForOwnPartAndWithinOneStepForAnother() {
    AtomicLong shared = new AtomicLong();
    ProcessTally writer = new ProcessTally(shared);
    ProcessTally reader = new ProcessTally(shared);
    SplittableRandom random = new SplittableRandom(1);
    long expectedBytes = 0;
    for (int step = 0; step < 10_000; step++) {
      long byteCount = Math.max(-expectedBytes, random.nextLong(-50_000, 50_000));
      writer.addBytes(byteCount);
      expectedBytes += byteCount;

      assertThat(writer.getTotalBytes()).isEqualTo(expectedBytes);
      assertThat(reader.getTotalBytes())
          .isBetween(Math.max(0, expectedBytes - ProcessTally.STEP_BYTES), expectedBytes);
    }
  }
}
