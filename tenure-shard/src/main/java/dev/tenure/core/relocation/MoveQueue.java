package dev.tenure.core.relocation;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ShardMessage.Moved;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.execution.Relocation;
import dev.tenure.core.execution.SubtreeMember;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Runs the moves that leave one shard, a few at a time and in batches. A move stops the events of
 * its contexts for about two replication rounds, so a batch is small.
 */
final class MoveQueue {
  private static final int MAX_RUNNING_GATHERINGS = 4;

  /** This many run while the shard copes with its load, and stop few of its events. */
  private static final int MIN_RUNNING_SPREADS = 2;

  /**
   * While requests wait, a shard spreads to one in this many shards at a time, and so stops about
   * that part of its events. With more, the stopped events fill every coordinator's window.
   */
  private static final int SHARDS_PER_URGENT_SPREAD = 8;

  /** More would only share the source's loop. */
  private static final int MAX_RUNNING_SPREADS = 16;

  private static final int MAX_ROOTS_PER_MOVE = 64;

  private static final int MAX_SPLIT_DESCENDANTS = 2_048;

  /** A batch takes no further root once its roots have this size. */
  private static final int BATCH_BYTES = 256 << 10;

  /** A move buffers the keys twice, and must stay within the limits of an event. */
  private static final int MAX_ROOT_BYTES = Transaction.MAX_BYTES / 2;

  private static final int MAX_ROOT_UNITS = Transaction.MAX_UNITS / 3;

  /** A move that has failed would most likely stop its contexts' events again, and fail again. */
  private static final long RETRY_DELAY_NS = 10_000_000_000L;

  /** Why contexts move. Each kind has a counter. */
  enum Kind {
    GATHERED("relocation.gathered_contexts"),
    SPREAD("relocation.spread_contexts"),
    RETURNED("relocation.returned_contexts"),

    /** The only kind that has no way back. */
    SPLIT("placement.contexts_split_off");

    final String counterName;

    Kind(String counterName) {
      this.counterName = counterName;
    }
  }

  /** What the contexts of one batch have in common. */
  private record Goal(Kind kind, Relocation relocation) {
    boolean isGathering() {
      return kind == Kind.GATHERED;
    }

    byte[] encodeMove(List<SubtreeMember> roots) {
      return kind == Kind.SPLIT
          ? SystemEvents.encodeMove(
              listContexts(roots), relocation.destinationShard(), MAX_SPLIT_DESCENDANTS)
          : SystemEvents.encodeRelocation(relocation, roots, kind == Kind.SPREAD);
    }
  }

  private final LeaderTerm leader;
  private final RelocationController.Mover mover;
  private final SequencedMap<Goal, Deque<SubtreeMember>> queuedRoots = new LinkedHashMap<>();

  /** The contexts whose move is queued or running, or has lately failed. */
  private final Set<ContextKey> movingContexts = new HashSet<>();

  private int runningCount;
  private boolean isUrgent;

  MoveQueue(LeaderTerm leader, RelocationController.Mover mover) {
    this.leader = leader;
    this.mover = mover;
  }

  boolean isIdle() {
    return runningCount == 0 && queuedRoots.isEmpty();
  }

  /** Sets whether requests wait for the shard, so that more spreads start when one has ended. */
  void setUrgent(boolean isNowUrgent) {
    isUrgent = isNowUrgent;
  }

  boolean isUrgent() {
    return isUrgent;
  }

  /** Returns whether {@code context} is small enough for one event to move it. */
  boolean isMovable(ContextKey context) {
    return leader.getStore().getByteCount(context) <= MAX_ROOT_BYTES
        && leader.getStore().getUnitCount(context) <= MAX_ROOT_UNITS;
  }

  /** Queues those of {@code roots} that are movable and not moving. Gatherings go first. */
  void addMoves(Kind kind, Relocation relocation, List<ContextKey> roots) {
    addMoves(
        new Goal(kind, relocation),
        roots.stream().map(SubtreeMember::ofRoot).toList(),
        /* goesFirst= */ kind == Kind.GATHERED);
  }

  private void addMoves(Goal goal, List<SubtreeMember> roots, boolean goesFirst) {
    List<SubtreeMember> added =
        roots.stream()
            .filter(root -> isMovable(root.context()) && movingContexts.add(root.context()))
            .toList();
    if (added.isEmpty()) {
      return;
    }
    Deque<SubtreeMember> queue = queuedRoots.computeIfAbsent(goal, _ -> new ArrayDeque<>());
    queue.addAll(added);
    if (goesFirst) {
      queuedRoots.putFirst(goal, queue);
    }
    // The caller may be inside the access table or an attempt.
    leader.scheduleTask(0, this::startMoves);
  }

  private void startMoves() {
    while (!queuedRoots.isEmpty()
        && runningCount < getMaxRunningCount(queuedRoots.firstEntry().getKey().kind())) {
      Map.Entry<Goal, Deque<SubtreeMember>> next = queuedRoots.pollFirstEntry();
      List<SubtreeMember> roots = new ArrayList<>();
      long byteCount = 0;
      while (roots.size() < MAX_ROOTS_PER_MOVE
          && byteCount < BATCH_BYTES
          && !next.getValue().isEmpty()) {
        roots.add(next.getValue().remove());
        byteCount += leader.getStore().getByteCount(roots.getLast().context());
      }
      if (!next.getValue().isEmpty()) {
        queuedRoots.putFirst(next.getKey(), next.getValue());
      }
      startMove(next.getKey(), roots);
    }
  }

  /** A return or a split starts when none is running. */
  private int getMaxRunningCount(Kind kind) {
    return switch (kind) {
      case GATHERED -> MAX_RUNNING_GATHERINGS;
      case SPREAD ->
          Math.clamp(
              isUrgent ? leader.getLinks().getShardCount() / SHARDS_PER_URGENT_SPREAD : 0,
              MIN_RUNNING_SPREADS,
              MAX_RUNNING_SPREADS);
      case RETURNED, SPLIT -> 1;
    };
  }

  private void startMove(Goal goal, List<SubtreeMember> roots) {
    runningCount++;
    mover.startMove(
        goal.encodeMove(roots),
        result -> {
          runningCount--;
          List<ContextKey> contexts = listContexts(roots);
          if (result == null) {
            leader.incrementCounter("relocation.failed_moves");
            leader.scheduleTask(RETRY_DELAY_NS, () -> contexts.forEach(movingContexts::remove));
          } else {
            contexts.forEach(movingContexts::remove);
            handleResult(goal, contexts, result);
          }
          leader.scheduleTask(0, this::startMoves);
        });
  }

  private void handleResult(Goal goal, List<ContextKey> roots, byte[] result) {
    leader
        .getEnvironment()
        .counters()
        .getCounter(goal.kind().counterName)
        .add(SystemEvents.decodeMovedCount(result));
    if (goal.isGathering() || goal.kind() == Kind.SPREAD) {
      Relocation.Result moved = Relocation.Result.decode(result);
      announceMove(new Moved(moved.newHomes(), goal.isGathering() ? roots : List.of()));
      // Their events need both shards until they have followed.
      addMoves(goal, moved.remainingMembers(), /* goesFirst= */ true);
    }
  }

  private static List<ContextKey> listContexts(List<SubtreeMember> members) {
    return members.stream().map(SubtreeMember::context).toList();
  }

  private void announceMove(Moved notice) {
    for (int shard = 0; shard < leader.getLinks().getShardCount(); shard++) {
      leader.sendMessage(shard, notice, Urgency.IMMEDIATE);
    }
  }
}
