package dev.tenure.core.shard;

/** With 128 shards a send window holds 16 messages. */
class OverloadOn128ShardsTest extends OverloadTest {
  @Override
  int getShardCount() {
    return 128;
  }
}
