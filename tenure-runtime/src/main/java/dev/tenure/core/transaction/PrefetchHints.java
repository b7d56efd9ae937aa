package dev.tenure.core.transaction;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.value.Members;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** The contexts that a run is likely to use, so that a miss fetches them in the same batch. */
final class PrefetchHints {
  /** Only a miss decodes the members of a page of this many entries. */
  private static final int MIN_LARGE_PAGE_UNITS = 1 << 10;

  /** Bounds the large pages before the last. The run has decoded what it needs of earlier ones. */
  private static final int MAX_EARLIER_UNITS = 1 << 15;

  private final List<ContextKey> contexts = new ArrayList<>();
  private final Queue<List<Unit>> largePages = new ArrayDeque<>(0);
  private int largePageUnitCount;

  void addContext(ContextKey context) {
    if (contexts.size() < Transaction.MAX_UNITS) {
      contexts.add(context);
    }
  }

  void addMembers(List<Unit> entries) {
    if (entries.size() < MIN_LARGE_PAGE_UNITS) {
      entries.forEach(entry -> Members.findMembers(entry, this::addContext));
      return;
    }
    while (largePageUnitCount > MAX_EARLIER_UNITS) {
      largePageUnitCount -= largePages.remove().size();
    }
    largePages.add(entries);
    largePageUnitCount += entries.size();
  }

  List<ContextKey> listContexts() {
    List<ContextKey> listed = new ArrayList<>(contexts);
    largePages.forEach(page -> page.forEach(entry -> Members.findMembers(entry, listed::add)));
    return listed;
  }
}
