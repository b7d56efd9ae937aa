package dev.tenure.core.transaction;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the claims of a run, one context after another, into the one array of its plan. */
final class FootprintWriter {
  /** The callers of a run add the claims on the application's version and on the outcome. */
  private static final int SPARE_CONTEXT_COUNT = 2;

  private static final int MAX_RETAINED_CONTEXT_COUNT = 256;

  // The fields of a context's descriptor.
  private static final int SHARD = 0;
  private static final int LEVEL = 1;
  private static final int END = 2;
  private static final int IS_READ_IN_PLACE = 3;
  private static final int AFFECTS_CACHE = 4;
  private static final int DESCRIPTOR_SIZE = 5;

  private record LargeDigest(int contextIndex, Guard.Digest guard) {}

  final ByteWriter output = new ByteWriter();

  /** Whether an assignment of an equal value has an effect, which orders the times of events. */
  boolean keepsEqualAssignments;

  /** For the context that is being written, see {@link ContextClaims#affectsCache}. */
  boolean affectsCache;

  /** Whether that context is on another shard than the coordinator. */
  boolean isRemote;

  private final BufferedUnits buffer;
  private final ClaimCursor cursor = new ClaimCursor();
  private ContextKey[] keys = new ContextKey[1];
  private long[] descriptors = new long[DESCRIPTOR_SIZE];
  private int contextCount;
  private @Nullable List<LargeDigest> largeDigests;

  /** The offset of the context that is being written. */
  private int start;

  FootprintWriter(BufferedUnits buffer) {
    this.buffer = buffer;
  }

  void clear() {
    if (keys.length > MAX_RETAINED_CONTEXT_COUNT) {
      resizeArrays(1);
    }
    Arrays.fill(keys, 0, Math.min(contextCount, keys.length), null);
    contextCount = 0;
    largeDigests = null;
    cursor.moveTo(UnitKeys.MIN, 0, 0);
    start = 0;
    discardContext();
    output.clear();
  }

  /** Starts the claim on the header, whose stored value is a slice that is empty if absent. */
  void writeHeaderGuard(byte[] data, int offset, int length) {
    output.writeByte(UnitKeys.HEADER.length).writeByte(UnitKeys.HEADER[0]);
    if (length == 0) {
      output.writeEnum(GuardTag.ABSENT);
    } else {
      output.writeEnum(GuardTag.EXACT).writeVarInt(length).writeRaw(data, offset, length);
    }
  }

  /** Ends the claim on the header, which becomes {@code written} if {@code isChanged}. */
  void writeHeaderEffect(boolean isChanged, @Nullable Header written) {
    if (!isChanged) {
      output.writeEnum(EffectTag.NONE);
      return;
    }
    affectsCache = true;
    if (written == null) {
      output.writeEnum(EffectTag.DELETE);
    } else {
      output.writeEnum(EffectTag.PUT).writeBytes(written.encode());
    }
  }

  /** Writes the claims of the records in the tree {@code root}. Returns whether there were any. */
  boolean writeUnitClaims(int root, byte[] page, boolean isNewContext) {
    UnitRecords records = buffer.records;
    int previousSize = output.getSize();
    for (int record = records.findFirst(root);
        record != UnitRecords.NONE;
        record = records.findNext(record, /* isDescending= */ false)) {
      buffer.writeClaim(record, page, isNewContext, this);
    }
    return output.getSize() > previousSize;
  }

  void addLargeDigest(Guard.Digest guard) {
    if (largeDigests == null) {
      largeDigests = new ArrayList<>();
    }
    largeDigests.add(new LargeDigest(contextCount, guard));
  }

  /**
   * Assigns the claims that were written since the last context to {@code context}.
   *
   * @param isReadInPlace whether every guard is of what the coordinator's store had
   */
  void finishContext(int shard, ContextKey context, long level, boolean isReadInPlace) {
    if (contextCount == keys.length) {
      resizeArrays(2 * contextCount);
    }
    int descriptor = contextCount * DESCRIPTOR_SIZE;
    keys[contextCount++] = context;
    start = output.getSize();
    descriptors[descriptor + SHARD] = shard;
    descriptors[descriptor + LEVEL] = level;
    descriptors[descriptor + END] = start;
    descriptors[descriptor + IS_READ_IN_PLACE] = isReadInPlace ? 1 : 0;
    descriptors[descriptor + AFFECTS_CACHE] = affectsCache ? 1 : 0;
    affectsCache = false;
  }

  /** Drops the claims that were written since the last context. */
  void discardContext() {
    output.truncate(start);
    affectsCache = false;
  }

  /** {@code writeSequence} is that of the coordinator's store throughout the run, if it has one. */
  Footprint finishFootprint(long writeSequence) {
    byte[] data = output.toByteArray();
    List<ContextClaims> contexts = new ArrayList<>(contextCount + SPARE_CONTEXT_COUNT);
    int offset = 0;
    for (int index = 0; index < contextCount; index++) {
      int descriptor = index * DESCRIPTOR_SIZE;
      int end = (int) descriptors[descriptor + END];
      contexts.add(
          new ContextClaims(
              (int) descriptors[descriptor + SHARD],
              keys[index],
              descriptors[descriptor + LEVEL],
              data,
              offset,
              end,
              cursor));
      if (descriptors[descriptor + IS_READ_IN_PLACE] != 0) {
        contexts.getLast().markValidAt(writeSequence);
      }
      if (descriptors[descriptor + AFFECTS_CACHE] == 0) {
        contexts.getLast().skipCacheUpdate();
      }
      offset = end;
    }
    if (largeDigests != null) {
      largeDigests.forEach(
          digest -> contexts.get(digest.contextIndex()).addLargeDigest(digest.guard()));
    }
    clear();
    return new Footprint(contexts);
  }

  private void resizeArrays(int capacity) {
    keys = Arrays.copyOf(keys, capacity);
    descriptors = Arrays.copyOf(descriptors, capacity * DESCRIPTOR_SIZE);
  }
}
