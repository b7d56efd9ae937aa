package dev.tenure.core.cache;

import dev.tenure.core.store.UnitReader;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The collections, by context class, whose entries other shards have lately fetched from one store.
 * A run that misses the summary of a small context of that class would miss those entries next, so
 * they are sent with it. Event loop only.
 */
public final class RequestedCollections {
  /** One fetch of entries pays for so many predictions, which bounds the cost of wrong ones. */
  static final int CREDIT_PER_FETCH = 16;

  private static final int MAX_CREDIT = 256;
  private static final int MAX_COLLECTIONS = 32;
  private static final int MAX_CONTEXT_BYTES = 2 << 10;

  private static final class Credit {
    final int classId;
    final byte[] prefix;
    int predictionCount;

    Credit(int classId, byte[] prefix) {
      this.classId = classId;
      this.prefix = prefix;
    }
  }

  private final UnitReader store;
  private final List<Credit> credits = new ArrayList<>();

  public RequestedCollections(UnitReader store) {
    this.store = store;
  }

  /** Learns from {@code reads}, and returns them followed by the predicted ones. */
  public List<RangeRead> addPredictedReads(List<RangeRead> reads) {
    List<RangeRead> extended = new ArrayList<>(reads);
    for (RangeRead read : reads) {
      ContextKey context = read.context();
      if (context.isSystem()) {
        continue;
      }
      if (read.from().length >= UnitKeys.ENTRY_PREFIX_LENGTH
          && UnitKeys.hasPrefix(read.from(), UnitKeys.ENTRIES)
          && isSmallResident(context)) {
        addCredit(context.getClassId(), Arrays.copyOf(read.from(), UnitKeys.ENTRY_PREFIX_LENGTH));
      } else if (read.isSummary()) {
        predictReads(context, extended);
      }
    }
    credits.removeIf(credit -> credit.predictionCount == 0);
    return extended;
  }

  private void predictReads(ContextKey context, List<RangeRead> reads) {
    for (Credit credit : credits) {
      if (credit.classId == context.getClassId()
          && credit.predictionCount > 0
          && isSmallResident(context)) {
        credit.predictionCount--;
        byte[] end = UnitKeys.getPrefixEnd(credit.prefix);
        reads.add(new RangeRead(context, credit.prefix, end, false, MAX_CONTEXT_BYTES));
      }
    }
  }

  private void addCredit(int classId, byte[] prefix) {
    Credit credit =
        credits.stream()
            .filter(each -> each.classId == classId && Arrays.equals(each.prefix, prefix))
            .findFirst()
            .orElse(null);
    if (credit == null) {
      if (credits.size() == MAX_COLLECTIONS) {
        credits.removeFirst();
      }
      credit = new Credit(classId, prefix);
      credits.add(credit);
    }
    credit.predictionCount = Math.min(credit.predictionCount + CREDIT_PER_FETCH, MAX_CREDIT);
  }

  private boolean isSmallResident(ContextKey context) {
    return store.getByteCount(context) <= MAX_CONTEXT_BYTES
        && Header.isResident(store.getValue(context, UnitKeys.HEADER));
  }
}
