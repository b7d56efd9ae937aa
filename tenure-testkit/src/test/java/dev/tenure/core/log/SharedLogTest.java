package dev.tenure.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.environment.Counters;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class SharedLogTest {
  private static final int SEGMENT_BYTES = 1_024;
  private static final int LARGE_RECORD_BYTES = 10 * SEGMENT_BYTES;

  private final List<String> appended = new ArrayList<>();
  private final List<String> acknowledged = new ArrayList<>();
  private DiskFixture fixture = new DiskFixture(0);
  private long syncPauseNs;

  @Test
  void recordsOfOneIterationShareOneSync() throws IOException {
    SharedLog log = openLog();
    for (int count = 0; count < 100; count++) {
      appendRecord(log, 10);
    }
    fixture.completeOperations();

    assertThat(acknowledged).hasSize(100).isEqualTo(readRecords());
    assertThat(fixture.environment.counters().getValues()).containsEntry("log.syncs", 1L);
  }

  @Test
  void pauseAfterEachSyncPutsMoreRecordsInTheNext() throws IOException {
    writeRandomLog(0);
    long unpacedSyncCount = fixture.environment.counters().getCounter("log.syncs").getValue();
    syncPauseNs = 5_000_000;
    writeRandomLog(0);

    assertThat(fixture.environment.counters().getCounter("log.syncs").getValue())
        .isLessThan(unpacedSyncCount / 2);
  }

  @Test
  void idleLogPreallocatesInProportionToItsFramesUpToItsWorkingSize() throws IOException {
    SharedLog log = openLog();
    appendRecords(log, 5);
    assertThat(preallocateRepeatedly(log, 12)).isEqualTo(12);
    assertThat(preallocateRepeatedly(log, 1_000)).isBetween(19, 20);

    appendRecords(log, 12);
    assertThat(fixture.disk.listFiles()).hasSizeLessThanOrEqualTo(20);
    assertThat(readRecords()).hasSize(17).isEqualTo(acknowledged);
  }

  @Test
  void busyLogPreallocatesOnlyItsSpareSegments() throws IOException {
    SharedLog log = openLog();
    for (int count = 0; count < 10; count++) {
      appendRecord(log, 900);
      fixture.simulation.runFor(Duration.ofMillis(100));
      log.preallocateIfIdle(Long.MAX_VALUE);
    }
    fixture.completeOperations();

    assertThat(fixture.disk.listFiles()).hasSize(10 + 2);
  }

  @Test
  void powerLossKeepsAPrefixWithEveryAcknowledgedRecord() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      writeRandomLog(seed);
      fixture.restartProcess();
      fixture.device.losePower();

      List<String> recovered = readRecords();
      assertThat(recovered)
          .containsAll(acknowledged)
          .isEqualTo(appended.subList(0, recovered.size()));
      assertThat(RecoveredLog.readFrom(fixture.disk, SEGMENT_BYTES).isProvenComplete()).isFalse();
    }
  }

  @Test
  void recordsRecoveredFromThePageCacheAreSyncedBeforeTheNextAcknowledgment() throws IOException {
    for (int seed = 0; seed < 100; seed++) {
      writeRandomLog(seed);
      fixture.restartProcess();
      assertThat(RecoveredLog.readFrom(fixture.disk, SEGMENT_BYTES).isProvenComplete()).isTrue();
      List<String> recovered = readRecords();
      appendRecord(openLog(), 0);
      fixture.completeOperations();
      fixture.device.losePower();

      assertThat(readRecords()).containsAll(recovered);
    }
  }

  @Test
  void corruptionYieldsOnlyWrittenRecordsAndNeverPassesAsComplete() throws IOException {
    int lossCount = 0;
    for (int seed = 0; seed < 1_000; seed++) {
      writeRandomLog(seed);
      fixture.completeOperations();
      RandomGenerator random = fixture.simulation.splitRandom();
      List<String> files = fixture.disk.listFiles();
      // Bytes copied from the log are more likely than random ones to resemble a frame.
      byte[] garbage =
          fixture.disk.readBlocking(
              files.get(random.nextInt(files.size())), 0, random.nextInt(1, 400));
      if (random.nextBoolean()) {
        random.nextBytes(garbage);
      }
      fixture.overwriteBytes(
          files.get(random.nextInt(files.size())),
          Math.max(0, random.nextInt(-200, SEGMENT_BYTES)),
          garbage);

      List<String> recovered = readRecords();
      assertThat(recovered).isEqualTo(appended.stream().filter(recovered::contains).toList());
      if (!recovered.equals(appended)) {
        assertThat(RecoveredLog.readFrom(fixture.disk, SEGMENT_BYTES).isProvenComplete()).isFalse();
        lossCount++;
      }
    }
    assertThat(lossCount).isGreaterThan(300);
  }

  @Test
  void failedSyncAcknowledgesNothingUntilTheFrameIsRewritten() throws IOException {
    SharedLog log = writeRandomLog(0);
    fixture.completeOperations();
    fixture.device.setHealth(SimulatedDisk.Health.FAILING_SYNCS);
    appendRecord(log, 0);
    fixture.completeOperations();
    assertThat(acknowledged).doesNotContain(appended.getLast());
    assertThat(log.getHealth()).isEqualTo(DiskHealth.FAILED);

    fixture.device.setHealth(SimulatedDisk.Health.WORKING);
    fixture.completeOperations();
    assertThat(readRecords()).isEqualTo(appended).isEqualTo(acknowledged);
    fixture.device.losePower();
    assertThat(readRecords()).isEqualTo(appended);
  }

  @Test
  void segmentIsRecycledOnlyOnceItsReleaseIsDurable() throws IOException {
    SharedLog log = writeRandomLog(0);
    Counters.Counter recycledCount =
        fixture.environment.counters().getCounter("log.segments_recycled");
    fixture.completeOperations();
    fixture.device.setHealth(SimulatedDisk.Health.STALLED);
    appendRecord(log, 0);
    fixture.completeOperations();
    log.releaseFramesBefore(log.getOpenSequence());
    appendRecord(log, 0);

    fixture.device.setHealth(SimulatedDisk.Health.WORKING);
    fixture.simulation.runUntil(
        () -> acknowledged.size() == appended.size() - 1, Duration.ofSeconds(1));
    assertThat(recycledCount.getValue()).isZero();
    fixture.completeOperations();
    assertThat(recycledCount.getValue()).isPositive();
  }

  /** A checksum of 16 MiB at each of 650,000 offsets would take over 10 minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void findsAFrameAfterAValueThatResemblesHeaders() throws IOException {
    ByteBuffer segment = ByteBuffer.allocate(19 << 20);
    while (segment.remaining() > Frame.HEADER_BYTES + Integer.BYTES) {
      segment.putInt(1);
    }
    byte[] frame = new byte[Frame.HEADER_BYTES];
    Frame.writeHeader(frame, frame.length, 7, 1, 0, -1);
    segment.put(frame);

    assertThat(SegmentReader.readFrames("log-0", segment.array()))
        .extracting(Frame::sequence)
        .containsExactly(7L);
  }

  @Test
  void checksumIndexAcceptsExactlyTheIntactBlocks() {
    RandomGenerator random = fixture.simulation.splitRandom();
    for (int bitCount = 0; bitCount <= 24; bitCount++) {
      byte[] block =
          new byte[Checksums.PREFIX_BYTES + random.nextInt(1 << bitCount, 2 << bitCount)];
      random.nextBytes(block);
      Checksums.writeChecksum(block, block.length);
      int offset = random.nextInt(1_000);
      byte[] bytes = new byte[offset + block.length];
      random.nextBytes(bytes);
      System.arraycopy(block, 0, bytes, offset, block.length);
      assertThat(new ChecksumIndex(bytes).hasValidChecksum(offset, block.length)).isTrue();

      bytes[offset + random.nextInt(block.length)] ^= 1;
      assertThat(new ChecksumIndex(bytes).hasValidChecksum(offset, block.length)).isFalse();
    }
  }

  @Test
  void segmentWithALargeTornFrameIsReusedOnceThatFrameIsReleased() throws IOException {
    SharedLog log = openLog();
    appendRecords(log, 1);
    appendRecord(log, 3 * SEGMENT_BYTES);
    fixture.completeOperations();
    String file = log.listLiveFiles().getLast().name();
    fixture.restartProcess();
    fixture.device.losePower();
    byte[] tornBytes = Arrays.copyOf(fixture.device.getContents(file), 2 * SEGMENT_BYTES);
    fixture.device.setContents(file, tornBytes);
    assertThat(readRecords()).hasSize(1);

    log = openLog();
    appendRecords(log, 5);
    assertThat(fixture.disk.readBlocking(file, 0, Integer.MAX_VALUE)).isEqualTo(tornBytes);
    log.releaseFramesBefore(log.getOpenSequence());
    acknowledged.clear();
    appendRecords(log, 1);
    fixture.restartProcess();
    log = openLog();
    appendRecords(log, 12);

    assertThat(log.listLiveFiles()).extracting(StoredFile::name).contains(file);
    assertThat(readRecords()).isEqualTo(acknowledged);
  }

  @Test
  void segmentIsReusedIfALargeFrameLostItsFirstSector() throws IOException {
    SharedLog log = openLog();
    appendRecords(log, 1);
    appendRecord(log, LARGE_RECORD_BYTES);
    fixture.completeOperations();
    String file = log.listLiveFiles().getLast().name();
    fixture.restartProcess();
    fixture.device.losePower();
    fixture.overwriteBytes(file, 0, new byte[512]);

    recycleSegments(openLog(), 1);
    assertThat(new SegmentInventory(fixture.disk, SEGMENT_BYTES).foreignNumbers).isEmpty();
    assertThat(fixture.device.getContents(file)).hasSizeLessThan(LARGE_RECORD_BYTES);
  }

  @Test
  void extendedSegmentShrinksOnceItsFrameIsReleased() throws IOException {
    SharedLog log = openLog();
    appendRecord(log, LARGE_RECORD_BYTES);
    fixture.completeOperations();
    String file = log.listLiveFiles().getLast().name();
    appendRecords(log, 3);
    assertThat(readRecords()).isEqualTo(acknowledged);

    log.releaseFramesBefore(log.getOpenSequence());
    appendRecords(log, 1);
    assertThat(fixture.device.getContents(file)).hasSize(SEGMENT_BYTES).containsOnly(0);
  }

  @Test
  void crashWhileASegmentShrinksLosesNoRecordAndNoSegment() throws IOException {
    for (int seed = 0; seed < 500; seed++) {
      fixture = new DiskFixture(seed);
      RandomGenerator random = fixture.simulation.splitRandom();
      SharedLog log = openLog();
      recycleSegments(log, random.nextInt(8));
      appendRecord(log, LARGE_RECORD_BYTES);
      fixture.completeOperations();

      log.releaseFramesBefore(log.getOpenSequence());
      appendRecord(log, 0);
      fixture.simulation.runFor(Duration.ofNanos(random.nextInt(2_000_000)));
      fixture.restartProcess();
      if (random.nextBoolean()) {
        openLog();
        fixture.simulation.runFor(Duration.ofNanos(random.nextInt(2_000_000)));
        fixture.restartProcess();
      }
      fixture.device.losePower();

      assertThat(RecoveredLog.readFrom(fixture.disk, SEGMENT_BYTES).hasGap()).isFalse();
      assertThat(readRecords().getLast()).isIn(acknowledged.getLast(), appended.getLast());
      recycleSegments(openLog(), 1);
      assertThat(new SegmentInventory(fixture.disk, SEGMENT_BYTES).foreignNumbers).isEmpty();
      assertThat(fixture.disk.listFiles())
          .allMatch(file -> fixture.device.getContents(file).length < LARGE_RECORD_BYTES);
    }
  }

  @Test
  void refusesAnUnknownFormatVersion() {
    byte[] frame = new byte[Frame.HEADER_BYTES];
    ByteBuffer.wrap(frame).putInt(0).putInt(frame.length).put((byte) 9);
    Checksums.writeChecksum(frame, frame.length);
    fixture.overwriteBytes("log-0", 0, frame);

    assertThatThrownBy(this::openLog).hasMessageContaining("format version 9");
  }

  /** Returns while the last write may be in progress. */
  private SharedLog writeRandomLog(long seed) throws IOException {
    fixture = new DiskFixture(seed);
    appended.clear();
    acknowledged.clear();
    RandomGenerator random = fixture.simulation.splitRandom();
    SharedLog log = openLog();
    while (acknowledged.size() < 30) {
      appendRecord(log, random.nextInt(300));
      fixture.simulation.runFor(Duration.ofNanos(random.nextInt(1_000_000)));
    }
    return log;
  }

  private SharedLog openLog() throws IOException {
    fixture.device.setSyncPauseNs(syncPauseNs);
    return new SharedLog(
        fixture.environment,
        fixture.disk,
        SEGMENT_BYTES,
        RecoveredLog.readFrom(fixture.disk, SEGMENT_BYTES));
  }

  /** Each record fills most of a segment. */
  private void appendRecords(SharedLog log, int recordCount) {
    for (int count = 0; count < recordCount; count++) {
      appendRecord(log, 950);
      fixture.completeOperations();
    }
  }

  private void recycleSegments(SharedLog log, int segmentCount) {
    for (int count = 0; count < segmentCount; count++) {
      log.releaseFramesBefore(log.getOpenSequence());
      appendRecords(log, 1);
    }
  }

  /** Returns the resulting number of files. */
  private int preallocateRepeatedly(SharedLog log, int workingSegmentCount) throws IOException {
    for (int count = 0; count < 50; count++) {
      log.preallocateIfIdle((long) workingSegmentCount * SEGMENT_BYTES);
      fixture.completeOperations();
    }
    return fixture.disk.listFiles().size();
  }

  private void appendRecord(SharedLog log, int paddingBytes) {
    String record = appended.size() + "x".repeat(paddingBytes);
    appended.add(record);
    log.appendRecord(writer -> writer.writeString(record));
    log.runWhenDurable(() -> acknowledged.add(record));
  }

  private List<String> readRecords() throws IOException {
    List<String> records = new ArrayList<>();
    RecoveredLog.readFrom(fixture.disk, SEGMENT_BYTES)
        .replayFrames((_, _, reader) -> {
          while (reader.hasRemaining()) {
            records.add(reader.readString());
          }
        });
    return records;
  }
}
