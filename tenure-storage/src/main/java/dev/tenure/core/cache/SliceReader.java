package dev.tenure.core.cache;

import dev.tenure.core.store.UnitReader;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers one fetch from a shard's store, adding what the run is likely to miss next. */
public final class SliceReader {
  /** A collection with fewer entries than this is sent whole when one entry is asked for. */
  private static final int SMALL_COLLECTION_ENTRIES = 64;

  private static final int SMALL_CONTEXT_BYTES = 16 << 10;
  private static final int MAX_OWNER_DEPTH = 2;
  private static final int MAX_GRAPH_SUMMARY_FIELD_BYTES = 1 << 10;

  /** A sequence of answers ends at this size, and the next run asks for the rest again. */
  public static final int MAX_REPLY_BYTES = 8 << 20;

  /** An answer takes no further unit once it has this size. */
  public static final int MAX_ANSWER_BYTES = 512 << 10;

  /** An answer takes no further read after this many units, and no more of one read. */
  public static final int MAX_ANSWER_UNITS = 8192;

  private final UnitReader store;
  private final int maxAnswerBytes;
  private final List<Slice> slices = new ArrayList<>();
  private final Set<ContextKey> includedOwners = new HashSet<>();
  private final List<RangeRead> remainingReads = new ArrayList<>();
  private int unitCount;
  private long byteCount;

  /** The size of the fields that were read, but that graph summaries leave out. */
  private long omittedBytes;

  private SliceReader(UnitReader store, int maxAnswerBytes) {
    this.store = store;
    this.maxAnswerBytes = maxAnswerBytes;
  }

  /**
   * One task's answer.
   *
   * @param remainingReads what was left out for its size, to be asked for next
   */
  public record Answer(List<Slice> slices, List<RangeRead> remainingReads, long byteCount) {}

  public static Answer answerReads(UnitReader store, List<RangeRead> reads) {
    return answerReads(store, reads, MAX_ANSWER_BYTES);
  }

  /** Returns an answer that takes no further unit once it has {@code maxBytes}. */
  public static Answer answerReads(UnitReader store, List<RangeRead> reads, int maxBytes) {
    SliceReader reader = new SliceReader(store, maxBytes);
    for (int index = 0; index < reads.size() && reader.omittedBytes < MAX_REPLY_BYTES; index++) {
      if (reader.unitCount < MAX_ANSWER_UNITS && reader.byteCount < maxBytes) {
        reader.answerRead(reads.get(index));
      } else {
        reader.remainingReads.add(reads.get(index));
      }
    }
    return new Answer(reader.slices, reader.remainingReads, reader.byteCount);
  }

  /** Returns the slices of the first answer to {@code reads}. */
  public static List<Slice> readSlices(UnitReader store, List<RangeRead> reads) {
    return answerReads(store, reads).slices();
  }

  private void answerRead(RangeRead read) {
    if (overlapsFieldsWithoutHeader(read)) {
      // Only the header guards a final field, so the cache needs both from one incarnation.
      addSlice(new RangeRead(read.context(), UnitKeys.HEADER, UnitKeys.DOMINANCE, false, 1));
    }
    Slice slice =
        read.isGraphSummary()
            ? addGraphSummary(read.context())
            : addSlice(widenToSmallCollection(read));
    for (int depth = 0; depth < MAX_OWNER_DEPTH && byteCount < maxAnswerBytes; depth++) {
      ContextKey owner = findLocalOwner(slice);
      if (owner == null || !includedOwners.add(owner)) {
        return;
      }
      slice = read.isGraphSummary() ? addGraphSummary(owner) : addSlice(RangeRead.ofSummary(owner));
    }
  }

  /** Adds the slices between the large fields of the summary, and returns the last. */
  private Slice addGraphSummary(ContextKey context) {
    Slice summary = addSlice(RangeRead.ofSummary(context), MAX_REPLY_BYTES);
    slices.removeLast();
    byte[] from = summary.from();
    List<Unit> units = new ArrayList<>();
    for (Unit unit : summary.units()) {
      if (UnitKeys.hasPrefix(unit.key(), UnitKeys.FIELDS)
          && unit.value().length > MAX_GRAPH_SUMMARY_FIELD_BYTES) {
        slices.add(new Slice(context, from, unit.key(), units));
        byteCount -= unit.value().length;
        omittedBytes += unit.value().length;
        from = UnitKeys.getSuccessor(unit.key());
        units = new ArrayList<>();
      } else {
        units.add(unit);
      }
    }
    slices.add(new Slice(context, from, summary.to(), units));
    return slices.getLast();
  }

  private static boolean overlapsFieldsWithoutHeader(RangeRead read) {
    return !read.context().isSystem()
        && UnitKeys.compare(UnitKeys.HEADER, read.from()) < 0
        && UnitKeys.compare(read.from(), UnitKeys.OWNERS) < 0;
  }

  private RangeRead widenToSmallCollection(RangeRead read) {
    boolean isEntry =
        !read.context().isSystem()
            && read.from().length > UnitKeys.ENTRY_PREFIX_LENGTH
            && UnitKeys.hasPrefix(read.from(), UnitKeys.ENTRIES);
    if (!isEntry || store.getByteCount(read.context()) > SMALL_CONTEXT_BYTES) {
      return read;
    }
    byte[] from = Arrays.copyOf(read.from(), UnitKeys.ENTRY_PREFIX_LENGTH);
    byte[] to = UnitKeys.getPrefixEnd(from);
    boolean isSmall =
        UnitKeys.compare(read.to(), to) <= 0
            && store
                    .scanUnitsUpToBytes(
                        read.context(), from, to, false, SMALL_COLLECTION_ENTRIES, Long.MAX_VALUE)
                    .size()
                < SMALL_COLLECTION_ENTRIES;
    return isSmall
        ? new RangeRead(read.context(), from, to, false, SMALL_COLLECTION_ENTRIES)
        : read;
  }

  private Slice addSlice(RangeRead read) {
    // A small context is never divided among answers.
    return addSlice(read, Math.max(SMALL_CONTEXT_BYTES, maxAnswerBytes - byteCount));
  }

  private Slice addSlice(RangeRead read, long maxBytes) {
    int limit = Math.clamp(read.limit(), 1, MAX_ANSWER_UNITS);
    List<Unit> sent =
        store.scanUnitsUpToBytes(
            read.context(), read.from(), read.to(), read.isDescending(), limit, maxBytes);
    int count = sent.size();
    long sentBytes = Unit.countBytes(sent);
    byteCount += read.countBytes() + sentBytes;
    boolean isComplete = count < limit && sentBytes < maxBytes;
    Slice slice =
        read.isDescending()
            ? new Slice(
                read.context(),
                isComplete ? read.from() : sent.getLast().key(),
                read.to(),
                sent.reversed())
            : new Slice(
                read.context(),
                read.from(),
                isComplete ? read.to() : UnitKeys.getSuccessor(sent.getLast().key()),
                sent);
    slices.add(slice);
    unitCount += count;
    if (!isComplete
        && count < read.limit()
        && !(Arrays.equals(slice.from(), read.from()) && Arrays.equals(slice.to(), read.to()))) {
      remainingReads.add(
          new RangeRead(
              read.context(),
              read.isDescending() ? read.from() : slice.to(),
              read.isDescending() ? slice.from() : read.to(),
              read.isDescending(),
              read.limit() - count));
    }
    return slice;
  }

  /**
   * Returns an owner that lives on this shard, if {@code slice} is a summary that ends with one.
   */
  private @Nullable ContextKey findLocalOwner(Slice slice) {
    if (slice.findHeader() == null
        || !UnitKeys.hasPrefix(slice.units().getLast().key(), UnitKeys.OWNERS)) {
      return null;
    }
    ContextKey owner = UnitKeys.parseOwnerKey(slice.units().getLast().key());
    byte[] header = store.getValue(owner, UnitKeys.HEADER);
    return Header.isResident(header) ? owner : null;
  }
}
