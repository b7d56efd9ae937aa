package dev.tenure.core.relocation;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.execution.Relocation;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The contexts of some visits to a saturated shard, from which {@link Spreading} selects its moves.
 * A context is <em>common</em> if so many visits need it that moving it would only move the load.
 * Each child of one is the root of a subtree that can move.
 */
final class VisitSample {
  static final int MAX_SIZE = 4_096;

  /** A context is common if one in this many visits needs it. */
  private static final int MAX_VISITS_PER_COMMON_USE = 4;

  /** The move of a larger context would stop the shard for too long. */
  private static final int MAX_CONTEXT_BYTES = 1 << 20;

  /** The sampled contexts beneath one root, which is the first. */
  private static final class Subtree {
    final List<ContextKey> contexts = new ArrayList<>();
    int visitCount;
  }

  private final LeaderTerm leader;
  private final ResidentTree tree;
  private final Map<ContextKey, Integer> counts = new LinkedHashMap<>();
  private final int size;
  private int visitCount;

  VisitSample(LeaderTerm leader, int size) {
    this.size = size;
    this.leader = leader;
    this.tree = new ResidentTree(leader.getStore());
  }

  boolean isComplete() {
    return visitCount == size;
  }

  void addVisit(List<ContextClaims> contexts) {
    contexts.forEach(claims -> counts.merge(claims.context(), 1, Integer::sum));
    visitCount++;
  }

  /** The ancestors count too, so that the subtrees are those that a prepare would show. */
  void addTarget(ContextKey target) {
    for (ContextKey context = target; context != null; context = tree.findParent(context)) {
      counts.merge(context, 1, Integer::sum);
    }
    visitCount++;
  }

  /** Queues the moves to each shard together, starting with that of the busiest subtree. */
  void spreadSubtrees(MoveQueue moves) {
    Map<Integer, List<ContextKey>> rootsByShard = new LinkedHashMap<>();
    for (Subtree subtree : listSubtrees()) {
      ContextKey root = subtree.contexts.getFirst();
      int shard = leader.getLinks().getShardLayout().getDefaultShard(root);
      if (shard != leader.getShard() && isWorthMoving(subtree)) {
        rootsByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(root);
      }
    }
    rootsByShard.forEach((shard, roots) ->
        moves.addMoves(MoveQueue.Kind.SPREAD, new Relocation(shard, Returns.SPREAD_CAUSE), roots));
  }

  /** Returns the busiest first. */
  private List<Subtree> listSubtrees() {
    Map<ContextKey, Subtree> subtrees = new LinkedHashMap<>();
    counts.forEach((context, count) -> {
      ContextKey root = findRoot(context);
      if (root != null) {
        Subtree subtree = subtrees.computeIfAbsent(root, _ -> new Subtree());
        if (subtree.contexts.isEmpty()) {
          subtree.contexts.add(root);
        }
        if (!context.equals(root)) {
          subtree.contexts.add(context);
        }
        subtree.visitCount = Math.max(subtree.visitCount, count);
      }
    });
    return subtrees.values().stream()
        .sorted(Comparator.comparingInt(subtree -> -subtree.visitCount))
        .toList();
  }

  /**
   * Returns the topmost sampled context above {@code context} that is not common and is a member,
   * or null if {@code context} is not such a one.
   */
  private @Nullable ContextKey findRoot(ContextKey context) {
    ContextKey root = null;
    for (ContextKey next = context; isMovable(next); ) {
      ContextKey parent = tree.findParent(next);
      if (parent == null) {
        return isSeparatedMember(next) ? next : root;
      }
      root = next;
      next = parent;
    }
    return root;
  }

  /** A split by size takes the members of a large owner to one other shard, and not by hash. */
  private boolean isSeparatedMember(ContextKey context) {
    return tree.isResident(context)
        && leader.getLinks().getShardLayout().getDefaultShard(context) != leader.getShard()
        && tree.listOwners(context, 2).size() == 1;
  }

  private boolean isMovable(ContextKey context) {
    int count = counts.getOrDefault(context, 0);
    return count > 0 && count < visitCount / MAX_VISITS_PER_COMMON_USE;
  }

  /** Spreading never undoes a gathering. */
  private boolean isWorthMoving(Subtree subtree) {
    return subtree.contexts.stream()
        .allMatch(context ->
            !tree.isGathered(context)
                && leader.getStore().getByteCount(context) <= MAX_CONTEXT_BYTES);
  }
}
