package dev.tenure.core.log;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a node finds in its log files at startup. Damage is not an error: the intact frames are
 * replayed, possibly with gaps, and {@link #isProvenComplete} tells whether anything may be
 * missing.
 */
public final class RecoveredLog {
  /** Receives the records of one frame. */
  @FunctionalInterface
  public interface FrameHandler {
    void handleFrame(long sequence, ByteReader records);
  }

  private final Disk disk;
  private final List<Segment> allSegments = new ArrayList<>();
  private final TreeMap<Long, Segment> liveSegmentsByFirstSequence = new TreeMap<>();
  private long firstLiveSequence = 1;
  private @Nullable Frame lastFrame;
  private boolean hasGap;
  private boolean hasMarkedFrame;

  private RecoveredLog(Disk disk) {
    this.disk = disk;
  }

  /** Reads and verifies the log files of {@code disk}. Blocks. */
  public static RecoveredLog readFrom(Disk disk) throws IOException {
    RecoveredLog log = new RecoveredLog(disk);
    log.findSegments();
    log.dropReleasedSegments();
    log.verifyChain();
    return log;
  }

  /**
   * Returns whether the log holds every frame that this node ever synced and still needs: it has no
   * gap, and includes the frame that the boot marker names.
   */
  public boolean isProvenComplete() {
    return hasMarkedFrame && !hasGap;
  }

  /** Returns whether a needed frame before the last is missing or damaged. */
  public boolean hasGap() {
    return hasGap;
  }

  /** Passes each intact, live frame to {@code handler}, in order. Blocks, and may be repeated. */
  public void replayFrames(FrameHandler handler) throws IOException {
    scanFrames((_, frame) -> handler.handleFrame(frame.sequence(), frame.openRecords()));
  }

  @Nullable Frame getLastFrame() {
    return lastFrame;
  }

  long getFirstLiveSequence() {
    return firstLiveSequence;
  }

  List<Segment> getAllSegments() {
    return allSegments;
  }

  Collection<Segment> getLiveSegments() {
    return liveSegmentsByFirstSequence.values();
  }

  private void findSegments() throws IOException {
    for (String file : new TreeSet<>(disk.listFiles())) {
      Segment segment = Segment.parseFileName(file);
      if (segment == null) {
        continue;
      }
      allSegments.add(segment);
      SegmentReader reader = new SegmentReader(disk, segment);
      Frame first = reader.readFrame();
      if (first != null) {
        liveSegmentsByFirstSequence.put(first.sequence(), segment);
      }
    }
  }

  private void dropReleasedSegments() throws IOException {
    if (liveSegmentsByFirstSequence.isEmpty()) {
      return;
    }
    SegmentReader reader =
        new SegmentReader(disk, liveSegmentsByFirstSequence.lastEntry().getValue());
    for (Frame frame = reader.readFrame(); frame != null; frame = reader.readFrame()) {
      firstLiveSequence = frame.firstLiveSequence();
    }
    Long firstKey = liveSegmentsByFirstSequence.floorKey(firstLiveSequence);
    if (firstKey != null) {
      liveSegmentsByFirstSequence.headMap(firstKey).clear();
    }
  }

  private void verifyChain() throws IOException {
    byte[] marker = disk.readMarker();
    scanFrames((segment, frame) -> {
      hasGap |=
          lastFrame == null
              ? frame.sequence() != firstLiveSequence
              : !frame.isSuccessorOf(lastFrame);
      hasMarkedFrame |=
          Arrays.equals(marker, Frame.encodeMarker(frame.sequence(), frame.checksum()));
      segment.lastSequence = frame.sequence();
      segment.usedBytes += frame.bytes().length;
      lastFrame = frame;
    });
  }

  private void scanFrames(BiConsumer<Segment, Frame> consumer) throws IOException {
    long nextSequence = firstLiveSequence;
    for (Segment segment : getLiveSegments()) {
      SegmentReader reader = new SegmentReader(disk, segment);
      for (Frame frame = reader.readFrame(); frame != null; frame = reader.readFrame()) {
        // A frame whose write failed is repeated at the start of the next segment.
        if (frame.sequence() >= nextSequence) {
          consumer.accept(segment, frame);
          nextSequence = frame.sequence() + 1;
        }
      }
    }
  }
}
