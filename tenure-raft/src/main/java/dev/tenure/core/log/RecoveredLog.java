package dev.tenure.core.log;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Disk;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node finds in its log files at startup. Damage is not an error: the intact frames are
 * replayed, and each loss is a <em>gap</em> in their sequence numbers.
 *
 * <p>A torn frame leaves no gap, since the next process reuses its number. Where there is evidence
 * that the log's end is lost, the next process skips numbers, so the evidence outlives it. While a
 * file is unreadable, it skips to a multiple of {@link #EPOCH_FRAME_COUNT}: the file's frames then
 * keep their order, and the skip stops being a gap once every file can be read again.
 */
public final class RecoveredLog {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveredLog.class);
  private static final long EPOCH_FRAME_COUNT = 1L << 44;

  /** Receives the records of one frame. */
  @FunctionalInterface
  public interface FrameHandler {
    void handleFrame(String file, long sequence, ByteReader records);
  }

  private final Disk disk;
  private final SegmentInventory inventory;
  private final Marker bootMarker;
  private final List<Marker> witnessSlots;
  private Marker lastFrame = Marker.NONE;
  private boolean hasMarkedFrame;
  private long nextSequence;
  private long gapEndSequence;

  private RecoveredLog(Disk disk, int segmentBytes) throws IOException {
    this.disk = disk;
    inventory = new SegmentInventory(disk, segmentBytes);
    bootMarker = Marker.readFrom(disk);
    witnessSlots = Witness.readSlots(disk);
  }

  /** Reads and verifies the log files of {@code disk}, which has {@code segmentBytes}. Blocks. */
  public static RecoveredLog readFrom(Disk disk, int segmentBytes) throws IOException {
    RecoveredLog log = new RecoveredLog(disk, segmentBytes);
    log.scanFrames(log::verifyFrame);
    log.verifyEnd();
    log.reportDiscardedTail();
    return log;
  }

  /**
   * Passes each intact frame in {@code contents}, the whole of {@code file}, to {@code handler}.
   */
  public static void replayFile(String file, byte[] contents, FrameHandler handler)
      throws IOException {
    for (Frame frame : SegmentReader.readFrames(file, contents)) {
      handler.handleFrame(file, frame.sequence(), frame.openRecords());
    }
  }

  /**
   * Returns whether the log holds every frame that this node ever synced and still needs: it has no
   * gap, and includes the frame that the boot marker names.
   */
  public boolean isProvenComplete() {
    return hasMarkedFrame && !hasGap();
  }

  /** Returns whether a needed frame is, or may be, missing or damaged. */
  public boolean hasGap() {
    return gapEndSequence > 0;
  }

  /** Returns the sequence number of the frame after the last gap, or 0 if there is no gap. */
  public long getGapEndSequence() {
    return gapEndSequence;
  }

  /** Passes each intact, live frame to {@code handler}, in order. Blocks, and may be repeated. */
  public void replayFrames(FrameHandler handler) throws IOException {
    scanFrames((segment, frame) ->
        handler.handleFrame(segment.file, frame.sequence(), frame.openRecords()));
  }

  Marker getLastFrame() {
    return lastFrame;
  }

  boolean isLastFrameSynced() {
    return lastFrame.equals(bootMarker);
  }

  boolean hasMarkedFrame() {
    return hasMarkedFrame;
  }

  List<Marker> getWitnessSlots() {
    return witnessSlots;
  }

  /** Returns the headers of invalid frames after the last intact one. */
  List<SegmentInventory.Header> findDiscardedFrames() {
    return inventory.tailHeaders.stream()
        .filter(header -> header.frame().isAheadOf(lastFrame))
        .toList();
  }

  long getNextSequence() {
    return nextSequence;
  }

  SegmentInventory getInventory() {
    return inventory;
  }

  private void verifyFrame(Segment segment, Frame frame) {
    if (!continuesLog(frame)) {
      LOG.warn(
          "The log is damaged: frames before {} in {} are missing or have a wrong checksum",
          frame.sequence(),
          segment.file);
      gapEndSequence = frame.sequence();
    }
    lastFrame = frame.getMarker();
    hasMarkedFrame |= lastFrame.equals(bootMarker);
  }

  private boolean continuesLog(Frame frame) {
    if (lastFrame.equals(Marker.NONE)) {
      return frame.sequence() == inventory.firstLiveSequence;
    }
    return frame.sequence() % EPOCH_FRAME_COUNT == 0
        ? inventory.unreadableSegments.isEmpty()
        : frame.sequence() == lastFrame.sequence() + 1
            && frame.previousChecksum() == lastFrame.checksum();
  }

  private void verifyEnd() {
    nextSequence = lastFrame.sequence() + 1;
    long lostSequence = findLastLostSequence();
    if (!inventory.unreadableSegments.isEmpty()) {
      nextSequence = (lastFrame.sequence() / EPOCH_FRAME_COUNT + 1) * EPOCH_FRAME_COUNT;
    } else if (lostSequence > 0) {
      LOG.warn(
          "The log is damaged or is an old copy: it ends at frame {}, but this node synced frame {}",
          lastFrame.sequence(),
          lostSequence);
      nextSequence = lostSequence + 1;
    } else if (!hasMarkedFrame && isLastSegmentTruncated()) {
      LOG.warn("The log is damaged: {} is truncated", inventory.liveSegments.getLast().file);
      nextSequence++;
    }
    if (lostSequence > 0 || (!hasMarkedFrame && nextSequence > lastFrame.sequence() + 1)) {
      gapEndSequence = nextSequence;
    }
  }

  /**
   * Returns the last frame after the log's end that is known to have been synced, or 0. The witness
   * also applies to a log without frames, since it would not have outlived an emptied directory.
   */
  private long findLastLostSequence() {
    long sequence = bootMarker.isAheadOf(lastFrame) ? bootMarker.sequence() : 0;
    for (Marker slot : witnessSlots) {
      if (slot.isAheadOf(lastFrame) || lastFrame.equals(Marker.NONE)) {
        sequence = Math.max(sequence, slot.sequence());
      }
    }
    return sequence;
  }

  /** A tail without its header equals the rest of a reused file, so the end is logged as well. */
  private void reportDiscardedTail() {
    if (inventory.liveSegments.isEmpty()) {
      return;
    }
    Segment lastSegment = inventory.liveSegments.getLast();
    LOG.info(
        "The log ends with frame {}, at offset {} of {}; any bytes after it are discarded",
        lastFrame.sequence(),
        lastSegment.usedBytes,
        lastSegment.file);
    for (SegmentInventory.Header header : findDiscardedFrames()) {
      LOG.warn(
          "Discarding frame {} at offset {} of {}, which is torn or damaged",
          header.frame().sequence(),
          header.offset(),
          header.file());
    }
  }

  /** Format 1 also wrote frames to a file whose preallocation had been interrupted. */
  private boolean isLastSegmentTruncated() {
    return lastFrame.logId() != Frame.FORMAT_1_LOG_ID
        && !inventory.liveSegments.getLast().isPrepared;
  }

  private void scanFrames(BiConsumer<Segment, Frame> consumer) throws IOException {
    List<Segment> segments = inventory.liveSegments;
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      // A frame whose write failed is repeated at the start of the next segment.
      long endSequence =
          index + 1 < segments.size() ? segments.get(index + 1).firstSequence : Long.MAX_VALUE;
      byte[] bytes = disk.readBlocking(segment.file, 0, (int) segment.usedBytes);
      for (Frame frame : SegmentReader.readFrames(segment.file, bytes)) {
        if (frame.sequence() >= inventory.firstLiveSequence && frame.sequence() < endSequence) {
          consumer.accept(segment, frame);
        }
      }
    }
  }
}
