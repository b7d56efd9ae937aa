package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;

/**
 * The shards of a cluster, by their role. Each count is a prefix of the next.
 *
 * <p>Whatever must be found by a hash stays on the shards of the founding: the directory, the
 * outcomes of idempotency keys, and the partitions of topics. Shards that are added later hold only
 * contexts, to which the directory leads. So no answer depends on how current a layout is.
 *
 * @param hashShardCount the shards of the founding. It never changes
 * @param openShardCount the shards that may receive contexts
 * @param shardCount all shards, including added ones that are still starting
 */
public record ShardLayout(int hashShardCount, int openShardCount, int shardCount) {
  /** Shards can be added up to this count. */
  public static final int MAX_GROWN_SHARD_COUNT = 1_024;

  private static final long JUMP_MULTIPLIER = 2_862_933_555_777_941_757L;

  public ShardLayout {
    if (hashShardCount > openShardCount
        || openShardCount > shardCount
        || shardCount > Math.max(hashShardCount, MAX_GROWN_SHARD_COUNT)) {
      throw new IllegalArgumentException(
          "expected hashShardCount <= openShardCount <= shardCount <= %d, got %d, %d and %d"
              .formatted(MAX_GROWN_SHARD_COUNT, hashShardCount, openShardCount, shardCount));
    }
  }

  /** Returns the layout of a cluster that was founded with {@code shardCount} and has no more. */
  public static ShardLayout of(int shardCount) {
    return new ShardLayout(shardCount, shardCount, shardCount);
  }

  public static ShardLayout readFrom(ByteReader reader) {
    try {
      return new ShardLayout(reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException(String.valueOf(e.getMessage()));
    }
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer.writeVarInt(hashShardCount).writeVarInt(openShardCount).writeVarInt(shardCount);
  }

  /**
   * Returns the most shards that the cluster can ever have. Stored state can name a shard that this
   * layout lacks, so an array that is indexed by shard needs this length.
   */
  public int getCapacity() {
    return Math.max(hashShardCount, MAX_GROWN_SHARD_COUNT);
  }

  /** Returns the shard with the directory entry of {@code context}. */
  public int getHashShard(ContextKey context) {
    return context.getHashShard(hashShardCount);
  }

  /**
   * Returns the open shard on which {@code context} belongs, unless it follows its owner or has
   * been moved. That is its hash shard until shards are added.
   */
  public int getDefaultShard(ContextKey context) {
    return getDefaultShard(context, openShardCount);
  }

  /** Returns whether {@code shard} was the default shard of {@code context} at some shard count. */
  public boolean wasDefaultShard(ContextKey context, int shard) {
    return getDefaultShard(context, Math.max(hashShardCount, shard + 1)) == shard;
  }

  public ShardLayout withShardCount(int newShardCount) {
    return new ShardLayout(hashShardCount, openShardCount, newShardCount);
  }

  public ShardLayout withAllShardsOpen() {
    return new ShardLayout(hashShardCount, shardCount, shardCount);
  }

  /**
   * Applies the jump consistent hash of Lamping and Veach, so that an added shard takes an equal
   * share from every earlier one, and no context moves between those.
   */
  private int getDefaultShard(ContextKey context, int count) {
    if (count == hashShardCount) {
      return getHashShard(context);
    }
    long state = context.getHashShard(Integer.MAX_VALUE);
    long shard = 0;
    for (long next = 0; next < count; next = ((shard + 1) << 31) / ((state >>> 33) + 1)) {
      shard = next;
      state = state * JUMP_MULTIPLIER + 1;
    }
    return shard < hashShardCount ? getHashShard(context) : (int) shard;
  }
}
