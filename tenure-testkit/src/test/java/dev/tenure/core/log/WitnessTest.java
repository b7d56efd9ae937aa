package dev.tenure.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a start after a reboot, and so without a boot marker, knows about the end of its log. */
final class WitnessTest {
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final String SEGMENT = "log-0";

  private DiskFixture fixture = new DiskFixture(0);
  private SharedLog log;

  @BeforeEach
  void openLog() throws IOException {
    rebootMachine();
  }

  @Test
  void exposesALostEndAtEveryLaterStart() throws IOException {
    appendAndTick();
    byte[] oldContents = fixture.device.getContents(SEGMENT);
    appendAndTick();
    fixture.device.setContents(SEGMENT, oldContents);

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(rebootMachine().hasGap()).isTrue();
      appendAndTick();
    }
  }

  @Test
  void exposesALogWithoutAnyFrame() throws IOException {
    appendAndTick();
    fixture.device.setContents(SEGMENT, new byte[SEGMENT_BYTES]);

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(rebootMachine().hasGap()).isTrue();
      appendAndTick();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Witness.SLOT_SPACING_BYTES})
  void eitherSlotSuffices(int damagedOffset) throws IOException {
    appendAndTick();
    byte[] oldContents = fixture.device.getContents(SEGMENT);
    appendAndTick();
    appendAndTick();
    byte[] witness = fixture.device.getContents(Witness.FILE);
    witness[damagedOffset + Checksums.PREFIX_BYTES] ^= 1;
    fixture.device.setContents(Witness.FILE, witness);
    assertThat(readLog().hasGap()).isFalse();

    fixture.device.setContents(SEGMENT, oldContents);
    assertThat(rebootMachine().hasGap()).isTrue();
  }

  @Test
  void writeAfterARestartKeepsTheLaterSlot() throws IOException {
    for (int count = 0; count < 4; count++) {
      appendAndTick();
      Marker storedFrame = readLatestSlot();
      rebootMachine();
      appendAndTick();
      assertThat(Witness.readSlots(fixture.disk)).contains(storedFrame);
      assertThat(readLatestSlot().isAheadOf(storedFrame)).isTrue();
      appendAndTick();
    }
  }

  @Test
  void powerLossAtAnyMomentIsNoDamage() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      fixture = new DiskFixture(seed);
      rebootMachine();
      for (int step = 0; step < 20 + seed % 7; step++) {
        log.appendRecord(writer -> writer.writeLong(1));
        log.summarizeFrames(() -> writer -> writer.writeLong(2));
        fixture.simulation.runFor(Duration.ofNanos(300_000));
      }
      assertThat(rebootMachine().hasGap()).as("seed %d", seed).isFalse();
    }
  }

  @Test
  void isNoProofThatTheLogIsCurrent() throws IOException {
    appendAndTick();

    assertThat(rebootMachine().isProvenComplete()).isFalse();
  }

  @Test
  void idleLogStopsSyncing() {
    appendAndTick();
    for (int count = 0; count < 10; count++) {
      runTick();
    }

    assertThat(getCount("log.witness_syncs")).isEqualTo(1);
    assertThat(getCount("log.syncs")).as("the record and its summary").isEqualTo(2);
  }

  @Test
  void failedWriteStopsNoAcknowledgmentAndIsRepeated() throws IOException {
    fixture.device.setUnwritableFiles(Witness.FILE::equals);
    appendAndTick();
    appendAndTick();
    assertThat(log.getHealth()).isEqualTo(DiskHealth.HEALTHY);
    assertThat(getCount("log.witness_failures")).isPositive();

    fixture.device.setUnwritableFiles(_ -> false);
    runTick();
    assertThat(readLatestSlot().sequence()).isEqualTo(2);
  }

  @Test
  void syncBeforeAnExitCoversTheLastFrame() throws IOException {
    appendAndTick();
    appendRecord();
    List<Long> syncCounts = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      log.syncWitness(() -> syncCounts.add(getCount("log.witness_syncs")));
    }
    fixture.completeOperations();

    assertThat(syncCounts).containsExactly(2L, 2L);
    assertThat(readLatestSlot()).isEqualTo(readLog().getLastFrame());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void absentOrUnreadableFileIsNoDamage(boolean isAbsent) throws IOException {
    appendAndTick();
    if (isAbsent) {
      fixture.device.eraseFile(Witness.FILE);
    } else {
      fixture.device.setUnreadableFiles(Witness.FILE::equals);
    }

    assertThat(rebootMachine().hasGap()).isFalse();
  }

  @Test
  void tornFrameIsReportedUntilItsNumberIsReused() throws IOException {
    appendRecord();
    int offset = Frame.HEADER_BYTES + Long.BYTES;
    appendRecord();
    byte[] contents = fixture.device.getContents(SEGMENT);
    contents[offset + Frame.HEADER_BYTES] ^= 1;
    fixture.device.setContents(SEGMENT, contents);

    assertThat(rebootMachine().findDiscardedFrames())
        .extracting(SegmentInventory.Header::file, SegmentInventory.Header::offset)
        .containsExactly(tuple(SEGMENT, offset));
    appendRecord();
    assertThat(rebootMachine().findDiscardedFrames()).isEmpty();
  }

  private RecoveredLog readLog() throws IOException {
    return RecoveredLog.readFrom(fixture.disk, SEGMENT_BYTES);
  }

  private RecoveredLog rebootMachine() throws IOException {
    fixture.restartProcess();
    fixture.device.losePower();
    RecoveredLog recovered = readLog();
    log = new SharedLog(fixture.environment, fixture.disk, SEGMENT_BYTES, recovered);
    return recovered;
  }

  private void appendRecord() {
    AtomicBoolean isDurable = new AtomicBoolean();
    log.appendRecord(writer -> writer.writeLong(1));
    log.runWhenDurable(() -> isDurable.set(true));
    fixture.completeOperations();
    assertThat(isDurable).isTrue();
  }

  private void appendAndTick() {
    appendRecord();
    runTick();
  }

  private void runTick() {
    log.summarizeFrames(() -> writer -> writer.writeLong(2));
    fixture.completeOperations();
  }

  private Marker readLatestSlot() throws IOException {
    List<Marker> slots = Witness.readSlots(fixture.disk);
    return slots.getFirst().sequence() > slots.getLast().sequence()
        ? slots.getFirst()
        : slots.getLast();
  }

  private long getCount(String name) {
    return fixture.environment.counters().getCounter(name).getValue();
  }
}
