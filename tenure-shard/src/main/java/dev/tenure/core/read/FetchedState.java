package dev.tenure.core.read;

import dev.tenure.core.cache.CutView;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.cache.SnapshotCache;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.run.RunResult;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link Cut} has fetched from the other shards, and the memory that is reserved for it.
 * The event loop adds answers while no run is under way, and the next run's worker indexes them.
 */
final class FetchedState {
  /**
   * The answers, their index and the run's buffers take this many times the size of the encoded
   * slices.
   */
  private static final int MEMORY_FACTOR = 2;

  private final LeaderTerm leader;
  private final SnapshotCache cache = new SnapshotCache();
  private @Nullable CutView view;
  private long reservedBytes;
  private EncodedReads misses = EncodedReads.EMPTY;
  private boolean hasNewMisses;

  FetchedState(LeaderTerm leader) {
    this.leader = leader;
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
    cache.addAnswer(shard, encodedSlices);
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

  /** Returns views of {@code local} and the answers. {@code base} supplies no unit. */
  SnapshotRun.ViewFactory createViewFactory(
      PlanningView base, ShardSnapshot local, boolean isBulkRead) {
    return onLongRead ->
        view =
            new CutView(
                base, leader.getStore(), local.getSnapshot(), onLongRead, cache, isBulkRead);
  }

  /** Indexes the new answers, and executes {@code run}, which reads the last view. On a worker. */
  RunResult executeRun(Supplier<RunResult> run) {
    cache.indexAnswers();
    RunResult result = run.get();
    if (result instanceof RunResult.Incomplete) {
      EncodedReads.Builder builder = new EncodedReads.Builder();
      Objects.requireNonNull(view).collectMisses(builder::addRead);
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
