package dev.tenure.core.log;

import dev.tenure.core.environment.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Classifies the files with a segment's name at startup. Segments are numbered consecutively and
 * are never deleted, so an absent number is a lost file.
 */
final class SegmentInventory {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentInventory.class);
  private static final int MAX_MISSING_SEGMENT_COUNT = 16;
  private static final int SECTOR_BYTES = 512;

  /** In ascending order of their first sequence numbers. */
  final List<Segment> liveSegments = new ArrayList<>();

  final List<Segment> freeSegments = new ArrayList<>();

  /** Segments that are missing or failed to read, and so may hold any frames. */
  final List<Segment> unreadableSegments = new ArrayList<>();

  /** Files that have a segment's name but not its contents. They are never modified. */
  final Set<Integer> foreignNumbers = new HashSet<>();

  /** An unverified header at {@code offset} of {@code file}. */
  record Header(String file, int offset, Marker frame) {}

  /** The headers at each position where a write may have been torn. */
  final List<Header> tailHeaders = new ArrayList<>();

  long firstLiveSequence = 1;

  /** The number after that of the last segment. */
  int nextNumber;

  /** What the last frame of a segment says, and whether its first frame is at offset 0. */
  private record Contents(int logId, long firstLiveSequence, boolean hasIntactStart) {}

  private final Map<Segment, Contents> contentsBySegment = new HashMap<>();

  /** The first header of each foreign file, which may be a segment with one large, torn frame. */
  private final Map<Segment, Marker> foreignHeaders = new LinkedHashMap<>();

  /** Reads every segment of {@code disk}. Blocks. */
  SegmentInventory(Disk disk, int maxSegmentBytes) throws IOException {
    Map<Integer, Segment> segmentsByNumber = new TreeMap<>();
    for (String file : disk.listFiles()) {
      Segment segment = Segment.parseFileName(file, maxSegmentBytes);
      if (segment != null) {
        segmentsByNumber.put(segment.number, segment);
      }
    }
    for (Segment segment : segmentsByNumber.values()) {
      inspectFile(disk, segment);
    }
    for (int number = 0; number < nextNumber; number++) {
      if (!segmentsByNumber.containsKey(number)) {
        unreadableSegments.add(new Segment(number, maxSegmentBytes));
        LOG.warn("The log file {} is missing", unreadableSegments.getLast().file);
      }
    }
    selectLiveSegments();
  }

  private void inspectFile(Disk disk, Segment segment) throws IOException {
    byte[] bytes;
    try {
      bytes = disk.readBlocking(segment.file, 0, Integer.MAX_VALUE);
    } catch (IOException failure) {
      LOG.warn("Cannot read the log file {}: {}", segment.file, failure.toString());
      if (isNearLastSegment(segment)) {
        unreadableSegments.add(segment);
        nextNumber = segment.number + 1;
      } else {
        foreignNumbers.add(segment.number);
      }
      return;
    }
    segment.isPrepared = bytes.length >= segment.capacityBytes;
    segment.recordFileSize(bytes.length);
    List<Frame> frames = SegmentReader.readFrames(segment.file, bytes);
    addTailHeader(segment, bytes, 0);
    if (!frames.isEmpty()) {
      Frame last = frames.getLast();
      addTailHeader(segment, bytes, last.endOffset());
      segment.firstSequence = frames.getFirst().sequence();
      segment.lastSequence = last.sequence();
      segment.usedBytes = last.endOffset();
      boolean hasIntactStart = frames.getFirst().recordsOffset() <= Frame.HEADER_BYTES;
      contentsBySegment.put(
          segment, new Contents(last.logId(), last.firstLiveSequence(), hasIntactStart));
      liveSegments.add(segment);
    } else if (isNearLastSegment(segment) && isPreallocated(segment, bytes)) {
      freeSegments.add(segment);
    } else {
      foreignNumbers.add(segment.number);
      foreignHeaders.put(segment, Frame.parseMarker(bytes, 0));
      return;
    }
    nextNumber = segment.number + 1;
  }

  private void addTailHeader(Segment segment, byte[] bytes, int offset) {
    tailHeaders.add(new Header(segment.file, offset, Frame.parseMarker(bytes, offset)));
  }

  /** A file without a frame, such as a user's {@code log-2026}, is judged by its number too. */
  private boolean isNearLastSegment(Segment segment) {
    return segment.number - nextNumber <= MAX_MISSING_SEGMENT_COUNT;
  }

  /**
   * Returns whether {@code bytes} are zeros, possibly with a torn frame at their start. If that
   * frame has extended the file and its first sector was written, its header identifies the file
   * instead.
   */
  private static boolean isPreallocated(Segment segment, byte[] bytes) {
    int end = bytes.length;
    while (end > 0 && bytes[end - 1] == 0) {
      end--;
    }
    return segment.isExtended
        ? Arrays.equals(bytes, 0, SECTOR_BYTES, new byte[SECTOR_BYTES], 0, SECTOR_BYTES)
        : end == 0 || (segment.isPrepared && end < bytes.length);
  }

  private void selectLiveSegments() {
    Set<Integer> logIds = new HashSet<>();
    contentsBySegment.values().stream()
        .filter(Contents::hasIntactStart)
        .forEach(contents -> logIds.add(contents.logId()));
    // A torn first frame may contain a stored value that is itself a frame, of another log.
    releaseSegments(segment -> !logIds.isEmpty() && !logIds.contains(getContents(segment).logId()));
    liveSegments.sort(
        Comparator.<Segment>comparingLong(segment -> segment.firstSequence)
            .thenComparingLong(segment -> segment.lastSequence));
    if (!liveSegments.isEmpty()) {
      firstLiveSequence = getContents(liveSegments.getLast()).firstLiveSequence();
      releaseSegments(segment -> segment.lastSequence < firstLiveSequence);
      releaseTornSegments(getContents(liveSegments.getLast()).logId());
    }
  }

  /** Frees the files that start with a torn frame of the log {@code logId} that is not needed. */
  private void releaseTornSegments(int logId) {
    Marker firstLiveFrame = new Marker(firstLiveSequence, 0, logId);
    foreignHeaders.forEach((segment, header) -> {
      if (segment.number <= nextNumber && firstLiveFrame.isAheadOf(header)) {
        nextNumber = Math.max(nextNumber, segment.number + 1);
        foreignNumbers.remove(segment.number);
        // A crash may have interrupted its truncation, which is repeated.
        segment.isExtended = true;
        freeSegments.add(segment);
      }
    });
  }

  private void releaseSegments(Predicate<Segment> isObsolete) {
    liveSegments.stream().filter(isObsolete).forEach(freeSegments::add);
    liveSegments.removeIf(isObsolete);
  }

  private Contents getContents(Segment segment) {
    return Objects.requireNonNull(contentsBySegment.get(segment));
  }
}
