package dev.tenure.core.store;

import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The units of one context, sorted by key. The event loop writes it, and workers may read it. */
public final class UnitMap {
  static final int MAX_PAGE_BYTES = 512;

  /** The first page, which holds the summary and is all that most contexts have. */
  private final Page firstPage = new Page();

  /** Every page by the least key that it may hold; null while there is only the first. */
  private @Nullable TreeMap<byte[], Page> pages;

  private byte @Nullable [] firstPageEnd;
  private long byteCount;
  private int unitCount;

  public synchronized byte @Nullable [] getValue(byte[] key) {
    return findPage(key).getValue(key);
  }

  /** Stores {@code value}, or removes the unit if it is null, and returns the previous value. */
  public synchronized byte @Nullable [] putValue(byte[] key, byte @Nullable [] value) {
    Page page = findPage(key);
    int previousSize = page.getSize();
    byte[] previous = page.putValue(key, value);
    byteCount += page.getSize() - previousSize;
    unitCount += (value == null ? 0 : 1) - (previous == null ? 0 : 1);
    if (page.getSize() > MAX_PAGE_BYTES) {
      splitPage(page);
    } else if (page.getSize() == 0 && page != firstPage && pages != null) {
      pages.remove(pages.floorKey(key));
      firstPageEnd = pages.higherKey(UnitKeys.MIN);
    }
    return previous;
  }

  /**
   * Returns the first {@code limit} units in {@code [from, to)}, or the last in descending order.
   */
  public synchronized List<Unit> scanUnits(
      byte[] from, byte[] to, boolean isDescending, int limit) {
    List<Unit> units = new ArrayList<>();
    if (UnitKeys.compare(from, to) >= 0) {
      return units;
    }
    for (Page page : findPages(from, to, isDescending)) {
      int start = units.size();
      page.collectUnits(from, to, units);
      if (isDescending) {
        Collections.reverse(units.subList(start, units.size()));
      }
      if (units.size() >= limit) {
        units.subList(limit, units.size()).clear();
        break;
      }
    }
    return units;
  }

  synchronized int getUnitCount() {
    return unitCount;
  }

  /** Returns the packed size of the keys and values. */
  public synchronized long getByteCount() {
    return byteCount;
  }

  private Page findPage(byte[] key) {
    if (pages == null || firstPageEnd == null || UnitKeys.compare(key, firstPageEnd) < 0) {
      return firstPage;
    }
    return pages.floorEntry(key).getValue();
  }

  private Collection<Page> findPages(byte[] from, byte[] to, boolean isDescending) {
    if (pages == null) {
      return List.of(firstPage);
    }
    NavigableMap<byte[], Page> range = pages.subMap(pages.floorKey(from), true, to, false);
    return (isDescending ? range.descendingMap() : range).values();
  }

  private void splitPage(Page page) {
    Page upper = page.getSize() > MAX_PAGE_BYTES ? page.splitPage() : null;
    if (upper == null) {
      return;
    }
    if (pages == null) {
      pages = new TreeMap<>(UnitKeys.ORDER);
      pages.put(UnitKeys.MIN, firstPage);
    }
    pages.put(upper.getFirstKey(), upper);
    firstPageEnd = pages.higherKey(UnitKeys.MIN);
    splitPage(page);
    splitPage(upper);
  }
}
