package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.ShardMessage.Applied;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Urgency;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The attempts whose effects this shard has applied, and for which another still keeps a record: a
 * coordinator its decision, or a participant its receipt. Nobody waits for an {@link Applied}, so
 * each shard gets one for all its records of an interval.
 */
final class Acknowledgments {
  private static final class Batch {
    final int shard;
    final ByteWriter attempts = new ByteWriter();
    Address destination;

    Batch(int shard, Address destination) {
      this.shard = shard;
      this.destination = destination;
    }
  }

  private final LeaderTerm leader;
  private final @Nullable Batch[] batchesByShard;
  private final List<Batch> pendingBatches = new ArrayList<>();

  Acknowledgments(LeaderTerm leader) {
    this.leader = leader;
    this.batchesByShard = new Batch[leader.getLinks().getShardLayout().getCapacity()];
  }

  void addAttempt(Address destination, int shard, AttemptId attempt) {
    Batch batch = batchesByShard[shard];
    if (batch == null) {
      batch = new Batch(shard, destination);
      batchesByShard[shard] = batch;
    }
    if (batch.attempts.getSize() == 0) {
      pendingBatches.add(batch);
      leader.requestTick();
    }
    if (!batch.destination.equals(destination)) {
      batch.destination = destination;
    }
    attempt.writeTo(batch.attempts);
  }

  /** The other shard forgets its record on this answer, so the effects must be durable first. */
  void sendWhenDurable() {
    for (Batch batch : pendingBatches) {
      Address destination = batch.destination;
      Applied applied = new Applied(batch.attempts.takeBytes());
      leader
          .getLog()
          .runAfterLazyCommit(
              () -> leader.sendReply(destination, batch.shard, applied, Urgency.BACKGROUND));
    }
    pendingBatches.clear();
  }
}
