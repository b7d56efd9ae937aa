package dev.tenure.core.relocation;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.execution.Relocation;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Moves part of an oversized shard to another shard, keeping owners and their members together as
 * far as it can. It works in short tasks, and only while no other move is due.
 *
 * <p>A first scan sums the sizes of the subtrees of the {@link ResidentTree}. A second selects
 * <em>pieces</em>: the largest subtrees that one short event can move. The scans run concurrently
 * with events, which can make a size or a choice inexact but nothing else, because each move is an
 * event that validates what it reads.
 */
final class Splitting {
  private static final int CONTEXTS_PER_TASK = 256;
  private static final long TASK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_BYTES_PER_EVENT = 64 << 10;

  /** A context counts toward this many ancestors at most, which keeps the scan linear. */
  private static final int MAX_ANCESTORS = 32;

  /** A shard that is one huge context cannot be split, and need not be scanned at every request. */
  private static final long FUTILE_SPLIT_BACKOFF_NS = TimeUnit.MINUTES.toNanos(1);

  private final LeaderTerm leader;
  private final MoveQueue moves;
  private final UnitStore store;
  private final ResidentTree tree;

  /** The bytes beneath each context that is a parent. */
  private Map<ContextKey, Long> descendantBytes = new HashMap<>();

  private boolean isSplitting;
  private int destinationShard;
  private long requestedBytes;
  private long remainingBytes;

  Splitting(LeaderTerm leader, MoveQueue moves) {
    this.leader = leader;
    this.moves = moves;
    this.store = leader.getStore();
    this.tree = new ResidentTree(store);
  }

  void startSplit(int shard, long byteCount) {
    if (!isSplitting) {
      isSplitting = true;
      destinationShard = shard;
      requestedBytes = byteCount;
      remainingBytes = byteCount;
      measureSubtrees(store.getContexts().iterator());
    }
  }

  private void measureSubtrees(Iterator<ContextKey> contexts) {
    for (int count = 0; count < CONTEXTS_PER_TASK && contexts.hasNext(); count++) {
      ContextKey context = contexts.next();
      long byteCount = store.getByteCount(context);
      ContextKey ancestor = tree.findParent(context);
      for (int depth = 0; depth < MAX_ANCESTORS && ancestor != null; depth++) {
        descendantBytes.merge(ancestor, byteCount, Long::sum);
        ancestor = tree.findParent(ancestor);
      }
    }
    leader.scheduleTask(
        TASK_INTERVAL_NS,
        contexts.hasNext()
            ? () -> measureSubtrees(contexts)
            : () -> movePieces(store.getContexts().iterator()));
  }

  private void movePieces(Iterator<ContextKey> contexts) {
    if (moves.isIdle() && (remainingBytes <= 0 || !contexts.hasNext())) {
      descendantBytes = new HashMap<>();
      leader.scheduleTask(
          remainingBytes < requestedBytes ? 0 : FUTILE_SPLIT_BACKOFF_NS, () -> isSplitting = false);
      return;
    } else if (moves.isIdle()) {
      moves.addMoves(
          MoveQueue.Kind.SPLIT, new Relocation(destinationShard, null), selectPieces(contexts));
    }
    leader.scheduleTask(TASK_INTERVAL_NS, () -> movePieces(contexts));
  }

  /**
   * Returns the roots of the pieces to move next, and deducts their size from the remaining bytes.
   */
  private List<ContextKey> selectPieces(Iterator<ContextKey> contexts) {
    List<ContextKey> pieces = new ArrayList<>();
    long stopAtBytes = Math.max(0, remainingBytes - MAX_BYTES_PER_EVENT);
    for (int count = 0; count < CONTEXTS_PER_TASK && contexts.hasNext(); count++) {
      ContextKey context = contexts.next();
      if (isPieceRoot(context)) {
        pieces.add(context);
        remainingBytes -= getSubtreeBytes(context);
        if (remainingBytes <= stopAtBytes) {
          break;
        }
      }
    }
    return pieces;
  }

  private boolean isPieceRoot(ContextKey context) {
    long maxPieceBytes = Math.min(requestedBytes, MAX_BYTES_PER_EVENT);
    // A context that has a way back is here because of its load.
    if (!tree.isResident(context)
        || getSubtreeBytes(context) > maxPieceBytes
        || tree.findDisplacement(context) != null) {
      return false;
    }
    ContextKey parent = tree.findParent(context);
    // A context with neither parent nor descendants was placed by hash, and so is not the excess.
    return parent == null
        ? descendantBytes.containsKey(context)
        : getSubtreeBytes(parent) > maxPieceBytes;
  }

  private long getSubtreeBytes(ContextKey context) {
    return store.getByteCount(context) + descendantBytes.getOrDefault(context, 0L);
  }
}
