package dev.tenure.core.transaction;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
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
  private static final int CLAIM_COUNT = 2;
  private static final int HAS_EFFECT = 3;
  private static final int END = 4;
  private static final int DESCRIPTOR_SIZE = 5;

  private record LargeDigest(int contextIndex, Guard.Digest guard) {}

  final ByteWriter output = new ByteWriter();

  /** Whether an assignment of an equal value has an effect, which orders the times of events. */
  boolean keepsEqualAssignments;

  private final BufferedUnits buffer;
  private ContextKey[] keys = new ContextKey[1];
  private long[] descriptors = new long[DESCRIPTOR_SIZE];
  private int contextCount;
  private @Nullable List<LargeDigest> largeDigests;

  // The context that is being written.
  private int start;
  private int claimCount;
  private boolean hasEffect;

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
    claimCount++;
  }

  /** Ends the claim on the header, which becomes {@code written} if {@code isChanged}. */
  void writeHeaderEffect(boolean isChanged, @Nullable Header written) {
    if (!isChanged) {
      output.writeEnum(EffectTag.NONE);
      return;
    }
    hasEffect = true;
    if (written == null) {
      output.writeEnum(EffectTag.DELETE);
    } else {
      output.writeEnum(EffectTag.PUT).writeBytes(written.encode());
    }
  }

  /** Writes the claims of the records in the tree {@code root}. Returns whether there were any. */
  boolean writeUnitClaims(int root, byte[] page, boolean isNewContext) {
    UnitRecords records = buffer.records;
    int previousCount = claimCount;
    for (int record = records.findFirst(root);
        record != UnitRecords.NONE;
        record = records.findNext(record, /* isDescending= */ false)) {
      EffectTag effect = buffer.writeClaim(record, page, isNewContext, this);
      if (effect != null) {
        claimCount++;
        hasEffect |= effect != EffectTag.NONE;
      }
    }
    return claimCount > previousCount;
  }

  void addLargeDigest(Guard.Digest guard) {
    if (largeDigests == null) {
      largeDigests = new ArrayList<>();
    }
    largeDigests.add(new LargeDigest(contextCount, guard));
  }

  /** Assigns the claims that were written since the last context to {@code context}. */
  void finishContext(int shard, ContextKey context, long level) {
    if (contextCount == keys.length) {
      resizeArrays(2 * contextCount);
    }
    int descriptor = contextCount * DESCRIPTOR_SIZE;
    keys[contextCount++] = context;
    start = output.getSize();
    descriptors[descriptor + SHARD] = shard;
    descriptors[descriptor + LEVEL] = level;
    descriptors[descriptor + CLAIM_COUNT] = claimCount;
    descriptors[descriptor + HAS_EFFECT] = hasEffect ? 1 : 0;
    descriptors[descriptor + END] = start;
    discardContext();
  }

  /** Drops the claims that were written since the last context. */
  void discardContext() {
    output.truncate(start);
    claimCount = 0;
    hasEffect = false;
  }

  Footprint finishFootprint() {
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
              (int) descriptors[descriptor + CLAIM_COUNT],
              descriptors[descriptor + HAS_EFFECT] != 0,
              data,
              offset,
              end));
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
