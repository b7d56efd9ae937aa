package dev.tenure.core.execution;

import dev.tenure.core.ownership.DominatorRefresh;
import dev.tenure.core.ownership.OwnershipGraph;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/** The work that follows a run's last ownership change: deletions, dominators and placement. */
final class GraphCompletion {
  /**
   * A deletion of more bytes stays on its shard, since an owner's shard would have to fetch them.
   */
  private static final long MAX_HANDED_DOWN_BYTES = 1 << 20;

  private final ApplicationCatalog catalog;
  private final ContextTable table;
  private final Transaction transaction;
  private final OwnershipGraph graph;
  private final Set<ContextUnits> deleted = new LinkedHashSet<>();

  GraphCompletion(ApplicationCatalog catalog, ContextTable table) {
    this.catalog = catalog;
    this.table = table;
    this.transaction = table.getTransaction();
    this.graph = table.beginGraphChange();
    for (int index = 0; index < table.getInstances().getCount(); index++) {
      ContextInstance instance = table.getInstances().getValue(index);
      if (instance.isDiscarded() && !instance.isReplaced()) {
        deleted.add(instance.getUnits());
      }
    }
  }

  void addDeletedContext(ContextUnits context) {
    deleted.add(context);
  }

  void completeChanges(Outbox outbox) {
    // One scan of each context serves every step, so its deletion guards a single range.
    Map<ContextUnits, List<Unit>> contents = new LinkedHashMap<>();
    transaction.forEachBatchingMisses(
        deleted, context -> contents.put(context, releaseMembers(context)));
    transaction.forEachBatchingMisses(
        graph.getChangedMembers(),
        member -> {
          if (!deleted.contains(member) && isReleasedDroppedInstance(member)) {
            contents.put(member, member.listUnitsToDelete(UnitKeys.DOMINANCE, UnitKeys.END));
            deleted.add(member);
          }
        });
    listRecordedOwners(contents)
        .forEach((owner, members) -> requireStaleEdges(owner, members, contents.values()));
    SystemEvents.sendDominatorTasks(
        new DominatorRefresh(graph, outbox).refreshChangedMembers(deleted), outbox);
    contents.forEach(this::deleteUnits);
    if (transaction.getView().isPlacedByOwnership()) {
      placeNewContexts();
    }
  }

  /**
   * Returns whether {@code member} is of a dropped class, and has neither an owner nor state. State
   * can have any size, so the unfinished {@link StatePurge} deletes an instance that has some.
   */
  private boolean isReleasedDroppedInstance(ContextUnits member) {
    return catalog.isDroppedInstance(member)
        && member.scanUnits(UnitKeys.FIELDS, UnitKeys.END, false, 1).isEmpty();
  }

  /** Removes the edges to the members of {@code owner}, and returns all its units. */
  private List<Unit> releaseMembers(ContextUnits owner) {
    List<Unit> units = owner.listUnitsToDelete(UnitKeys.DOMINANCE, UnitKeys.END);
    graph.findMembers(owner, units).forEach(member -> graph.removeReference(owner, member));
    return units;
  }

  /** Returns, by owner, the deleted contexts that still record an edge from it. */
  private static Map<ContextKey, SequencedSet<ContextKey>> listRecordedOwners(
      Map<ContextUnits, List<Unit>> contents) {
    Map<ContextKey, SequencedSet<ContextKey>> membersByOwner = new LinkedHashMap<>();
    contents.forEach((context, units) -> {
      for (Unit unit : units) {
        // An owner that is deleted too may have removed its edge since the scan.
        if (UnitKeys.hasPrefix(unit.key(), UnitKeys.OWNERS) && context.isUnitPresent(unit.key())) {
          membersByOwner
              .computeIfAbsent(UnitKeys.parseOwnerKey(unit.key()), _ -> new LinkedHashSet<>())
              .add(context.getKey());
        }
      }
    });
    return membersByOwner;
  }

  /** Rejects the event unless no field of {@code ownerKey} holds any of {@code members}. */
  private void requireStaleEdges(
      ContextKey ownerKey, SequencedSet<ContextKey> members, Collection<List<Unit>> deletedUnits) {
    if (!transaction.getView().mayHaveStaleEdges()) {
      throw catalog.createStillOwnedException(members.getFirst(), ownerKey);
    }
    ContextUnits owner = transaction.openContext(ownerKey);
    if (owner.isResident() && !deleted.contains(owner)) {
      if (countBytes(deletedUnits) <= MAX_HANDED_DOWN_BYTES) {
        transaction.getView().announceFullScan(owner.getShard(), ownerKey);
      }
      new EdgeVerifier(table, owner, members).requireNoReference();
    }
  }

  private static long countBytes(Collection<List<Unit>> units) {
    return units.stream()
        .flatMap(List::stream)
        .mapToLong(unit -> (long) unit.key().length + unit.value().length)
        .sum();
  }

  private void deleteUnits(ContextUnits context, List<Unit> units) {
    units.forEach(unit -> context.deleteUnit(unit.key()));
    context.writeHeader(null);
    int hashShard = transaction.getView().getShardLayout().getHashShard(context.getKey());
    if (hashShard != context.getShard()) {
      transaction.openAtOtherShard(context, hashShard).writeHeader(null);
    }
  }

  /** Places each new context that has one owner on that owner's shard, owners first. */
  private void placeNewContexts() {
    List<ContextUnits> created = new ArrayList<>(graph.getChangedMembers());
    created.removeIf(context -> !context.isNew() || !context.isResident());
    created.sort(Comparator.comparingLong(context -> context.peekHeader().level()));
    for (ContextUnits context : created) {
      List<ContextKey> owners = graph.readOwners(context, 2);
      if (owners.size() == 1) {
        context.placeOnShard(transaction.openContext(owners.getFirst()).getShard());
      }
    }
  }
}
