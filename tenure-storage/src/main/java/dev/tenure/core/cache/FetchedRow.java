package dev.tenure.core.cache;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cursor on what a {@link SnapshotCache} has of one context at one shard.
 *
 * <p>A <em>segment</em> is a key range with all its units, and consists of offsets into one buffer
 * of encoded slices. A <em>row</em> is one array with a header and the segments. No segment's range
 * contains another's, so they are sorted by both bounds, although they may overlap.
 */
final class FetchedRow {
  /** A search within a segment is linear, so a longer slice becomes several segments. */
  private static final int MAX_SEGMENT_UNITS = 32;

  // The fields of a row's header.
  private static final int HASH = 0;
  private static final int SHARD = 1;
  private static final int CONTEXT_BUFFER = 2;
  private static final int CONTEXT_OFFSET = 3;
  private static final int SEGMENT_COUNT = 4;
  private static final int HEADER_SIZE = 5;

  // The fields of a segment. A bound is the offset of a key with its length.
  private static final int BUFFER = 0;
  private static final int FROM = 1;
  private static final int TO = 2;
  private static final int UNITS_START = 3;
  private static final int UNITS_END = 4;
  private static final int SEGMENT_SIZE = 5;

  private final List<byte[]> buffers;
  private final ByteReader reader = new ByteReader(UnitKeys.MIN);
  private int[] row = {};

  /**
   * The result of a scan.
   *
   * @param missingBound where the fetched keys end, or null if {@code units} is the whole result
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Scan(List<Unit> units, byte @Nullable [] missingBound) {}

  FetchedRow(List<byte[]> buffers) {
    this.buffers = buffers;
  }

  /** Creates the empty row of {@code context}, which is encoded at {@code offset} of a buffer. */
  static int[] createRow(int shard, ContextKey context, int buffer, int offset) {
    int[] row = new int[HEADER_SIZE + SEGMENT_SIZE];
    row[HASH] = context.hashCode();
    row[SHARD] = shard;
    row[CONTEXT_BUFFER] = buffer;
    row[CONTEXT_OFFSET] = offset;
    return row;
  }

  FetchedRow moveTo(int[] nextRow) {
    row = nextRow;
    return this;
  }

  int getHash() {
    return row[HASH];
  }

  int getShard() {
    return row[SHARD];
  }

  boolean hasContext(ContextKey context) {
    return row[HASH] == context.hashCode()
        && context.isEncodedAt(buffers.get(row[CONTEXT_BUFFER]), row[CONTEXT_OFFSET]);
  }

  /**
   * Consumes a {@link Slice} after its context from {@code slice}, a reader of {@code buffer}.
   * Returns the row, which may be a new array.
   */
  int[] addSlice(int buffer, ByteReader slice) {
    int from = skipBytes(slice);
    int to = skipBytes(slice);
    int unitCount = slice.readCount();
    int unitsStart = slice.getPosition();
    for (int index = 0; index < unitCount; index++) {
      int unitOffset = skipBytes(slice);
      if (index > 0 && index % MAX_SEGMENT_UNITS == 0) {
        addSegment(buffer, from, unitOffset, unitsStart, unitOffset);
        from = unitOffset;
        unitsStart = unitOffset;
      }
      skipBytes(slice);
    }
    addSegment(buffer, from, to, unitsStart, slice.getPosition());
    return row;
  }

  /** Returns the unit's value, null if it is known to be absent, or else {@code fallback}. */
  byte @Nullable [] getValue(byte[] key, byte @Nullable [] fallback) {
    int segment = findSegment(key, /* isDescending= */ false);
    if (segment < 0) {
      return fallback;
    }
    for (openUnits(segment); reader.hasRemaining(); skipBytes(reader)) {
      int order = compareNextKey(key);
      if (order >= 0) {
        return order == 0 ? reader.readBytes() : null;
      }
    }
    return null;
  }

  /** Scans as {@link dev.tenure.core.store.UnitReader#scanUnitsUpToBytes} does. */
  Scan scanUnits(byte[] from, byte[] to, boolean isDescending, int limit, long maxBytes) {
    List<Unit> units = new ArrayList<>();
    List<Unit> segmentUnits = new ArrayList<>();
    long byteCount = 0;
    while (UnitKeys.compare(from, to) < 0) {
      int segment = findSegment(isDescending ? to : from, isDescending);
      if (segment < 0) {
        return new Scan(units, isDescending ? to : from);
      }
      readUnits(segment, from, to, segmentUnits);
      for (Unit unit : isDescending ? segmentUnits.reversed() : segmentUnits) {
        units.add(unit);
        byteCount += unit.countBytes();
        if (units.size() == limit || byteCount >= maxBytes) {
          return new Scan(units, null);
        }
      }
      if (isDescending) {
        to = openBound(segment, FROM).readBytes();
      } else {
        from = openBound(segment, TO).readBytes();
      }
    }
    return new Scan(units, null);
  }

  private void readUnits(int segment, byte[] from, byte[] to, List<Unit> units) {
    units.clear();
    for (openUnits(segment); reader.hasRemaining(); ) {
      byte[] key = reader.readBytes();
      if (UnitKeys.compare(key, to) >= 0) {
        return;
      } else if (UnitKeys.compare(key, from) >= 0) {
        units.add(new Unit(key, reader.readBytes()));
      } else {
        skipBytes(reader);
      }
    }
  }

  /** Returns the segment that has {@code key}, or the keys just below it, or -1. */
  private int findSegment(byte[] key, boolean isDescending) {
    int segment = countBoundsBelow(FROM, key, /* includesEqual= */ !isDescending) - 1;
    return segment >= 0 && compareBound(segment, TO, key) >= (isDescending ? 0 : 1) ? segment : -1;
  }

  /** Adds a segment in place of those that it contains, unless a larger one contains it. */
  private void addSegment(int buffer, int from, int to, int unitsStart, int unitsEnd) {
    int count = row[SEGMENT_COUNT];
    int start = 0;
    int end = 0;
    if (count > 0) {
      byte[] fromKey = openBytes(buffer, from).readBytes();
      byte[] toKey = openBytes(buffer, to).readBytes();
      start = countBoundsBelow(FROM, fromKey, /* includesEqual= */ false);
      end = countBoundsBelow(TO, toKey, /* includesEqual= */ true);
      int floor = countBoundsBelow(FROM, fromKey, /* includesEqual= */ true) - 1;
      boolean isEqual = floor == start && end == start + 1;
      if (floor >= 0 && !isEqual && compareBound(floor, TO, toKey) >= 0) {
        return;
      }
    }
    if (start == end && getOffset(count) == row.length) {
      row = Arrays.copyOf(row, getOffset(2 * count));
    }
    int offset = getOffset(start);
    System.arraycopy(row, getOffset(end), row, offset + SEGMENT_SIZE, SEGMENT_SIZE * (count - end));
    row[SEGMENT_COUNT] = count - (end - start) + 1;
    row[offset + BUFFER] = buffer;
    row[offset + FROM] = from;
    row[offset + TO] = to;
    row[offset + UNITS_START] = unitsStart;
    row[offset + UNITS_END] = unitsEnd;
  }

  /** Returns how many segments have a {@code bound} below {@code key}. */
  private int countBoundsBelow(int bound, byte[] key, boolean includesEqual) {
    int low = 0;
    int high = row[SEGMENT_COUNT];
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareBound(middle, bound, key) < (includesEqual ? 1 : 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int compareBound(int segment, int bound, byte[] key) {
    openBound(segment, bound);
    return compareNextKey(key);
  }

  private int compareNextKey(byte[] key) {
    int length = reader.readVarInt();
    return UnitKeys.compare(reader.getBuffer(), reader.skipBytes(length), length, key);
  }

  private ByteReader openBound(int segment, int bound) {
    return openBytes(row[getOffset(segment) + BUFFER], row[getOffset(segment) + bound]);
  }

  private ByteReader openBytes(int buffer, int offset) {
    byte[] data = buffers.get(buffer);
    reader.reset(data, offset, data.length - offset);
    return reader;
  }

  private void openUnits(int segment) {
    int offset = getOffset(segment);
    int start = row[offset + UNITS_START];
    reader.reset(buffers.get(row[offset + BUFFER]), start, row[offset + UNITS_END] - start);
  }

  private static int getOffset(int segment) {
    return HEADER_SIZE + SEGMENT_SIZE * segment;
  }

  /** Skips a byte string, and returns the offset of its length. */
  private static int skipBytes(ByteReader source) {
    int offset = source.getPosition();
    source.skipBytes(source.readVarInt());
    return offset;
  }
}
