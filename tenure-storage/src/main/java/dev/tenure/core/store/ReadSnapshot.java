package dev.tenure.core.store;

import dev.tenure.core.run.PageSink;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * A leader's store as of one instant: its current units, and the first before-image of each unit
 * that has been written since. Any thread may read it. The event loop saves an image before it
 * writes, and a reader looks for images after it has read, so no write is seen.
 */
@SuppressWarnings("ReferenceEquality") // ABSENT is a sentinel.
public final class ReadSnapshot implements UnitReader {
  private static final byte[] ABSENT = {};

  /** The nodes of the maps, and the headers of the arrays. */
  private static final int IMAGE_OVERHEAD_BYTES = 96;

  private final UnitStore store;
  private final ReadSnapshots owner;
  private final Map<ContextKey, NavigableMap<byte[], byte[]>> images = new ConcurrentHashMap<>();
  private long imageBytes;
  private boolean isClosed;

  ReadSnapshot(UnitStore store, ReadSnapshots owner) {
    this.store = store;
    this.owner = owner;
  }

  /** Returns whether snapshots keep images of {@code context}. Reads of any other are current. */
  public static boolean coversContext(ContextKey context) {
    return !context.isSystem()
        || context.equals(SystemContexts.APPLICATION)
        || context.equals(SystemContexts.SHARES)
        || context.equals(SystemContexts.INDEXES);
  }

  /**
   * Returns whether the snapshot has been closed, by its user or for its size. Reads may have seen
   * later writes then. Event loop only.
   */
  public boolean isClosed() {
    return isClosed;
  }

  /** Discards the images. Event loop only. */
  public void close() {
    if (!isClosed) {
      isClosed = true;
      images.clear();
      owner.removeSnapshot(this, imageBytes);
    }
  }

  /** Returns a live view of the contexts that have been written since the snapshot's instant. */
  public Set<ContextKey> getWrittenContexts() {
    return Collections.unmodifiableSet(images.keySet());
  }

  @Override
  public byte @Nullable [] getValue(ContextKey context, byte[] key) {
    return getValue(context, null, key);
  }

  /** Like {@link #getValue(ContextKey, byte[])}, with a cursor that is at {@code context}. */
  public byte @Nullable [] getValue(ContextKey context, @Nullable RowCursor row, byte[] key) {
    byte[] current = store.getValue(context, row, key);
    NavigableMap<byte[], byte[]> contextImages = images.get(context);
    byte[] image = contextImages == null ? null : contextImages.get(key);
    if (image == null) {
      return current;
    }
    return image == ABSENT ? null : image;
  }

  /** Passes a copy of the page at {@code row} to {@code sink}, unless it has been written. */
  public void openPage(ContextKey context, RowCursor row, PageSink sink) {
    row.openPage(
        /* isCopied= */ true,
        (data, page, endKind) -> {
          if (!images.containsKey(context)) {
            sink.setPage(data, page, endKind);
          }
        });
  }

  @Override
  public List<Unit> scanUnitsUpToBytes(
      ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit, long maxBytes) {
    Scan scan = new Scan(isDescending, limit, maxBytes);
    byte[] start = from;
    byte[] end = to;
    while (scan.hasRoom() && UnitKeys.compare(start, end) < 0) {
      int pageLimit = limit - scan.units.size();
      long pageBytes = maxBytes - scan.byteCount;
      List<Unit> page =
          store.scanUnitsUpToBytes(context, start, end, isDescending, pageLimit, pageBytes);
      NavigableMap<byte[], byte[]> contextImages = images.get(context);
      if (contextImages == null && scan.units.isEmpty()) {
        return page;
      }
      boolean isLastPage = page.size() < pageLimit && Unit.countBytes(page) < pageBytes;
      byte[] pageStart = isDescending && !isLastPage ? page.getLast().key() : start;
      byte[] pageEnd =
          isDescending || isLastPage ? end : UnitKeys.getSuccessor(page.getLast().key());
      scan.mergeUnits(
          page,
          contextImages == null
              ? Collections.emptyNavigableMap()
              : contextImages.subMap(pageStart, true, pageEnd, false));
      if (isDescending) {
        end = pageStart;
      } else {
        start = pageEnd;
      }
    }
    return scan.units;
  }

  @Override
  public long getByteCount(ContextKey context) {
    return store.getByteCount(context);
  }

  /** Keeps {@code value} unless the unit has an image, and returns how many bytes that adds. */
  long saveImage(ContextKey context, byte[] key, byte @Nullable [] value) {
    byte[] image = value == null ? ABSENT : value;
    byte[] earlier =
        images
            .computeIfAbsent(context, _ -> new ConcurrentSkipListMap<>(UnitKeys.ORDER))
            .putIfAbsent(key, image);
    long addedBytes = earlier == null ? (long) IMAGE_OVERHEAD_BYTES + key.length + image.length : 0;
    imageBytes += addedBytes;
    return addedBytes;
  }

  /** The units that a scan has found so far. */
  private static final class Scan {
    final List<Unit> units = new ArrayList<>();
    long byteCount;
    private final boolean isDescending;
    private final int limit;
    private final long maxBytes;

    Scan(boolean isDescending, int limit, long maxBytes) {
      this.isDescending = isDescending;
      this.limit = limit;
      this.maxBytes = maxBytes;
    }

    boolean hasRoom() {
      return units.size() < limit && byteCount < maxBytes;
    }

    /** Adds the current units of a range, {@code page}, as replaced by the images of that range. */
    void mergeUnits(List<Unit> page, NavigableMap<byte[], byte[]> rangeImages) {
      Iterator<Map.Entry<byte[], byte[]>> iterator =
          (isDescending ? rangeImages.descendingMap() : rangeImages).entrySet().iterator();
      int index = 0;
      while (iterator.hasNext() && hasRoom()) {
        Map.Entry<byte[], byte[]> image = iterator.next();
        for (; index < page.size(); index++) {
          int order = UnitKeys.compare(page.get(index).key(), image.getKey());
          if (isDescending ? order < 0 : order > 0) {
            break;
          } else if (order != 0) {
            addUnit(page.get(index));
          }
        }
        if (image.getValue() != ABSENT) {
          addUnit(new Unit(image.getKey(), image.getValue()));
        }
      }
      page.subList(index, page.size()).forEach(this::addUnit);
    }

    private void addUnit(Unit unit) {
      if (hasRoom()) {
        units.add(unit);
        byteCount += unit.countBytes();
      }
    }
  }
}
