package dev.tenure.core.store;

import dev.tenure.core.unit.Unit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies the units of a range. A step may be repeated until {@link #finishStep} accepts it. */
final class RangeScan extends PageScan {
  final List<Unit> units = new ArrayList<>();

  private final int limit;
  private final long maxBytes;
  private int acceptedCount;
  private long acceptedBytes;
  private long byteCount;

  RangeScan(byte[] from, byte[] to, boolean isDescending, int limit, long maxBytes) {
    super(from, to, isDescending);
    this.limit = limit;
    this.maxBytes = maxBytes;
  }

  /** Discards what an earlier attempt at the same step collected. */
  @Override
  void beginStep() {
    while (units.size() > acceptedCount) {
      units.removeLast();
    }
    byteCount = acceptedBytes;
  }

  @Override
  boolean collectUnits(byte[] data, int page) {
    int start = SlottedPage.findCeiling(data, page, from);
    int end = SlottedPage.findCeiling(data, page, to);
    int count = Math.min(end - start, limit - units.size());
    byteCount +=
        SlottedPage.readUnits(
            data,
            page,
            isDescending ? end - 1 : start,
            isDescending ? -1 : 1,
            count,
            maxBytes - byteCount,
            units);
    return !isFull() && (isDescending ? start == 0 : end == SlottedPage.getCount(data, page));
  }

  @Override
  boolean finishStep(byte @Nullable [] boundKey) {
    acceptedCount = units.size();
    acceptedBytes = byteCount;
    return super.finishStep(boundKey);
  }

  boolean isFull() {
    return units.size() >= limit || byteCount >= maxBytes;
  }
}
