package dev.tenure.core.collection;

import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * A fail-fast iterator over a range of entries, which reads and claims them a page at a time.
 *
 * <p>Each page of a remote collection costs a repetition of the run. Pages therefore grow
 * geometrically, while a loop that ends early claims only a few entries more than it saw.
 *
 * <p>As in the JDK, the next entry is found before the loop's body runs, so that a change in the
 * last iteration does not continue the loop.
 */
final class EntryIterator<T extends @Nullable Object> implements Iterator<T> {
  private static final int MIN_PAGE_SIZE = 16;
  private static final int MAX_PAGE_SIZE = 1 << 16;
  private static final int PAGE_GROWTH_FACTOR = 8;

  private final EntryStore store;
  private final boolean isDescending;
  private final EntryDecoder<T> decoder;

  /** The bounds of the part that no page has covered yet. */
  private byte[] from;

  private byte[] to;
  private List<Unit> page = List.of();
  private int pageIndex;
  private boolean isLastPage;

  private int expectedStructureVersion;
  private long returnedCount;
  private @Nullable Unit lastEntry;

  EntryIterator(
      EntryStore store, byte[] from, byte[] to, boolean isDescending, EntryDecoder<T> decoder) {
    this.store = store;
    this.from = from;
    this.to = to;
    this.isDescending = isDescending;
    this.decoder = decoder;
    this.expectedStructureVersion = store.getStructureVersion();
    readPage();
  }

  /** Returns the size of the page that follows {@code readCount} consecutive entries. */
  static int computePageSize(long readCount) {
    return Math.clamp(readCount * PAGE_GROWTH_FACTOR, MIN_PAGE_SIZE, MAX_PAGE_SIZE);
  }

  @Override
  public boolean hasNext() {
    return pageIndex < page.size();
  }

  private void readPage() {
    int pageSize = computePageSize(returnedCount);
    List<Unit> entries = store.scanEntries(from, to, isDescending, pageSize);
    page = entries;
    pageIndex = 0;

    isLastPage = StateView.isLastPage(entries, pageSize);
    if (!isLastPage && isDescending) {
      to = entries.getLast().key();
    } else if (!isLastPage) {
      from = UnitKeys.getSuccessor(entries.getLast().key());
    }
  }

  @Override
  public @Nullable T next() {
    checkStructureVersion();
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    Unit entry = page.get(pageIndex++);
    lastEntry = entry;
    returnedCount++;
    if (pageIndex == page.size() && !isLastPage) {
      readPage();
    }
    return decoder.decodeEntry(store, store.refreshEntry(entry));
  }

  @Override
  public void remove() {
    if (lastEntry == null) {
      throw new IllegalStateException("remove() must follow next()");
    }
    checkStructureVersion();
    store.removeEntry(store.refreshEntry(lastEntry));
    lastEntry = null;
    expectedStructureVersion = store.getStructureVersion();
  }

  private void checkStructureVersion() {
    if (expectedStructureVersion != store.getStructureVersion()) {
      throw new ConcurrentModificationException(
          store.getField() + " was modified during an iteration");
    }
  }
}
