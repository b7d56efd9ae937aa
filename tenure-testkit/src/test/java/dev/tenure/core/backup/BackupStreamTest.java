package dev.tenure.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Network;
import dev.tenure.testkit.simulation.SimulatedDisk;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import dev.tenure.testkit.simulation.SimulatedProcess;
import dev.tenure.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class BackupStreamTest {
  /** An event at the byte limit, together with the largest result. */
  private static final int ENTRY_BYTES = 28 << 20;

  /** A chunk that holds the logged grant of a large event. */
  private static final int CHUNK_BYTES = 20 << 20;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = new SimulatedProcess(simulation);
  private final SimulatedDisk disk = new SimulatedDisk(simulation);
  private final BackupSpools spools =
      new BackupSpools(
          new SimulatedNetwork(simulation).attachProcess(process, new Address("node", 1)),
          disk.attachProcess(process),
          Long.MAX_VALUE);
  private final List<String> failures = new ArrayList<>();

  @Test
  void pagesOfLargeEntriesAndChunksFitInAMessage() {
    BackupStream stream = openStream(Long.MAX_VALUE, new byte[CHUNK_BYTES], new byte[CHUNK_BYTES]);
    addEntries(stream, 100, ENTRY_BYTES);
    simulation.runFor(Duration.ofSeconds(10));

    stream.sealAt(2);

    assertThat(readBatchSizes(stream)).containsExactly(100, ENTRY_BYTES, CHUNK_BYTES, CHUNK_BYTES);
  }

  @Test
  void streamEndsAtItsCutAndLeavesNothingBehind() {
    BackupStream stream = openStream(Long.MAX_VALUE, new byte[7]);
    simulation.runFor(Duration.ofSeconds(1));
    addEntries(stream, 1, 2, 3, 1 << 20, 5);

    stream.sealAt(2);
    addEntries(stream, 6);

    assertThat(readBatchSizes(stream)).containsExactly(7, 1, 2);
    assertThat(disk.listFiles()).isEmpty();
    assertThat(spools.fileBytes).isZero();
    assertThat(spools.backlogUsage.getTotalBytes()).isZero();
  }

  @Test
  void streamsOfANodeShareOneLimitWhileItsDiskStalls() {
    int entryBytes = 100_000;
    disk.setHealth(SimulatedDisk.Health.STALLED);
    BackupStream first = openStream(entryBytes);
    BackupStream second = openStream(entryBytes);
    BackupStream third = openStream(entryBytes);

    addEntries(first, entryBytes);
    assertThat(failures).isEmpty();
    addEntries(second, entryBytes);
    assertThat(failures).singleElement().asString().contains("disk lags");
    first.close();
    addEntries(third, entryBytes);
    disk.setHealth(SimulatedDisk.Health.WORKING);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(failures).hasSize(1);
    assertThat(third.hasAllChunks()).isTrue();
    assertThat(spools.backlogUsage.getTotalBytes()).isZero();
  }

  private BackupStream openStream(long maxBacklogBytes, byte[]... chunks) {
    Queue<byte[]> queue = new ArrayDeque<>(List.of(chunks));
    AtomicReference<BackupStream> stream = new AtomicReference<>();
    stream.set(
        new BackupStream(
            spools,
            0,
            _ -> queue.poll(),
            0,
            () -> maxBacklogBytes,
            reason -> {
              failures.add(reason);
              stream.get().close();
            }));
    return stream.get();
  }

  private static void addEntries(BackupStream stream, int... sizes) {
    for (int size : sizes) {
      stream.addEntry(new ByteReader(new byte[size]));
    }
  }

  private List<Integer> readBatchSizes(BackupStream stream) {
    List<Integer> batchSizes = new ArrayList<>();
    BackupPage page;
    do {
      AtomicReference<AdminResult> result = new AtomicReference<>();
      stream.readPage(result::set);
      simulation.runFor(Duration.ofSeconds(10));
      assertThat(result.get().body().length).isLessThan(Network.MAX_MESSAGE_BYTES);
      page = BackupPage.readFrom(new ByteReader(result.get().body()));
      page.batches().forEach(batch -> batchSizes.add(batch.length));
    } while (!page.isComplete());
    return batchSizes;
  }
}
