package dev.tenure.core.read;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.SnapshotCache;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.TermMemory;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.run.RunResult;
import java.util.ArrayDeque;
import java.util.Arrays;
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
  private byte[] encodedMisses = {};
  private boolean hasNewMisses;

  FetchedState(LeaderTerm leader, NodeState nodeState) {
    this.leader = leader;
    this.cache =
        new SnapshotCache(
            nodeState, leader.getShard(), leader.getStore(), leader.getOptions().storeLayout());
  }

  /** Keeps an answer for the next run, and returns null, or why the read is refused. */
  @Nullable Refusal addSlices(int shard, byte[] encodedSlices) {
    TermMemory memory = leader.getMemory();
    long byteCount = reservedBytes + (long) MEMORY_FACTOR * encodedSlices.length;
    releaseMemory();
    if (byteCount / MEMORY_FACTOR > memory.getMaxPinnedBytes()
        || !memory.hasRoomForEvent(byteCount)) {
      leader.incrementCounter("event.memory_refusals");
      return RefusalCause.MEMORY.createRefusal(
          "overloaded: the leader of shard "
              + leader.getShard()
              + " has no memory for more state of other shards; read less in one event");
    }
    reservedBytes = byteCount;
    memory.addEventBytes(byteCount);
    answers.add(new Answer(shard, encodedSlices));
    return null;
  }

  void releaseMemory() {
    leader.getMemory().addEventBytes(-reservedBytes);
    reservedBytes = 0;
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
      ByteWriter writer = new ByteWriter();
      view.collectMisses()
          .forEach(
              (shard, reads) -> writer.writeVarInt(shard).writeList(reads, RangeRead::writeTo));
      byte[] misses = writer.toByteArray();
      hasNewMisses = misses.length > 0 && !Arrays.equals(misses, encodedMisses);
      encodedMisses = misses;
    }
    return result;
  }

  /** Returns whether a fetch can help the last run. Snapshots answer an equal fetch equally. */
  boolean hasNewMisses() {
    return hasNewMisses;
  }
}
