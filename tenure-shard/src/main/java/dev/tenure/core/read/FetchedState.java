package dev.tenure.core.read;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.cache.SnapshotCache;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.run.RunResult;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link Cut} has fetched from the other shards, and the memory that is reserved for it.
 * The event loop adds answers while no run is under way, and the next run's worker decodes them.
 */
final class FetchedState {
  /** The cache and the run's buffers take this many times the size of the encoded slices. */
  private static final int MEMORY_FACTOR = 2;

  @SuppressWarnings("ArrayRecordComponent")
  private record Answer(int shard, byte[] encodedSlices) {}

  private final LeaderTerm leader;
  private final SnapshotCache cache;
  private final Queue<Answer> answers = new ArrayDeque<>();
  private long reservedBytes;
  private EncodedReads misses = EncodedReads.EMPTY;
  private boolean hasNewMisses;

  FetchedState(LeaderTerm leader, NodeState nodeState) {
    this.leader = leader;
    this.cache =
        new SnapshotCache(
            nodeState, leader.getShard(), leader.getStore(), leader.getOptions().storeLayout());
  }

  /** Keeps an answer for the next run, and returns null, or why the read is refused. */
  @Nullable Refusal addSlices(int shard, byte[] encodedSlices) {
    long byteCount = (long) MEMORY_FACTOR * encodedSlices.length;
    if (!leader.getMemory().tryAddReadBytes(byteCount)) {
      leader.incrementCounter("event.memory_refusals");
      return RefusalCause.MEMORY.createRefusal(
          "overloaded: the leader of shard "
              + leader.getShard()
              + " has no memory for more state of other shards; read less in one event");
    }
    reservedBytes += byteCount;
    answers.add(new Answer(shard, encodedSlices));
    return null;
  }

  void releaseMemory() {
    leader.getMemory().releaseReadBytes(reservedBytes);
    reservedBytes = 0;
  }

  /** Returns whether there is memory for state that the read may not need. */
  boolean hasSpareMemory() {
    return reservedBytes < leader.getMemory().getMaxReadBytes() / 2;
  }

  PlanningView createView() {
    return cache.createView();
  }

  /** Stores the new answers, and executes {@code run}, which reads {@code view}. On a worker. */
  RunResult executeRun(PlanningView view, Supplier<RunResult> run) {
    for (Answer answer = answers.poll(); answer != null; answer = answers.poll()) {
      cache.putSlices(answer.shard(), answer.encodedSlices());
    }
    RunResult result = run.get();
    if (result instanceof RunResult.Incomplete) {
      EncodedReads.Builder builder = new EncodedReads.Builder();
      view.collectMisses()
          .forEach((shard, reads) -> reads.forEach(read -> builder.addRead(shard, read)));
      EncodedReads previous = misses;
      misses = builder.build();
      hasNewMisses = !misses.isEmpty() && !misses.hasSameReads(previous);
    }
    return result;
  }

  /**
   * Returns what the last run has missed, or null if no fetch can help it. Snapshots answer an
   * equal fetch equally.
   */
  @Nullable EncodedReads findNewMisses() {
    return hasNewMisses ? misses : null;
  }
}
