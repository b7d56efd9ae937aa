package dev.tenure.core.execution;

import dev.tenure.OwnershipException;
import dev.tenure.core.ownership.DominatorRefresh;
import dev.tenure.core.ownership.OwnershipGraph;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The work that follows a run's last ownership change: deletions, dominators and placement. */
final class GraphCompletion {
  private final ApplicationCatalog catalog;
  private final Transaction transaction;
  private final OwnershipGraph graph;
  private final Set<ContextUnits> deleted = new LinkedHashSet<>();

  GraphCompletion(ApplicationCatalog catalog, ContextTable table) {
    this.catalog = catalog;
    this.transaction = table.getTransaction();
    this.graph = table.beginGraphChange();
    for (ContextInstance instance : table.getInstances()) {
      if (instance.isDiscarded()) {
        deleted.add(instance.getUnits());
      }
    }
  }

  void completeChanges(Outbox outbox) {
    transaction.forEachBatchingMisses(deleted, this::releaseMembers);
    deleted.forEach(this::requireNoOwner);
    SystemEvents.sendDominatorTasks(
        new DominatorRefresh(graph).refreshChangedMembers(deleted), outbox);
    transaction.forEachBatchingMisses(deleted, this::deleteUnits);
    if (transaction.getView().isPlacedByOwnership()) {
      placeNewContexts();
    }
  }

  private void releaseMembers(ContextUnits owner) {
    graph.readMembers(owner).forEach(member -> graph.removeReference(owner, member));
  }

  private void requireNoOwner(ContextUnits context) {
    List<ContextKey> owners = graph.readOwners(context, 1);
    if (!owners.isEmpty()) {
      throw new OwnershipException(
          catalog.describeContext(context.getKey())
              + " cannot be deleted while "
              + catalog.describeContext(owners.getFirst())
              + " holds it. Remove it from all its owners, in this event or an earlier one.");
    }
  }

  private void deleteUnits(ContextUnits context) {
    context.forEachUnit(UnitKeys.DOMINANCE, UnitKeys.END, unit -> context.deleteUnit(unit.key()));
    context.writeHeader(null);
    int hashShard = context.getKey().getHashShard(transaction.getView().getShardCount());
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
