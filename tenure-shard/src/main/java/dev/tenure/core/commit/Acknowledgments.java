package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.ShardMessage.Applied;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Urgency;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The decisions that a participant has applied and not yet acknowledged. Nobody waits for an {@link
 * Applied}, so each coordinator gets one for all its decisions of an interval.
 */
final class Acknowledgments {
  private static final class Batch {
    final int shard;
    final ByteWriter attempts = new ByteWriter();
    Address coordinator;

    Batch(int shard, Address coordinator) {
      this.shard = shard;
      this.coordinator = coordinator;
    }
  }

  private final LeaderTerm leader;
  private final @Nullable Batch[] batchesByShard;
  private final List<Batch> pendingBatches = new ArrayList<>();

  Acknowledgments(LeaderTerm leader) {
    this.leader = leader;
    this.batchesByShard = new Batch[leader.getLinks().getShardLayout().getCapacity()];
  }

  void addAttempt(Address coordinator, AttemptId attempt) {
    Batch batch = batchesByShard[attempt.shard()];
    if (batch == null) {
      batch = new Batch(attempt.shard(), coordinator);
      batchesByShard[attempt.shard()] = batch;
    }
    if (batch.attempts.getSize() == 0) {
      pendingBatches.add(batch);
      leader.requestTick();
    }
    if (!batch.coordinator.equals(coordinator)) {
      batch.coordinator = coordinator;
    }
    attempt.writeTo(batch.attempts);
  }

  /** A coordinator forgets a decision on this answer, so the effects must be durable first. */
  void sendWhenDurable() {
    for (Batch batch : pendingBatches) {
      Address coordinator = batch.coordinator;
      Applied applied = new Applied(batch.attempts.takeBytes());
      leader
          .getLog()
          .runAfterLazyCommit(
              () -> leader.sendReply(coordinator, batch.shard, applied, Urgency.BACKGROUND));
    }
    pendingBatches.clear();
  }
}
