package dev.tenure.core.execution;

import dev.tenure.core.ownership.OwnershipGraph;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves contexts to another shard within one run.
 *
 * <p>A move deletes every unit at the source, writes it at the destination and updates the
 * directory, all in one footprint. Every other event that uses the context claims the header at the
 * source, so it commits before the move or plans again after it.
 */
final class ContextMover {
  /**
   * A move takes no further members once it has this many units or bytes, so that it stays short.
   */
  private static final int SUBTREE_UNIT_BUDGET = 20_000;

  private static final int SUBTREE_BYTE_BUDGET = 4 << 20;

  /** One fetch covers the uncached ones of this many members. */
  private static final int MEMBER_BATCH_SIZE = 1_024;

  /** What differs between an operator's move and a {@link Relocation}. */
  interface Policy {
    default boolean takesMembers(ContextUnits owner) {
      return true;
    }

    default boolean takesMember(ContextKey owner, ContextKey member) {
      return true;
    }

    /** Called for each moved {@code context}, with its topmost owner that takes it along. */
    void recordMove(ContextUnits context, ContextKey root);
  }

  private final Transaction transaction;
  private final OwnershipGraph graph;
  private final int destination;
  private final Policy policy;
  private final List<ContextUnits> queue = new ArrayList<>();
  private final Set<ContextKey> visited = new HashSet<>();
  private final Map<ContextKey, ContextKey> rootsByMember = new HashMap<>();
  private int movedCount;
  private int unitCount;
  private long byteCount;

  ContextMover(Transaction transaction, OwnershipGraph graph, int destination, Policy policy) {
    int shardCount = transaction.getView().getShardLayout().openShardCount();
    if (destination < 0 || destination >= shardCount) {
      throw new IllegalArgumentException(
          "the destination shard must be from 0 to "
              + (shardCount - 1)
              + ", but is "
              + destination);
    }
    this.transaction = transaction;
    this.graph = graph;
    this.destination = destination;
    this.policy = policy;
  }

  /**
   * Moves {@code roots} and, breadth first, at most {@code maxDescendants} contexts beneath them
   * that live with their only owner.
   *
   * @return how many contexts moved
   */
  int moveContexts(List<ContextUnits> roots, int maxDescendants) {
    // The move's time bounds those of earlier writers, and so carries them to the destination.
    transaction.getView().recordTimeRead();
    for (ContextUnits root : roots) {
      root.claimHeader();
      if (root.getShard() != destination && visited.add(root.getKey())) {
        queue.add(root);
      }
    }
    int rootCount = queue.size();
    while (movedCount < queue.size() && canMoveNext(rootCount)) {
      transaction.forEachBatchingMisses(
          List.copyOf(queue.subList(movedCount, queue.size())),
          source -> {
            if (canMoveNext(rootCount)) {
              movedCount++;
              enqueueMembers(source, (long) rootCount + maxDescendants);
              moveContext(source);
              policy.recordMove(source, getRoot(source.getKey()));
            }
          });
    }
    return movedCount;
  }

  /** Returns the members that the move's budget has left behind their owners. */
  List<SubtreeMember> listRemainingMembers() {
    return queue.stream()
        .skip(movedCount)
        .map(member -> new SubtreeMember(member.getKey(), getRoot(member.getKey())))
        .toList();
  }

  /** Makes a later move report {@code member} and its descendants with that root. */
  void addMember(SubtreeMember member) {
    if (!member.context().equals(member.root())) {
      rootsByMember.put(member.context(), member.root());
    }
  }

  private ContextKey getRoot(ContextKey context) {
    return rootsByMember.getOrDefault(context, context);
  }

  private boolean canMoveNext(int rootCount) {
    return movedCount < rootCount
        || (unitCount < SUBTREE_UNIT_BUDGET && byteCount < SUBTREE_BYTE_BUDGET);
  }

  private void enqueueMembers(ContextUnits owner, long maxQueueSize) {
    if (queue.size() >= maxQueueSize || !policy.takesMembers(owner)) {
      return;
    }
    List<ContextKey> keys = new ArrayList<>();
    graph.readMemberPage(owner, UnitKeys.MIN, SUBTREE_UNIT_BUDGET, keys::add);
    for (int start = 0; start < keys.size(); start += MEMBER_BATCH_SIZE) {
      transaction.forEachBatchingMisses(
          keys.subList(start, Math.min(start + MEMBER_BATCH_SIZE, keys.size())),
          key -> {
            rootsByMember.putIfAbsent(key, getRoot(owner.getKey()));
            if (queue.size() < maxQueueSize
                && policy.takesMember(owner.getKey(), key)
                && visited.add(key)) {
              ContextUnits member = transaction.peekContext(key);
              // The choice of members affects no result, so it needs no guard.
              if (member.isResident()
                  && member.getShard() == owner.getShard()
                  && member.peekStoredUnits(UnitKeys.OWNERS, UnitKeys.ENTRIES, false, 2).size()
                      == 1) {
                queue.add(member);
              }
            }
          });
    }
  }

  private void moveContext(ContextUnits source) {
    ContextUnits copy = transaction.openAtOtherShard(source, destination);
    copy.writeHeader(source.peekHeader());
    source.forEachUnit(
        UnitKeys.DOMINANCE,
        UnitKeys.END,
        unit -> {
          copy.writeUnit(unit.key(), unit.value());
          source.deleteUnit(unit.key());
          unitCount++;
          byteCount += unit.key().length + unit.value().length;
        });
    int hashShard = transaction.getView().getShardLayout().getHashShard(source.getKey());
    Header forward = new Header.Forward(destination);
    source.writeHeader(source.getShard() == hashShard ? forward : null);
    if (hashShard != source.getShard() && hashShard != destination) {
      transaction.openAtOtherShard(source, hashShard).writeHeader(forward);
    }
  }
}
