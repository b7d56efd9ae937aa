package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EntryCacheTest {
  private final BufferPool buffers = new BufferPool();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void keepsEveryCachedEntryIntactWhileCachesShareRecycledArrays() {
    List<EntryCache> caches = List.of(new EntryCache(buffers), new EntryCache(buffers));
    List<List<byte[]>> expectedLogs = List.of(new ArrayList<>(), new ArrayList<>());
    for (int step = 0; step < 3_000; step++) {
      EntryCache cache = caches.get(step % 2);
      List<byte[]> expectedLog = expectedLogs.get(step % 2);
      long index = random.nextLong(cache.getBaseIndex(), cache.getLastIndex() + 1);
      switch (random.nextInt(24)) {
        case 0 -> cache.evictThrough(index);
        case 1 -> {
          cache.truncateAfter(index);
          expectedLog.subList((int) index, expectedLog.size()).clear();
        }
        default -> {
          byte[] data = new byte[random.nextInt(1, 2 << random.nextInt(step % 50 == 0 ? 20 : 12))];
          random.nextBytes(data);
          expectedLog.add(data.clone());
          cache.appendEntry(new Entry(1, false, data));
          Arrays.fill(data, (byte) 0);
        }
      }
      for (index = cache.getBaseIndex() + 1; index <= cache.getLastIndex(); index++) {
        assertThat(
                Arrays.mismatch(cache.getEntry(index).copyData(), expectedLog.get((int) index - 1)))
            .isEqualTo(-1);
      }
    }
  }

  @Test
  void poolReusesAnArrayThatIsAtMostAQuarterTooLong() {
    for (int length = 64; length <= 256 << 10; length += 1 + length / 100) {
      byte[] buffer = buffers.acquireBuffer(length);
      assertThat(buffer.length).isBetween(length, length + length / 4);
      buffers.releaseBuffer(buffer);
      assertThat(buffers.acquireBuffer(length)).isSameAs(buffer);
    }
  }
}
