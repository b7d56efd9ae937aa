package dev.tenure.core.store;

import dev.tenure.core.environment.MemoryAccount;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The open {@link ReadSnapshot}s of one {@link ShardLog}. Event loop only. */
public final class ReadSnapshots {
  private final UnitStore store;

  /** From the oldest to the newest. */
  private final List<ReadSnapshot> snapshots = new ArrayList<>();

  private long imageBytes;
  private long maxImageBytes;

  /** Null before the first snapshot. */
  private @Nullable MemoryAccount memory;

  ReadSnapshots(UnitStore store) {
    this.store = store;
  }

  /**
   * Opens a snapshot of this instant. Whenever the images of all snapshots exceed {@code maxBytes},
   * or the share of {@code account}, the oldest is closed.
   */
  public ReadSnapshot openSnapshot(long maxBytes, MemoryAccount account) {
    memory = account;
    maxImageBytes = maxBytes;
    snapshots.add(new ReadSnapshot(store, this));
    return snapshots.getLast();
  }

  public int getOpenCount() {
    return snapshots.size();
  }

  /** Must precede each write of the unit whose key is inside {@code keyData}. */
  void saveImage(ContextKey context, byte[] keyData, int keyOffset, int keyLength) {
    if (snapshots.isEmpty() || !ReadSnapshot.coversContext(context)) {
      return;
    }
    byte[] key = Arrays.copyOfRange(keyData, keyOffset, keyOffset + keyLength);
    byte[] value = store.getValue(context, key);
    MemoryAccount account = Objects.requireNonNull(memory);
    for (ReadSnapshot snapshot : snapshots) {
      long byteCount = snapshot.saveImage(context, key, value);
      imageBytes += byteCount;
      account.addBytes(byteCount);
    }
    while (imageBytes > (account.isUsageAbove(100) ? 0 : maxImageBytes)) {
      snapshots.getFirst().close();
    }
  }

  void removeSnapshot(ReadSnapshot snapshot, long byteCount) {
    snapshots.remove(snapshot);
    imageBytes -= byteCount;
    Objects.requireNonNull(memory).addBytes(-byteCount);
  }

  /** Closes every snapshot, since the rollback at the end of a term saves no images. */
  void closeAll() {
    while (!snapshots.isEmpty()) {
      snapshots.getLast().close();
    }
  }
}
