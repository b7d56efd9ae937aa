package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import java.util.Comparator;
import java.util.function.Consumer;

/**
 * The order of contexts by the hashes of their rows, which is the same in every store. Clients'
 * cursors and the stored progress of migrations depend on it.
 */
public final class HashOrder {
  /** The exclusive upper bound of hashes. */
  public static final long HASH_END = RowIndex.HASH_END;

  public static final Comparator<ContextKey> COMPARATOR =
      Comparator.comparingLong(HashOrder::computeHash).thenComparing(Comparator.naturalOrder());

  private HashOrder() {}

  public static long computeHash(ContextKey context) {
    return Integer.toUnsignedLong(RowTable.computeHash(context));
  }

  /**
   * Passes the contexts of a short range of hashes, which starts at {@code fromHash}, to {@code
   * visitor}, and returns the range's end. Some may have no units. Event loop only.
   */
  public static long visitContexts(UnitStore store, long fromHash, Consumer<ContextKey> visitor) {
    RowTable table = store.getTable();
    return table.visitSlots(
        fromHash, slot -> visitor.accept(table.readContext(RowIndex.getRow(slot))));
  }
}
