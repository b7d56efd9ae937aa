package dev.tenure.core.ownership;

import dev.tenure.OwnershipException;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;

/**
 * Restores {@code level(owner) < level(member)} for one new edge that violates it. That invariant,
 * on every edge, is the proof that the graph has no cycle.
 *
 * <p>An owner that the run created is lowered if there is room, which touches nothing else: a new
 * root above a large tree costs constant time. Otherwise the member and its descendants are raised
 * as far as needed. Levels increase along any path from the member back to the owner, so the raise
 * follows every such path, and arrives at the owner exactly if the edge would close a cycle.
 */
final class LevelAdjustment {
  /** The distance that an adjustment leaves, so that contexts can later be inserted in between. */
  private static final long LEVEL_STEP = 1 << 8;

  private final OwnershipGraph graph;
  private final ContextUnits newOwner;
  private final ContextUnits newMember;
  private final Map<ContextUnits, Raise> raises = new LinkedHashMap<>();

  /** In ownership order, so that a context is visited once, after all its raised owners. */
  private final PriorityQueue<ContextUnits> unvisited =
      new PriorityQueue<>(
          Comparator.comparingLong(LevelAdjustment::getLevel).thenComparing(ContextUnits::getKey));

  private record Raise(long level, ContextUnits owner) {}

  LevelAdjustment(OwnershipGraph graph, ContextUnits newOwner, ContextUnits newMember) {
    this.graph = graph;
    this.newOwner = newOwner;
    this.newMember = newMember;
  }

  /** Writes the new levels, or throws {@link OwnershipException} before it has written any. */
  void restoreOrder() {
    if (newOwner.isNew() && !newOwner.equals(newMember) && tryLowerOwner()) {
      return;
    }
    planRaise(newOwner, getLevel(newOwner), newMember);
    while (!unvisited.isEmpty()) {
      ContextUnits owner = unvisited.remove();
      for (ContextKey memberKey : graph.readMembers(owner)) {
        ContextUnits member = graph.findContext(memberKey);
        if (member != null) {
          planRaise(owner, getPlannedLevel(owner), member);
        }
      }
    }
    raises.forEach((context, raise) -> writeLevel(context, raise.level()));
  }

  private boolean tryLowerOwner() {
    long floor = 0;
    for (ContextKey ownerKey : graph.readOwners(newOwner, Integer.MAX_VALUE)) {
      floor = Math.max(floor, getLevel(graph.getTransaction().openContext(ownerKey)));
    }
    long distance = Math.min(LEVEL_STEP, (getLevel(newMember) - floor) / 2);
    if (distance > 0) {
      writeLevel(newOwner, getLevel(newMember) - distance);
    }
    return distance > 0;
  }

  private void planRaise(ContextUnits owner, long ownerLevel, ContextUnits member) {
    if (member.equals(newOwner)) {
      throw createCycleException(owner);
    }
    // On a stale view a stored edge may descend in level. Skipping it keeps the walk finite.
    boolean isOrdered = owner.equals(newOwner) || getLevel(owner) < getLevel(member);
    if (isOrdered
        && getPlannedLevel(member) <= ownerLevel
        && raises.put(member, new Raise(ownerLevel + LEVEL_STEP, owner)) == null) {
      unvisited.add(member);
    }
  }

  private OwnershipException createCycleException(ContextUnits lastOwner) {
    ArrayDeque<String> cycle = new ArrayDeque<>();
    for (ContextUnits context = lastOwner;
        !context.equals(newOwner);
        context = Objects.requireNonNull(raises.get(context)).owner()) {
      cycle.addFirst(describeContext(context));
    }
    cycle.addFirst(describeContext(newOwner));
    cycle.addLast(describeContext(newOwner));
    return new OwnershipException(
        describeContext(newOwner)
            + " cannot own "
            + describeContext(newMember)
            + ", because that would close the ownership cycle "
            + String.join(" -> ", cycle)
            + ". Remove one of these edges first, or store a Ref, which does not own.");
  }

  private String describeContext(ContextUnits context) {
    return graph.getCatalog().describeContext(context.getKey());
  }

  private long getPlannedLevel(ContextUnits context) {
    Raise raise = raises.get(context);
    return raise == null ? getLevel(context) : raise.level();
  }

  private static long getLevel(ContextUnits context) {
    return context.peekHeader().level();
  }

  private static void writeLevel(ContextUnits context, long level) {
    Header.Resident header = context.peekHeader();
    context.writeHeader(new Header.Resident(header.classId(), level, header.incarnation()));
  }
}
