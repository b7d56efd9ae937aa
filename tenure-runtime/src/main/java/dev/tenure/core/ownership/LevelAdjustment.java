package dev.tenure.core.ownership;

import dev.tenure.OwnershipException;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;

/**
 * Restores {@code level(owner) < level(member)} for one new edge that violates it. That invariant,
 * on every edge, is the proof that the graph has no cycle.
 *
 * <p>An owner that the run created, or whose own owners it has changed, is lowered if there is
 * room, which writes nothing else: a new root above a large tree costs constant time, as does each
 * step that reverses a chain. Otherwise the member and its descendants are raised as far as needed.
 * Levels increase along any path from the member back to the owner, so the raise follows every such
 * path, and arrives at the owner exactly if the edge would close a cycle.
 */
final class LevelAdjustment {
  /** The room that a raise leaves after the owner's level, for later insertions. */
  private static final long OWNER_DISTANCE = 1 << 24;

  /**
   * An inserted context stays this close to its members, so that insertions at the head of a chain
   * use little room.
   */
  private static final long MEMBER_DISTANCE = 1 << 6;

  /** A stored context with this many owners is not lowered, which would have to read them all. */
  private static final int MANY_OWNERS = 4;

  private final OwnershipGraph graph;
  private final ContextUnits newOwner;
  private final ContextUnits newMember;
  private final Map<ContextUnits, Raise> raises = new LinkedHashMap<>();

  /** In ownership order, so that a context is visited once, after all its raised owners. */
  private final PriorityQueue<ContextUnits> unvisited =
      new PriorityQueue<>(
          Comparator.comparingLong(LevelAdjustment::getLevel).thenComparing(ContextUnits::getKey));

  /** The owner whose new level a context has to exceed. */
  private record Raise(long ownerLevel, ContextUnits owner) {}

  LevelAdjustment(OwnershipGraph graph, ContextUnits newOwner, ContextUnits newMember) {
    this.graph = graph;
    this.newOwner = newOwner;
    this.newMember = newMember;
  }

  /** Writes the new levels, or throws {@link OwnershipException} before it has written any. */
  void restoreOrder() {
    if ((newOwner.isNew() || graph.getChangedMembers().contains(newOwner))
        && !newOwner.equals(newMember)
        && tryLowerOwner()) {
      return;
    }
    planRaise(newOwner, getLevel(newOwner), newMember);
    Map<ContextUnits, Long> newLevels = new LinkedHashMap<>();
    while (!unvisited.isEmpty()) {
      ContextUnits context = unvisited.remove();
      newLevels.put(context, chooseLevel(context));
    }
    newLevels.forEach(LevelAdjustment::writeLevel);
  }

  /**
   * Returns the new level of {@code context}, and plans raises of its members if it does not fit
   * before them.
   */
  private long chooseLevel(ContextUnits context) {
    List<ContextUnits> members = new ArrayList<>();
    long ceiling = Long.MAX_VALUE;
    for (ContextKey memberKey : graph.readMembers(context)) {
      ContextUnits member = graph.findContext(memberKey);
      if (member != null) {
        members.add(member);
        ceiling = Math.min(ceiling, getLevel(member));
      }
    }
    long floor = Objects.requireNonNull(raises.get(context)).ownerLevel();
    boolean isInserted = ceiling > floor + 1 && ceiling <= floor + OWNER_DISTANCE;
    long level = isInserted ? findLevelBetween(floor, ceiling) : floor + OWNER_DISTANCE;
    members.forEach(member -> planRaise(context, level, member));
    return level;
  }

  private boolean tryLowerOwner() {
    long floor = 0;
    int limit = newOwner.isNew() ? Integer.MAX_VALUE : MANY_OWNERS;
    List<ContextKey> ownerKeys = graph.readOwners(newOwner, limit);
    if (ownerKeys.size() == limit) {
      return false;
    }
    for (ContextKey ownerKey : ownerKeys) {
      // A forced recovery can leave an edge without its owner.
      ContextUnits owner = graph.findContext(ownerKey);
      floor = Math.max(floor, owner == null ? 0 : getLevel(owner));
    }
    boolean hasRoom = getLevel(newMember) > floor + 1;
    if (hasRoom) {
      writeLevel(newOwner, findLevelBetween(floor, getLevel(newMember)));
    }
    return hasRoom;
  }

  private static long findLevelBetween(long floor, long ceiling) {
    return ceiling - Math.min(MEMBER_DISTANCE, (ceiling - floor) / 2);
  }

  private void planRaise(ContextUnits owner, long ownerLevel, ContextUnits member) {
    if (member.equals(newOwner)) {
      throw createCycleException(owner);
    }
    // On a stale view a stored edge may descend in level. Skipping it keeps the walk finite.
    boolean isOrdered = owner.equals(newOwner) || getLevel(owner) < getLevel(member);
    if (isOrdered && getLevel(member) <= ownerLevel) {
      Raise previous = raises.get(member);
      if (previous == null) {
        unvisited.add(member);
      }
      if (previous == null || previous.ownerLevel() < ownerLevel) {
        raises.put(member, new Raise(ownerLevel, owner));
      }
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

  private static long getLevel(ContextUnits context) {
    return context.readLevel();
  }

  private static void writeLevel(ContextUnits context, long level) {
    Header.Resident header = context.peekHeader();
    context.writeHeader(header.withLevel(level));
  }
}
