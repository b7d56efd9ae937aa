package dev.tenure.core.node;

import dev.tenure.core.relocation.ResidentTree;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShardLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Selects the contexts of one shard that belong on added shards, in short steps beside its events.
 *
 * <p>A <em>root</em> is a context that a hash has placed here. It moves to its default shard, with
 * the subtree of the {@link ResidentTree} beneath it. No context records how it was placed, and a
 * hashed one can be beside its only owner by chance. So such a context is a root only if nearly all
 * of its class on this shard hash here. Contexts that were moved here stay.
 */
final class RedistributionPlan {
  private static final int CONTEXTS_PER_STEP = 256;
  private static final int MAX_BATCH_CONTEXTS = 64;
  private static final int MAX_BATCH_BYTES = 64 << 10;
  private static final double MIN_HASHED_FRACTION = 0.9;

  /** The move of a larger context would stop its events for too long. Its subtree stays too. */
  private static final int MAX_CONTEXT_UNITS = 50_000;

  private static final int MAX_CONTEXT_BYTES = 4 << 20;

  /** A larger subtree would overfill its new shard as it does this one, and is split instead. */
  private static final int MAX_SUBTREE_CONTEXTS = 16_384;

  /** The contexts of one move. */
  record Batch(int destinationShard, List<ContextKey> contexts) {}

  /** Contexts in the order in which they move to one shard. */
  private record Transfer(int destinationShard, Deque<ContextKey> contexts) {}

  private enum Phase {
    COUNTING_CLASSES,
    FINDING_ROOTS,
    COLLECTING_SUBTREES,
    MOVING
  }

  private static final class ClassCount {
    int residentCount;
    int hashedCount;
  }

  private final UnitStore store;
  private final ResidentTree tree;
  private final int shard;
  private final ShardLayout layout;
  private final Map<Integer, ClassCount> countsByClass = new HashMap<>();
  private final Map<ContextKey, List<ContextKey>> childrenByParent = new HashMap<>();
  private final List<ContextKey> leavingRoots = new ArrayList<>();
  private final Map<Integer, Transfer> leavesByShard = new TreeMap<>();

  /** Subtrees come first: they take the prepares and fetches of many events along. */
  private final Deque<Transfer> transfers = new ArrayDeque<>();

  private Phase phase = Phase.COUNTING_CLASSES;
  private Iterator<ContextKey> contexts;

  RedistributionPlan(UnitStore store, int shard, ShardLayout layout) {
    this.store = store;
    this.tree = new ResidentTree(store);
    this.shard = shard;
    this.layout = layout;
    this.contexts = store.getContexts().iterator();
  }

  /** Takes one bounded step, and returns whether more must precede {@link #takeBatch}. */
  boolean advanceScan() {
    for (int cost = 0; cost < CONTEXTS_PER_STEP && phase != Phase.MOVING; cost++) {
      if (!contexts.hasNext()) {
        startNextPhase();
        continue;
      }
      ContextKey context = contexts.next();
      if (phase == Phase.COLLECTING_SUBTREES) {
        cost += collectSubtree(context);
      } else if (isCandidate(context)) {
        if (phase == Phase.COUNTING_CLASSES) {
          countContext(context);
        } else {
          classifyContext(context);
        }
      }
    }
    return phase != Phase.MOVING;
  }

  /** Returns the next move, which is empty if its contexts have left, or null after the last. */
  @Nullable Batch takeBatch() {
    Transfer transfer = transfers.poll();
    if (transfer == null) {
      return null;
    }
    List<ContextKey> batch = new ArrayList<>();
    long byteCount = 0;
    for (int count = 0; count < MAX_BATCH_CONTEXTS && !transfer.contexts().isEmpty(); count++) {
      byteCount += store.getByteCount(transfer.contexts().getFirst());
      if (byteCount > MAX_BATCH_BYTES && !batch.isEmpty()) {
        break;
      }
      ContextKey context = transfer.contexts().removeFirst();
      if (isCandidate(context)) {
        batch.add(context);
      }
    }
    if (!transfer.contexts().isEmpty()) {
      transfers.addFirst(transfer);
    }
    return new Batch(transfer.destinationShard(), batch);
  }

  private void startNextPhase() {
    phase = Phase.values()[phase.ordinal() + 1];
    if (phase == Phase.FINDING_ROOTS) {
      contexts = store.getContexts().iterator();
    } else if (phase == Phase.COLLECTING_SUBTREES) {
      contexts = leavingRoots.iterator();
    } else {
      transfers.addAll(leavesByShard.values());
    }
  }

  private boolean isCandidate(ContextKey context) {
    return tree.isResident(context) && tree.findDisplacement(context) == null;
  }

  private void countContext(ContextKey context) {
    ClassCount count = countsByClass.computeIfAbsent(context.getClassId(), _ -> new ClassCount());
    count.residentCount++;
    count.hashedCount += layout.wasDefaultShard(context, shard) ? 1 : 0;
  }

  private void classifyContext(ContextKey context) {
    boolean wasHashedHere = layout.wasDefaultShard(context, shard);
    ContextKey parent = wasHashedHere && isClassHashed(context) ? null : tree.findParent(context);
    if (parent != null) {
      childrenByParent.computeIfAbsent(parent, _ -> new ArrayList<>()).add(context);
    } else if (wasHashedHere && layout.getDefaultShard(context) != shard) {
      leavingRoots.add(context);
    }
  }

  private boolean isClassHashed(ContextKey context) {
    ClassCount count = countsByClass.get(context.getClassId());
    return count != null && count.hashedCount >= MIN_HASHED_FRACTION * count.residentCount;
  }

  /**
   * Queues the subtree of {@code root} if it can move, and returns how many contexts it visited.
   */
  private int collectSubtree(ContextKey root) {
    List<ContextKey> subtree = new ArrayList<>(List.of(root));
    for (int index = 0; index < subtree.size(); index++) {
      ContextKey context = subtree.get(index);
      List<ContextKey> children = childrenByParent.getOrDefault(context, List.of());
      if (subtree.size() + children.size() > MAX_SUBTREE_CONTEXTS
          || store.getUnitCount(context) > MAX_CONTEXT_UNITS
          || store.getByteCount(context) > MAX_CONTEXT_BYTES) {
        return index;
      }
      subtree.addAll(children);
    }
    int destination = layout.getDefaultShard(root);
    if (subtree.size() == 1) {
      leavesByShard
          .computeIfAbsent(destination, _ -> new Transfer(destination, new ArrayDeque<>()))
          .contexts()
          .add(root);
    } else {
      // Members precede their owners, so that the next leader finds the rest of the subtree intact.
      transfers.add(new Transfer(destination, new ArrayDeque<>(subtree.reversed())));
    }
    return subtree.size();
  }
}
