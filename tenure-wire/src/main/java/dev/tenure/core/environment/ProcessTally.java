package dev.tenure.core.environment;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One loop's part in a count of bytes that all loops of a process add to. Event loop only.
 *
 * <p>A loop publishes its part in coarse steps, so that the shared word rarely changes. The total
 * includes this loop's part exactly, and lacks less than {@link #STEP_BYTES} of each other part.
 */
public final class ProcessTally {
  static final long STEP_BYTES = 128 << 10;

  private final AtomicLong publishedTotalBytes;
  private final boolean isLimitedByLoop;
  private long localBytes;
  private long publishedBytes;

  /** Creates a part of the tally that has {@code publishedTotalBytes} in common. */
  public ProcessTally(AtomicLong publishedTotalBytes) {
    this(publishedTotalBytes, /* isLimitedByLoop= */ false);
  }

  ProcessTally(AtomicLong publishedTotalBytes, boolean isLimitedByLoop) {
    this.publishedTotalBytes = publishedTotalBytes;
    this.isLimitedByLoop = isLimitedByLoop;
  }

  /** Adds {@code byteCount}, which is negative for a release. */
  public void addBytes(long byteCount) {
    localBytes += byteCount;
    if (localBytes < publishedBytes || localBytes - publishedBytes >= STEP_BYTES) {
      long newPublishedBytes = Math.max(0, localBytes - STEP_BYTES / 2);
      publishedTotalBytes.addAndGet(newPublishedBytes - publishedBytes);
      publishedBytes = newPublishedBytes;
    }
  }

  public long getLocalBytes() {
    return localBytes;
  }

  /** Returns the count that its limit applies to, which for some uses is this loop's part. */
  public long getTotalBytes() {
    return isLimitedByLoop ? localBytes : publishedTotalBytes.get() - publishedBytes + localBytes;
  }
}
