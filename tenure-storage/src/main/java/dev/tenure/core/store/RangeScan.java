package dev.tenure.core.store;

import dev.tenure.core.unit.Unit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies the units of a range. A step may be repeated until {@link #finishStep} accepts it. */
final class RangeScan extends PageScan {
  final List<Unit> units = new ArrayList<>();

  private final int limit;
  private final long maxValueBytes;
  private int acceptedCount;
  private long acceptedValueBytes;
  private long valueBytes;

  RangeScan(byte[] from, byte[] to, boolean isDescending, int limit, long maxValueBytes) {
    super(from, to, isDescending);
    this.limit = limit;
    this.maxValueBytes = maxValueBytes;
  }

  /** Discards what an earlier attempt at the same step collected. */
  @Override
  void beginStep() {
    while (units.size() > acceptedCount) {
      units.removeLast();
    }
    valueBytes = acceptedValueBytes;
  }

  @Override
  boolean collectUnits(byte[] data, int page) {
    int start = SlottedPage.findCeiling(data, page, from);
    int end = SlottedPage.findCeiling(data, page, to);
    int count = Math.min(end - start, limit - units.size());
    valueBytes +=
        SlottedPage.readUnits(
            data,
            page,
            isDescending ? end - 1 : start,
            isDescending ? -1 : 1,
            count,
            maxValueBytes - valueBytes,
            units);
    return !isFull() && (isDescending ? start == 0 : end == SlottedPage.getCount(data, page));
  }

  @Override
  boolean finishStep(byte @Nullable [] boundKey) {
    acceptedCount = units.size();
    acceptedValueBytes = valueBytes;
    return super.finishStep(boundKey);
  }

  boolean isFull() {
    return units.size() >= limit || valueBytes >= maxValueBytes;
  }
}
