package dev.tenure.core.placement;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;

/** The memory of all replicas of a process, which can exceed their limit. */
public record StorageUsage(long usedBytes, long limitBytes) implements Message {
  /** Stands for a node that has not reported. */
  static final StorageUsage UNLIMITED = new StorageUsage(0, Long.MAX_VALUE);

  static StorageUsage readFrom(ByteReader reader) {
    return new StorageUsage(reader.readLong(), reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(usedBytes).writeLong(limitBytes);
  }

  StorageUsage addBytes(long byteCount) {
    return new StorageUsage(usedBytes + byteCount, limitBytes);
  }

  long getFreeBytes() {
    return limitBytes - usedBytes;
  }

  double getUsedFraction() {
    return (double) usedBytes / Math.max(1, limitBytes);
  }
}
