package dev.tenure.core.environment;

import java.util.function.BooleanSupplier;

/**
 * What one holder, such as a shard's leader, has reserved of a share of the heap that it has in
 * common with others. Event loop only.
 */
public final class MemoryAccount {
  private final ProcessTally usage;
  private final long limitBytes;
  private final BooleanSupplier isOvercommitted;
  private long reservedBytes;
  private boolean isClosed;

  /** {@code usage} sums all accounts of the share, whose size is {@code limitBytes}. */
  public MemoryAccount(ProcessTally usage, long limitBytes) {
    this(usage, limitBytes, () -> false);
  }

  /** Creates an account of a share that shrinks while the process {@code isOvercommitted}. */
  public MemoryAccount(ProcessTally usage, long limitBytes, BooleanSupplier isOvercommitted) {
    this.isOvercommitted = isOvercommitted;
    this.usage = usage;
    this.limitBytes = limitBytes;
  }

  /** Returns whether the share has room for {@code byteCount}. An unused one has room for any. */
  public boolean hasRoomFor(long byteCount) {
    long usedBytes = usage.getTotalBytes();
    return usedBytes == 0 || isWithinLimit(usedBytes + byteCount);
  }

  /** Returns whether all accounts together use more than {@code percentage} of the share. */
  public boolean isUsageAbove(int percentage) {
    return !isWithinLimit(usage.getTotalBytes() * 100 / percentage);
  }

  /** Returns whether the share has at least {@code byteCount} now. */
  public boolean isWithinLimit(long byteCount) {
    return byteCount <= limitBytes / ProcessResources.OVERCOMMITTED_DIVISOR
        || (byteCount <= limitBytes && !isOvercommitted.getAsBoolean());
  }

  /** Reserves {@code byteCount}, or releases it if it is negative. */
  public void addBytes(long byteCount) {
    if (!isClosed) {
      reservedBytes += byteCount;
      usage.addBytes(byteCount);
    }
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  /** Releases everything, and ignores later changes. */
  public void close() {
    addBytes(-reservedBytes);
    isClosed = true;
  }
}
