package dev.tenure.core.cache;

import dev.tenure.core.environment.Address;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Chooses the summaries that a shard's leader adds to its answer to a fetch. Event loop only.
 *
 * <p>A context is <em>popular</em> once two nodes have fetched it. The other nodes are then likely
 * to miss it too, and a miss costs them up to two round trips and a repeated run. So each answer
 * carries the next few popular contexts that its recipient has not been offered yet.
 */
public final class ReadAhead {
  static final int MAX_CONTEXTS_PER_ANSWER = 32;
  static final int MAX_TRACKED_CONTEXTS = 4096;

  private static final int MAX_SUMMARY_UNITS = 32;
  private static final int MAX_SUMMARY_BYTES = 1024;

  private final UnitStore store;
  private final SequencedMap<ContextKey, Address> soleReaders = new LinkedHashMap<>();
  private final Set<ContextKey> popularContexts = new HashSet<>();

  /** The popular contexts in the order in which they became so. Cleared when it is full. */
  private final List<ContextKey> offerOrder = new ArrayList<>();

  /** For each node, the index in {@link #offerOrder} of the next context to offer. */
  private final Map<Address, Integer> cursors = new HashMap<>();

  public ReadAhead(UnitStore store) {
    this.store = store;
  }

  /** Notes that {@code node} has fetched {@code slices}. */
  public void recordFetch(Address node, List<Slice> slices) {
    for (Slice slice : slices) {
      if (isSmallSummary(slice) && !popularContexts.contains(slice.context())) {
        recordReader(node, slice.context());
      }
    }
  }

  /** Returns the current summaries of the next popular contexts for {@code node}. */
  public List<Slice> takeSummaries(Address node) {
    int start = cursors.getOrDefault(node, 0);
    int end = Math.min(offerOrder.size(), start + MAX_CONTEXTS_PER_ANSWER);
    cursors.put(node, end);
    List<Slice> summaries = new ArrayList<>(end - start);
    for (ContextKey context : offerOrder.subList(start, end)) {
      addSmallSummary(store, context, summaries);
    }
    return summaries;
  }

  /** Adds the summary of {@code context} to {@code summaries}, if it is resident and small. */
  static void addSmallSummary(UnitStore store, ContextKey context, List<Slice> summaries) {
    List<Unit> units =
        store.scanUnits(context, UnitKeys.MIN, UnitKeys.ENTRIES, false, MAX_SUMMARY_UNITS + 1);
    Slice summary = new Slice(context, UnitKeys.MIN, UnitKeys.ENTRIES, units);
    if (isSmallSummary(summary)) {
      summaries.add(summary);
    }
  }

  private void recordReader(Address node, ContextKey context) {
    Address firstReader = soleReaders.putIfAbsent(context, node);
    if (firstReader != null && !firstReader.equals(node)) {
      soleReaders.remove(context);
      addPopularContext(context);
    } else if (soleReaders.size() > MAX_TRACKED_CONTEXTS) {
      soleReaders.pollFirstEntry();
    }
  }

  private void addPopularContext(ContextKey context) {
    if (offerOrder.size() == MAX_TRACKED_CONTEXTS) {
      offerOrder.clear();
      popularContexts.clear();
      cursors.clear();
    }
    offerOrder.add(context);
    popularContexts.add(context);
  }

  private static boolean isSmallSummary(Slice slice) {
    if (slice.units().size() > MAX_SUMMARY_UNITS
        || !(slice.findHeader() instanceof Header.Resident)) {
      return false;
    }
    long byteCount = 0;
    for (Unit unit : slice.units()) {
      byteCount += unit.key().length + unit.value().length;
    }
    return byteCount <= MAX_SUMMARY_BYTES;
  }
}
