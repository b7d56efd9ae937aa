package dev.tenure.core.access;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import java.util.ArrayList;
import java.util.List;

/**
 * The access that one attempt asks of one shard.
 *
 * @param contexts in ownership order
 * @param rank {@link #SHARED_RANK}, or a result of {@link #computeRank}
 * @param isEscrowAllowed if false, counters are taken shared or exclusively, like other units
 * @param timeUs the time that the run read, or {@link #NO_TIME}
 */
public record Demand(
    List<ContextClaims> contexts, long rank, boolean isEscrowAllowed, long timeUs) {
  public static final long NO_TIME = 0;
  public static final long SHARED_RANK = 0;

  private static final long MIN_EXCLUSIVE_RANK = 1L << 62;
  private static final int RANK_RANDOM_BITS = 20;

  private static final int ESCROW_FLAG = 1;
  private static final int TIME_FLAG = 2;

  /** Creates the demand of a run that did not read the time. */
  public Demand(List<ContextClaims> contexts, long rank, boolean isEscrowAllowed) {
    this(contexts, rank, isEscrowAllowed, NO_TIME);
  }

  /**
   * Returns the rank of an attempt that may wait in any order: an exclusively admitted event
   * outranks one that is only large, and an older event a younger one. Clock skew only changes who
   * wins.
   */
  public static long computeRank(boolean isExclusive, long startMs, long random) {
    long age = ~(startMs << RANK_RANDOM_BITS | random >>> (Long.SIZE - RANK_RANDOM_BITS));
    return (isExclusive ? MIN_EXCLUSIVE_RANK : 0) | (age & (MIN_EXCLUSIVE_RANK - 1)) | 1;
  }

  public static boolean isExclusiveRank(long rank) {
    return rank >= MIN_EXCLUSIVE_RANK;
  }

  /** Reads a demand, which refers to the reader's buffer. */
  public static Demand readFrom(ByteReader reader, int shard, ClaimCursor cursor) {
    int contextCount = reader.readCount();
    List<ContextClaims> contexts = new ArrayList<>(contextCount);
    for (int index = 0; index < contextCount; index++) {
      contexts.add(ContextClaims.readFrom(reader, shard, cursor));
    }
    return readSuffix(reader, contexts);
  }

  /** Reads what follows the {@code contexts}. */
  static Demand readSuffix(ByteReader reader, List<ContextClaims> contexts) {
    long rank = reader.readVarLong();
    int flags = reader.readByte();
    long timeUs = (flags & TIME_FLAG) == 0 ? NO_TIME : reader.readLong();
    return new Demand(contexts, rank, (flags & ESCROW_FLAG) != 0, timeUs);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(contexts.size());
    for (int index = 0; index < contexts.size(); index++) {
      contexts.get(index).writeTo(writer);
    }
    writeSuffix(writer);
  }

  /** Returns how many bytes {@link #writeTo} writes. */
  public long countBytes() {
    long byteCount =
        ByteWriter.measureVarLong(contexts.size()) + ByteWriter.measureVarLong(rank) + 1L;
    byteCount += timeUs == NO_TIME ? 0 : Long.BYTES;
    for (int index = 0; index < contexts.size(); index++) {
      byteCount += contexts.get(index).getByteCount();
    }
    return byteCount;
  }

  void writeSuffix(ByteWriter writer) {
    writer
        .writeVarLong(rank)
        .writeByte((isEscrowAllowed ? ESCROW_FLAG : 0) | (timeUs == NO_TIME ? 0 : TIME_FLAG));
    if (timeUs != NO_TIME) {
      writer.writeLong(timeUs);
    }
  }

  /**
   * Returns the priority in a queue. Large attempts have none, so that they cannot starve others.
   */
  long getPriority() {
    return isExclusiveRank(rank) ? rank : SHARED_RANK;
  }

  AccessMode getMode(Claim claim) {
    return getMode(claim, isEscrowAllowed);
  }

  AccessMode getMode(ClaimCursor claim) {
    return adjustMode(claim.getMode(), claim.hasEffect(), isEscrowAllowed);
  }

  /** Returns the mode in which {@code claim} is granted. */
  public static AccessMode getMode(Claim claim, boolean isEscrowAllowed) {
    return adjustMode(claim.getMode(), claim.hasEffect(), isEscrowAllowed);
  }

  private static AccessMode adjustMode(
      AccessMode mode, boolean hasEffect, boolean isEscrowAllowed) {
    if (mode != AccessMode.ESCROW || isEscrowAllowed) {
      return mode;
    }
    return hasEffect ? AccessMode.EXCLUSIVE : AccessMode.SHARED;
  }
}
