package dev.tenure.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.ProcessTally;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BackupStreamTest {
  /** An event at the byte limit, together with the largest result. */
  private static final int ENTRY_BYTES = 28 << 20;

  /** A chunk that holds the logged grant of a large event. */
  private static final int CHUNK_BYTES = 20 << 20;

  @Test
  void pagesOfLargeEntriesAndChunksFitInAMessage() {
    Queue<byte[]> chunks = new ArrayDeque<>(List.of(new byte[CHUNK_BYTES], new byte[CHUNK_BYTES]));
    BackupStream stream =
        new BackupStream(_ -> chunks.poll(), 0, new ProcessTally(new AtomicLong()));
    assertThat(stream.offerEntry(new ByteReader(new byte[100]), ENTRY_BYTES)).isTrue();
    assertThat(stream.offerEntry(new ByteReader(new byte[ENTRY_BYTES]), ENTRY_BYTES)).isTrue();

    List<Integer> batchSizes = new ArrayList<>();
    BackupPage page;
    do {
      page = stream.readPage(Long.MAX_VALUE);
      assertThat(page.encode().length).isLessThan(Network.MAX_MESSAGE_BYTES);
      page.batches().forEach(batch -> batchSizes.add(batch.length));
    } while (!page.isComplete());

    assertThat(batchSizes).containsExactly(100, ENTRY_BYTES, CHUNK_BYTES, CHUNK_BYTES);
  }

  @Test
  void streamsOfANodeShareOneLimit() {
    ProcessTally usage = new ProcessTally(new AtomicLong());
    BackupStream first = new BackupStream(_ -> null, 0, usage);
    BackupStream second = new BackupStream(_ -> null, 0, usage);
    ByteReader entry = new ByteReader(new byte[1_000]);

    assertThat(first.offerEntry(entry, 1_000)).isTrue();
    assertThat(second.offerEntry(entry, 1_000)).isFalse();
    first.close();
    assertThat(second.offerEntry(entry, 1_000)).isTrue();
    var _ = second.readPage(Long.MAX_VALUE);
    assertThat(usage.getTotalBytes()).isZero();
  }
}
