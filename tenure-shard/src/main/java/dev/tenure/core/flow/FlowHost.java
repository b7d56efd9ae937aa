package dev.tenure.core.flow;

import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.MemoryAccount;
import dev.tenure.core.refusal.Refusal;

/** What flow control needs from the leader of a shard, during one term. */
public interface FlowHost {
  int getShard();

  Environment getEnvironment();

  Ticker getTicker();

  /** Runs {@code task} at the end of this loop iteration, unless the term has ended by then. */
  void runBeforeFlush(Runnable task);

  /** Returns whether the node has memory for a request of {@code byteCount}. */
  boolean hasRoomForRequest(long byteCount);

  /** Reserves memory for requests, or releases it if {@code byteCount} is negative. */
  void addRequestBytes(long byteCount);

  /** Returns the account of the share that the running events of all shards draw on. */
  MemoryAccount getEventAccount();

  /** Returns whether {@code shard} is silent, and a busy loop here or there does not explain it. */
  boolean hasShardFailed(int shard);

  /** See {@link SendWindow#isBacklogged}. */
  boolean isShardBacklogged(int shard);

  /** Returns the refusal of an event with {@code stall} because too many events are stalled. */
  Refusal createStallRefusal(Stall stall);
}
