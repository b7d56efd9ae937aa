package dev.tenure.core.environment;

/**
 * What one holder, such as a shard's leader, has reserved of a share of the heap that it has in
 * common with others. Event loop only.
 */
public final class MemoryAccount {
  private final ProcessTally usage;
  private final long limitBytes;
  private long reservedBytes;
  private boolean isClosed;

  /** {@code usage} sums all accounts of the share, whose size is {@code limitBytes}. */
  public MemoryAccount(ProcessTally usage, long limitBytes) {
    this.usage = usage;
    this.limitBytes = limitBytes;
  }

  /** Returns whether the share has room for {@code byteCount}. An unused one has room for any. */
  public boolean hasRoomFor(long byteCount) {
    long usedBytes = usage.getTotalBytes();
    return usedBytes == 0 || usedBytes + byteCount <= limitBytes;
  }

  /** Returns whether all accounts together use more than {@code percentage} of the share. */
  public boolean isUsageAbove(int percentage) {
    return usage.getTotalBytes() > limitBytes / 100 * percentage;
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
