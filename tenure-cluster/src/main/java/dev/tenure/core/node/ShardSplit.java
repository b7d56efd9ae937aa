package dev.tenure.core.node;

import dev.tenure.core.environment.Environment;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.relocation.ResidentTree;
import dev.tenure.core.request.Reply;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Moves part of an oversized shard to another shard, keeping owners and their members together as
 * far as it can. Runs on the shard's leader, in short tasks on the event loop.
 *
 * <p>A first scan sums the sizes of the subtrees of the {@link ResidentTree}. A second selects
 * <em>pieces</em>: the largest subtrees that one short event can move. The scans run concurrently
 * with events, which can make a size or a choice inexact but nothing else, because each move is an
 * event that validates what it reads.
 */
final class ShardSplit {
  private static final int CONTEXTS_PER_TASK = 256;
  private static final long TASK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_BYTES_PER_EVENT = 64 << 10;
  private static final int MAX_PIECES_PER_EVENT = 64;
  private static final int MAX_DESCENDANTS_PER_EVENT = 2048;

  /** A context counts toward this many ancestors at most, which keeps the scan linear. */
  private static final int MAX_ANCESTORS = 32;

  private final Environment environment;
  private final ShardHost host;
  private final UnitStore store;
  private final ResidentTree tree;
  private final int shard;
  private final int destinationShard;
  private final long maxPieceBytes;
  private final Consumer<Boolean> onDone;

  /** The bytes beneath each context that is a parent. */
  private final Map<ContextKey, Long> descendantBytes = new HashMap<>();

  private long remainingBytes;
  private boolean hasMoved;

  /** Creates a split that finally passes {@code onDone} whether it moved any context. */
  ShardSplit(
      Environment environment,
      ShardHost host,
      int shard,
      int destinationShard,
      long byteCount,
      Consumer<Boolean> onDone) {
    this.environment = environment;
    this.host = host;
    this.store = Objects.requireNonNull(host.getStore(shard));
    this.tree = new ResidentTree(store);
    this.shard = shard;
    this.destinationShard = destinationShard;
    this.maxPieceBytes = Math.min(byteCount, MAX_BYTES_PER_EVENT);
    this.remainingBytes = byteCount;
    this.onDone = onDone;
  }

  void start() {
    measureSubtrees(store.getContexts().iterator());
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
    scheduleTask(
        contexts.hasNext()
            ? () -> measureSubtrees(contexts)
            : () -> movePieces(store.getContexts().iterator()));
  }

  private void movePieces(Iterator<ContextKey> contexts) {
    if (remainingBytes <= 0 || !contexts.hasNext()) {
      onDone.accept(hasMoved);
      return;
    }
    List<ContextKey> pieces = selectPieces(contexts);
    if (pieces.isEmpty()) {
      scheduleTask(() -> movePieces(contexts));
      return;
    }
    host.submitSystemEvent(
        shard,
        SystemEvents.encodeMove(pieces, destinationShard, MAX_DESCENDANTS_PER_EVENT),
        reply -> {
          if (reply.status() == Reply.Status.COMMITTED) {
            hasMoved = true;
            environment
                .counters()
                .getCounter("placement.contexts_split_off")
                .add(SystemEvents.decodeMovedCount(reply.body()));
          }
          scheduleTask(() -> movePieces(contexts));
        });
  }

  /**
   * Returns the roots of the pieces for one event, and deducts their size from the remaining bytes.
   */
  private List<ContextKey> selectPieces(Iterator<ContextKey> contexts) {
    List<ContextKey> pieces = new ArrayList<>();
    long stopAtBytes = Math.max(0, remainingBytes - MAX_BYTES_PER_EVENT);
    for (int count = 0; count < CONTEXTS_PER_TASK && contexts.hasNext(); count++) {
      ContextKey context = contexts.next();
      if (isPieceRoot(context)) {
        pieces.add(context);
        remainingBytes -= getSubtreeBytes(context);
        if (remainingBytes <= stopAtBytes || pieces.size() == MAX_PIECES_PER_EVENT) {
          break;
        }
      }
    }
    return pieces;
  }

  private boolean isPieceRoot(ContextKey context) {
    if (!tree.isResident(context) || getSubtreeBytes(context) > maxPieceBytes) {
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

  private void scheduleTask(Runnable task) {
    environment
        .scheduler()
        .schedule(
            TASK_INTERVAL_NS,
            () -> {
              if (host.getLeader(shard) == null) {
                onDone.accept(hasMoved);
              } else {
                task.run();
              }
            });
  }
}
