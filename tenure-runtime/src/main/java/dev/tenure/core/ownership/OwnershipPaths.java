package dev.tenure.core.ownership;

import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Validates that an event may use a context, by walking up stored edges to a context that the event
 * is known to own.
 *
 * <p>The search is breadth-first and unguarded, and only the edges of the path that it finds are
 * claimed. So a context with several owners adds no shard to the footprint if the event uses one of
 * those owners anyway.
 */
public final class OwnershipPaths {
  private OwnershipPaths() {}

  /**
   * The upper end of a validated path, which its last edge proves to exist as {@code incarnation}.
   */
  public record Anchor(ContextKey context, long incarnation) {}

  /** The edge {@code edgeKey} of {@code member}; {@code below} continues the path downward. */
  private record Step(
      ContextKey owner, byte[] edgeKey, ContextUnits member, @Nullable Step below) {}

  /**
   * Claims a path to {@code start} from a proper ancestor for which {@code isOwned} holds.
   *
   * @return null if there is none, in which case the footprint guards that instead
   */
  public static @Nullable Anchor claimPath(
      Transaction transaction, ContextUnits start, Predicate<ContextKey> isOwned) {
    List<Step> steps = new ArrayList<>();
    Set<ContextKey> ancestors = new HashSet<>();
    for (int index = -1; index < steps.size(); index++) {
      Step below = index < 0 ? null : steps.get(index);
      ContextUnits member = below == null ? start : transaction.peekContext(below.owner());
      List<Unit> edges =
          member.peekStoredUnits(UnitKeys.OWNERS, UnitKeys.ENTRIES, false, Transaction.MAX_UNITS);
      transaction.countSteps(edges.size());
      for (Unit edge : edges) {
        Step step = new Step(UnitKeys.parseOwnerKey(edge.key()), edge.key(), member, below);
        if (isOwned.test(step.owner())) {
          return claimEdges(transaction, step);
        } else if (ancestors.add(step.owner())) {
          transaction.prefetchContext(step.owner());
          steps.add(step);
        }
      }
    }
    guardOwners(transaction, start, ancestors);
    for (Step step : steps) {
      guardOwners(transaction, transaction.openContext(step.owner()), ancestors);
    }
    return null;
  }

  private static Anchor claimEdges(Transaction transaction, Step top) {
    for (Step step = top.below(); step != null; step = step.below()) {
      claimEdge(transaction, step);
    }
    return new Anchor(
        top.owner(), OwnershipEdge.decode(claimEdge(transaction, top)).ownerIncarnation());
  }

  private static byte[] claimEdge(Transaction transaction, Step step) {
    byte[] edge = step.member().readStoredUnit(step.edgeKey());
    if (edge == null) {
      // The view changed since the search.
      throw transaction.abortOnMiss();
    }
    return edge;
  }

  private static void guardOwners(
      Transaction transaction, ContextUnits member, Set<ContextKey> ancestors) {
    member.forEachUnit(
        UnitKeys.OWNERS,
        UnitKeys.ENTRIES,
        edge -> {
          if (!ancestors.contains(UnitKeys.parseOwnerKey(edge.key()))) {
            // The view changed since the search.
            throw transaction.abortOnMiss();
          }
        });
  }
}
