package dev.tenure.core.shard;

import org.junit.jupiter.api.Test;

/**
 * With 128 shards a prepare window holds 32 prepares. The tests that need 64 are expected to fail:
 * that many from every node make a saturated leader miss its heartbeats.
 */
class OverloadOn128ShardsTest extends OverloadTest {
  @Override
  int getShardCount() {
    return 128;
  }

  @Test
  @Override
  void burstIsQueuedBehindBothWindowsAndNotRefused() {
    expectFailure("32L", super::burstIsQueuedBehindBothWindowsAndNotRefused);
  }

  @Test
  @Override
  void deferredEventsAreHandedDownOnceTheirUnitIsContended() {
    expectFailure("32L", super::deferredEventsAreHandedDownOnceTheirUnitIsContended);
  }

  @Test
  @Override
  void preparesAreResentInBulkOnlyOnceALaterOneIsAnswered() {
    expectFailure("32L", super::preparesAreResentInBulkOnlyOnceALaterOneIsAnswered);
  }
}
