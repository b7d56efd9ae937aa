package dev.tenure.core.cache;

import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The contexts that live on one shard, by class, from a scan in bounded steps. It yields the
 * shard's {@link Census}, and the summaries with which other nodes warm their caches. Event loop
 * only.
 */
public final class ShardInventory {
  static final int CONTEXTS_PER_STEP = 256;
  static final int CONTEXTS_PER_PAGE = 256;

  /** The memory of a {@link ContextKey} in a list, apart from its id. */
  private static final long KEY_OVERHEAD_BYTES = 64;

  private static final class ClassContexts {
    long count;
    long keyBytes;
    boolean isCountedOnly;

    /** Empty once the class is too numerous to be selected, or its keys take too much memory. */
    List<ContextKey> keys = new ArrayList<>();
  }

  private final UnitStore store;
  private final long term;
  private final long writeCount;
  private final long maxClassSize;
  private long freeKeyBytes;
  private final Iterator<ContextKey> unscanned;
  private final Map<Integer, ClassContexts> classes = new TreeMap<>();
  private boolean isEmpty = true;

  /**
   * Starts a scan of {@code store}. {@code term} and {@code writeCount} are those of the census. A
   * class with more than {@code maxClassSize} contexts is only counted, and so are the largest
   * classes once the keys exceed {@code maxKeyBytes}.
   */
  public ShardInventory(
      UnitStore store, long term, long writeCount, long maxClassSize, long maxKeyBytes) {
    this.freeKeyBytes = maxKeyBytes;
    this.maxClassSize = maxClassSize;
    this.store = store;
    this.term = term;
    this.writeCount = writeCount;
    this.unscanned = store.getContexts().iterator();
  }

  /** Scans the next contexts, and returns whether any remain. */
  public boolean advanceScan() {
    for (int count = 0; count < CONTEXTS_PER_STEP && unscanned.hasNext(); count++) {
      ContextKey context = unscanned.next();
      isEmpty &= context.isSystem();
      if (!context.isSystem() && Header.isResident(store.getValue(context, UnitKeys.HEADER))) {
        ClassContexts contexts =
            classes.computeIfAbsent(context.getClassId(), _ -> new ClassContexts());
        if (++contexts.count > maxClassSize) {
          discardKeys(contexts);
        } else if (!contexts.isCountedOnly) {
          addKey(contexts, context);
        }
      }
    }
    return unscanned.hasNext();
  }

  private void addKey(ClassContexts contexts, ContextKey context) {
    long byteCount = KEY_OVERHEAD_BYTES + context.getByteCount();
    contexts.keys.add(context);
    contexts.keyBytes += byteCount;
    freeKeyBytes -= byteCount;
    if (freeKeyBytes < 0) {
      discardKeys(
          Collections.max(classes.values(), Comparator.comparingLong(each -> each.keyBytes)));
    }
  }

  private void discardKeys(ClassContexts contexts) {
    freeKeyBytes += contexts.keyBytes;
    contexts.keyBytes = 0;
    contexts.keys = List.of();
    contexts.isCountedOnly = true;
  }

  /** Returns whether the scan has found neither a context nor a directory entry. */
  public boolean isEmpty() {
    return isEmpty;
  }

  public Census createCensus() {
    List<Census.ClassCount> counts = new ArrayList<>();
    classes.forEach(
        (classId, contexts) -> counts.add(new Census.ClassCount(classId, contexts.count)));
    return new Census(term, writeCount, counts);
  }

  /**
   * Adds to {@code summaries} the current small summaries of one page of the contexts of {@code
   * classIds}, starting at index {@code start}. Returns the next page's start, or 0 after the last.
   */
  public int readPage(List<Integer> classIds, int start, List<Slice> summaries) {
    long end = (long) start + CONTEXTS_PER_PAGE;
    int classStart = 0;
    for (int classId : classIds) {
      ClassContexts contexts = classes.get(classId);
      List<ContextKey> keys = contexts == null ? List.of() : contexts.keys;
      for (int index = Math.max(0, start - classStart);
          index < Math.min(keys.size(), end - classStart);
          index++) {
        ReadAhead.addSmallSummary(store, keys.get(index), summaries);
      }
      classStart += keys.size();
    }
    return end < classStart ? (int) end : 0;
  }
}
