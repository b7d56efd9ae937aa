package dev.tenure.core.store;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Partial copies of the contexts of other shards, as rows with {@link KnownRanges}. The event loop
 * writes them, and any thread reads them with a {@link CopyCursor}.
 *
 * <p>The one copy of a context that has a resident header is its <em>home copy</em>. Its row has
 * the context's own hash, so finding it makes the directory unnecessary. The hash of any other row
 * depends on its shard too.
 *
 * <pre>
 * attributes: shard (23 bits), whether it is a home copy (1), kind below which all keys are known (8)
 * </pre>
 */
public final class CopyStore {
  private static final int KNOWN_KIND_MASK = 0xFF;
  private static final int HOME_FLAG = 1 << 8;
  private static final int SHARD_SHIFT = 9;

  /** Bounds the step that evicts a copy while all of them are in use. */
  private static final int MAX_SECOND_CHANCES = 16;

  private static final byte[] NO_MARKS = {};

  final SharedTable table;
  private final RowTable rows;
  private final CopyCursor copy;
  private final ClaimCursor claim = new ClaimCursor();
  private final UnitView unit = new UnitView();
  private ByteWriter unitWriter = new ByteWriter();
  private HashCursor evictionCursor = new HashCursor();

  /** By hash, whether a copy was read since eviction last considered it. Races are harmless. */
  private byte[] referenceMarks = NO_MARKS;

  public CopyStore(StoreLayout layout) {
    this.rows = new RowTable(layout, 0, /* hasAttributes= */ true);
    this.table = new SharedTable(rows);
    this.copy = openCursor(0, SystemContexts.OUTCOMES);
  }

  public CopyCursor openCursor(int shard, ContextKey context) {
    return new CopyCursor(this, shard, context);
  }

  /** Returns a number that is the same for every copy of {@code context} at {@code shard}. */
  public static int computeCopyId(int shard, ContextKey context) {
    return addShard(RowTable.computeHash(context), shard);
  }

  /** Returns the size of the allocated blocks. */
  public long getByteCount() {
    return rows.getAllocatedBytes();
  }

  public int getCopyCount() {
    return rows.getRowCount();
  }

  /**
   * Records that the context had exactly {@code units} in {@code [from, to)}, in ascending order.
   * If that changes its header, the rest of the copy is dropped.
   */
  public void putRange(int shard, ContextKey context, byte[] from, byte[] to, List<Unit> units) {
    if (UnitKeys.compare(from, to) >= 0) {
      return;
    }
    copy.moveTo(shard, context);
    boolean hasHeaderKey = hasHeaderKey(context, from, to);
    byte[] header = hasHeaderKey ? findHeader(units) : null;
    long stamp = table.beginWrite();
    try {
      if (hasHeaderKey && !Arrays.equals(header, rows.getValue(findRow(), UnitKeys.HEADER))) {
        removeRow();
      }
      if (findRow() == SlabHeap.NULL) {
        addRow(Header.isResident(header));
      }
      if (!rows.tryReplaceUnits(findRow(), copy.hash, from, to, units)) {
        removeUnits(from, to);
        units.forEach(stored -> putUnit(stored.key(), stored.value()));
      }
      byte[] start = Objects.requireNonNullElse(findKnownStart(from), from);
      byte[] end = Objects.requireNonNullElse(findKnownEnd(to), to);
      removeUnits(KnownRanges.createKey(start), KnownRanges.createKey(end));
      putKnownRange(start, end);
    } finally {
      table.endWrite(stamp);
    }
  }

  /** Makes {@code [from, to)} unknown, and the whole copy if that includes its header. */
  public void forgetRange(int shard, ContextKey context, byte[] from, byte[] to) {
    copy.moveTo(shard, context);
    if (hasHeaderKey(context, from, to)) {
      removeCopy(shard, context);
    } else if (findRow() != SlabHeap.NULL && UnitKeys.compare(from, to) < 0) {
      long stamp = table.beginWrite();
      try {
        removeUnits(from, to);
        removeKnownRange(from, to);
      } finally {
        table.endWrite(stamp);
      }
    }
  }

  public void removeCopy(int shard, ContextKey context) {
    copy.moveTo(shard, context);
    long stamp = table.beginWrite();
    try {
      removeRow();
    } finally {
      table.endWrite(stamp);
    }
  }

  /** Makes the home copy of {@code context}, if there is one, its copy at {@code shard}. */
  public void moveHomeCopy(ContextKey context, int shard) {
    if (copy.moveToHome(context) == shard) {
      return;
    }
    removeCopy(shard, context);
    copy.moveTo(CopyCursor.HOME, context);
    long stamp = table.beginWrite();
    try {
      long row = findRow();
      if (row != SlabHeap.NULL) {
        rows.setAttributes(row, shard << SHARD_SHIFT | HOME_FLAG | getKnownKind(rows, row));
      }
    } finally {
      table.endWrite(stamp);
    }
  }

  public void removeHomeCopy(ContextKey context) {
    removeCopy(CopyCursor.HOME, context);
  }

  /** Applies committed effects to the known units. One on the header drops the copy. */
  public void applyEffects(ContextClaims claims) {
    copy.moveTo(claims.shard(), claims.context());
    if (findRow() == SlabHeap.NULL) {
      return;
    }
    long stamp = table.beginWrite();
    try {
      for (claim.moveTo(claims); claim.advanceToUpdate(); ) {
        if (!claim.hasEffect()) {
          continue;
        } else if (!claims.context().isSystem() && claim.getClaimOffset() == claims.getStart()) {
          removeRow();
          return;
        }
        applyEffect();
      }
    } finally {
      table.endWrite(stamp);
    }
  }

  /**
   * Makes reads mark their copies for {@link #evictCopy}, in a table of {@code markCount} marks.
   */
  public void trackReferences(int markCount) {
    if (referenceMarks.length == 0) {
      referenceMarks = new byte[markCount];
    }
  }

  /**
   * Removes the next copy in the order of hashes that was not read lately, unless {@code isPinned}
   * accepts its {@link #computeCopyId}. Returns whether it did. There must be a copy.
   */
  public boolean evictCopy(IntPredicate isPinned) {
    for (int chanceCount = 0; ; chanceCount++) {
      if (!evictionCursor.hasNextHash(rows)) {
        evictionCursor = new HashCursor();
        continue;
      }
      int hash = evictionCursor.takeHash(rows);
      if (chanceCount >= MAX_SECOND_CHANCES || !clearReferenceMark(hash)) {
        return evictRows(hash, isPinned);
      }
    }
  }

  /** See {@link UnitStore#checkInvariants}. */
  public void checkInvariants() {
    rows.checkInvariants();
  }

  void markReferenced(int hash) {
    byte[] marks = referenceMarks;
    if (marks.length > 0) {
      marks[RowIndex.scaleHash(hash, marks.length)] = 1;
    }
  }

  /** Returns a hash that differs from {@code hash}, and from the result for any other shard. */
  static int addShard(int hash, int shard) {
    return hash + (shard + 1) * (0x85EBCA6B << Integer.numberOfTrailingZeros(RowIndex.HASH_MASK));
  }

  static int getShard(RowTable rows, long row) {
    return rows.getAttributes(row) >>> SHARD_SHIFT;
  }

  static int getKnownKind(RowTable rows, long row) {
    return rows.getAttributes(row) & KNOWN_KIND_MASK;
  }

  private boolean clearReferenceMark(int hash) {
    int index = RowIndex.scaleHash(hash, referenceMarks.length);
    boolean isMarked = referenceMarks.length > 0 && referenceMarks[index] != 0;
    if (isMarked) {
      referenceMarks[index] = 0;
    }
    return isMarked;
  }

  private boolean evictRows(int hash, IntPredicate isPinned) {
    for (int skipCount = 0; ; skipCount++) {
      long row = rows.findRowByHash(hash, skipCount);
      if (row == SlabHeap.NULL) {
        return false;
      }
      boolean isHome = (rows.getAttributes(row) & HOME_FLAG) != 0;
      if (!isPinned.test(isHome ? addShard(hash, getShard(rows, row)) : hash)) {
        long stamp = table.beginWrite();
        try {
          rows.removeRow(row, hash);
        } finally {
          table.endWrite(stamp);
        }
        return true;
      }
    }
  }

  private void applyEffect() {
    byte[] data = claim.getData();
    int keyOffset = claim.getKeyOffset();
    int keyLength = claim.getKeyLength();
    long row = findRow();
    boolean isAddition = claim.getEffectTag() == EffectTag.ADD;
    boolean isKindKnown = RowTable.getKind(data, keyOffset, keyLength) < getKnownKind(rows, row);
    boolean isPresent =
        (isAddition || !isKindKnown) && rows.findUnit(row, data, keyOffset, keyLength, copy);
    if (!isPresent && !isKindKnown && !KnownRanges.containsKey(rows, row, claim.copyKey(), copy)) {
      return;
    }
    if (isAddition) {
      if (!isPresent || CounterCodec.isCounter(copy.data, copy.valueOffset)) {
        addToCounter(isPresent ? CounterCodec.decode(copy.data, copy.valueOffset) : 0);
      }
      return;
    }
    unit.setData(data);
    unit.keyOffset = keyOffset;
    unit.keyLength = keyLength;
    unit.valueOffset = claim.getValueOffset();
    unit.valueLength =
        claim.getEffectTag() == EffectTag.PUT ? claim.getValueLength() : UnitView.ABSENT;
    rows.putUnit(row, copy.hash, unit, null);
  }

  private void addToCounter(long count) {
    // The copy may have changed since the plan, to a value at which the addition overflows.
    if (count >= claim.getMin() && count <= claim.getMax()) {
      unitWriter.truncate(0);
      unitWriter.writeRaw(claim.getData(), claim.getKeyOffset(), claim.getKeyLength());
      unitWriter.writeByte(CounterCodec.TAG).writeSignedVarLong(count + claim.getDelta());
      putWrittenUnit(claim.getKeyLength());
    }
  }

  private void putUnit(byte[] key, byte[] value) {
    unitWriter.truncate(0);
    unitWriter.writeRaw(key).writeRaw(value);
    putWrittenUnit(key.length);
  }

  private void putWrittenUnit(int keyLength) {
    unit.setData(unitWriter.getBuffer());
    unit.keyOffset = 0;
    unit.keyLength = keyLength;
    unit.valueOffset = keyLength;
    unit.valueLength = unitWriter.getSize() - keyLength;
    rows.putUnit(findRow(), copy.hash, unit, null);
    if (unitWriter.getSize() > SizeClass.MAX_BLOCK_BYTES) {
      unitWriter = new ByteWriter();
      unit.data = UnitKeys.MIN;
    }
  }

  private void removeUnits(byte[] from, byte[] to) {
    while (rows.findCeiling(findRow(), from, 0, from.length, false, copy)
        && UnitKeys.compare(copy.data, copy.keyOffset, copy.keyLength, to) < 0) {
      // A removal reads the key before it changes the page.
      copy.valueLength = UnitView.ABSENT;
      rows.putUnit(copy.row, copy.hash, copy, null);
    }
  }

  private void removeKnownRange(byte[] from, byte[] to) {
    byte[] start = findKnownStart(from);
    byte[] end = findKnownEnd(to);
    removeUnits(KnownRanges.createKey(from), UnitKeys.getSuccessor(KnownRanges.createKey(to)));
    if (from.length == 0) {
      setKnownKind(0);
    }
    if (start != null) {
      putKnownRange(start, from);
    }
    if (end != null) {
      putKnownRange(to, end);
    }
  }

  private void putKnownRange(byte[] start, byte[] end) {
    putUnit(KnownRanges.createKey(end), start);
    if (start.length == 0) {
      setKnownKind(end[0] & 0xFF);
    }
  }

  private void setKnownKind(int kind) {
    rows.setAttributes(findRow(), (rows.getAttributes(findRow()) & ~KNOWN_KIND_MASK) | kind);
  }

  private byte @Nullable [] findKnownStart(byte[] end) {
    return KnownRanges.findStart(rows, findRow(), end, copy);
  }

  private byte @Nullable [] findKnownEnd(byte[] key) {
    return KnownRanges.findEnd(rows, findRow(), key, copy);
  }

  /** Adds the row of the selected copy, which replaces any home copy if {@code isHome}. */
  private void addRow(boolean isHome) {
    int hash = RowTable.computeHash(copy.context);
    long oldHome = isHome ? rows.findRow(copy.context, hash) : SlabHeap.NULL;
    if (oldHome != SlabHeap.NULL) {
      rows.removeRow(oldHome, hash);
    }
    byte[] context = copy.context.encode();
    long row = rows.addRow(isHome ? hash : addShard(hash, copy.shard), context, 0, context.length);
    rows.setAttributes(row, copy.shard << SHARD_SHIFT | (isHome ? HOME_FLAG : 0));
  }

  private void removeRow() {
    if (findRow() != SlabHeap.NULL) {
      rows.removeRow(copy.row, copy.hash);
    }
  }

  private long findRow() {
    return copy.findRow(rows);
  }

  private static boolean hasHeaderKey(ContextKey context, byte[] from, byte[] to) {
    return !context.isSystem()
        && UnitKeys.compare(from, UnitKeys.HEADER) <= 0
        && UnitKeys.compare(UnitKeys.HEADER, to) < 0;
  }

  private static byte @Nullable [] findHeader(List<Unit> units) {
    return !units.isEmpty() && Arrays.equals(units.getFirst().key(), UnitKeys.HEADER)
        ? units.getFirst().value()
        : null;
  }
}
