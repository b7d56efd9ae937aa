package dev.tenure.core.execution;

import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;

/**
 * The shard count as a unit of shard 0, which unlike a node's map can be guarded. An added shard
 * raises it in the event that copies the state which all shards share. So an event that changes
 * that state either precedes the copy, or includes the shard.
 */
public final class StoredShardCount {
  /** In {@link SystemContexts#APPLICATION}; absent until a shard is added. */
  private static final byte[] KEY = UnitKeys.createFieldKey(8);

  private StoredShardCount() {}

  /** Records the added shard that coordinates {@code transaction}. */
  public static void recordCoordinator(Transaction transaction) {
    if (readCount(transaction) <= transaction.getView().getCoordinatorShard()) {
      openUnits(transaction)
          .writeUnit(KEY, CounterCodec.encode(transaction.getView().getShardLayout().shardCount()));
    }
  }

  /**
   * Returns the number of shards that an event on all shards must write.
   *
   * @throws IllegalStateException if this node's map lacks some
   */
  public static int countShards(Transaction transaction) {
    int shardCount = transaction.getView().getShardLayout().shardCount();
    if (readCount(transaction) > shardCount) {
      throw new IllegalStateException("the cluster is adding shards; repeat the command");
    }
    return shardCount;
  }

  static boolean hasShard(Transaction transaction, int shard) {
    return shard < transaction.getView().getShardLayout().shardCount()
        || shard < readCount(transaction);
  }

  private static long readCount(Transaction transaction) {
    return CounterCodec.decode(openUnits(transaction).readUnit(KEY));
  }

  private static ContextUnits openUnits(Transaction transaction) {
    return transaction.openSystemContext(0, SystemContexts.APPLICATION);
  }
}
