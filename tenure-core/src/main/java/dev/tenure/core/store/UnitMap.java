package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The units of one context, sorted by key and packed into {@link Page}s. */
public non-sealed class UnitMap extends UnitTable {
  private static final long MAX_WORD = -1;

  /** The units below the index's bound. It holds the summary and is all that most contexts have. */
  private byte[] firstPage = Page.EMPTY;

  /** The other pages; null if there are none. */
  private @Nullable PageIndex index;

  /** The first word of the index's bound, so that reading the summary does not load the index. */
  private long indexBoundWord = MAX_WORD;

  private long byteCount;
  private int unitCount;

  public UnitMap(ContextKey context) {
    super(context);
  }

  /** Stores {@code units}, which are in ascending key order. */
  public synchronized void putUnits(List<Unit> units) {
    byte[] page = unitCount == 0 ? Page.packUnits(units) : null;
    if (page == null) {
      units.forEach(unit -> putValue(unit.key(), unit.value()));
    } else {
      firstPage = page;
      unitCount = units.size();
      byteCount = Page.getContentBytes(page);
    }
  }

  @Override
  public synchronized byte @Nullable [] getValue(byte[] key) {
    byte[] page = findPage(key);
    return Page.readValue(page, Page.findKey(page, key));
  }

  /** Starts to load the first page and the index into the processor's cache. Event loop only. */
  void prefetchPages() {
    Page.prefetchContents(firstPage);
    if (index != null) {
      index.prefetchBounds();
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A page that is updated in place needs no store.
  public synchronized byte @Nullable [] putValue(byte[] key, byte @Nullable [] value) {
    byte[] page = findPage(key);
    int position = Page.findKey(page, key);
    byte[] previous = Page.readValue(page, position);
    byteCount += Page.getEntrySize(key, value) - Page.getEntrySize(key, previous);
    unitCount += (value == null ? 0 : 1) - (previous == null ? 0 : 1);
    byte[] updated = Page.putValue(page, position, key, value);
    if (updated != page || Page.isEmpty(updated) || Page.findSplitOffset(updated) >= 0) {
      storePage(key, updated);
    }
    return previous;
  }

  @Override
  public synchronized List<Unit> scanUnits(
      byte[] from, byte[] to, boolean isDescending, int limit) {
    List<Unit> units = new ArrayList<>();
    Predicate<byte[]> collector = page -> collectUnits(page, from, to, isDescending, limit, units);
    if (index == null || isBelowIndex(to)) {
      collectUnits(firstPage, from, to, isDescending, limit, units);
    } else if (isDescending) {
      var _ = index.visitPages(from, to, true, collector) && collector.test(firstPage);
    } else {
      var _ = collector.test(firstPage) && index.visitPages(from, to, false, collector);
    }
    return units;
  }

  @Override
  public synchronized int getUnitCount() {
    return unitCount;
  }

  @Override
  public synchronized long getByteCount() {
    return byteCount;
  }

  /** Adds one page's share of a scan to {@code units}, and returns whether more are needed. */
  private static boolean collectUnits(
      byte[] page, byte[] from, byte[] to, boolean isDescending, int limit, List<Unit> units) {
    int start = units.size();
    Page.collectUnits(page, from, to, isDescending ? Integer.MAX_VALUE : limit - start, units);
    if (isDescending) {
      Collections.reverse(units.subList(start, units.size()));
      units.subList(Math.min(limit, units.size()), units.size()).clear();
    }
    return units.size() < limit;
  }

  /** Returns whether the first word of {@code key} suffices to place it in the first page. */
  private boolean isBelowIndex(byte[] key) {
    return Long.compareUnsigned(UnitKeys.packWord(key, 0, key.length), indexBoundWord) < 0;
  }

  private byte[] findPage(byte[] key) {
    byte[] page = index == null || isBelowIndex(key) ? null : index.findPage(key);
    return page == null ? firstPage : page;
  }

  /** Replaces the page of {@code key}. An empty page is removed, and a large one is split. */
  private void storePage(byte[] key, byte[] page) {
    int splitOffset = Page.findSplitOffset(page);
    byte[] lower = splitOffset < 0 ? page : Page.copyUnitsBefore(page, splitOffset);
    if (index == null || index.findPage(key) == null) {
      firstPage = lower;
    } else if (Page.isEmpty(lower)) {
      index.removePage(key);
      setIndex(index);
    } else {
      index.replacePage(key, lower);
    }
    if (splitOffset >= 0) {
      byte[] bound = Page.readKey(page, splitOffset);
      byte[] upper = Page.copyUnitsFrom(page, splitOffset);
      setIndex((index == null ? new PageIndex() : index).addPage(bound, upper));
      storePage(bound, upper);
    }
  }

  private void setIndex(PageIndex root) {
    index = root.isEmpty() ? null : root;
    indexBoundWord = root.isEmpty() ? MAX_WORD : root.getBoundWord();
  }
}
