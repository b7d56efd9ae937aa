package dev.tenure.core.execution;

import dev.tenure.core.ownership.OwnershipGraph;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Deletes a context with every context that would have no owner left without it. */
final class RecursiveDeletion {
  private static final int INITIAL_OWNER_LIMIT = 2;

  private final ContextTable table;
  private final OwnershipGraph graph;
  private final Set<ContextKey> selected = new LinkedHashSet<>();

  private RecursiveDeletion(ContextTable table) {
    this.table = table;
    this.graph = table.beginGraphChange();
  }

  /** Marks nothing as deleted if it throws. */
  static void deleteContexts(ContextInstance root, ContextTable table) {
    root.checkUse();
    // A change in place may have added or removed a member.
    table.flushOwnedMembers();
    List<ContextInstance> instances =
        new RecursiveDeletion(table)
            .selectContexts(root.getKey()).stream().map(table::getInstance).toList();
    for (ContextInstance instance : instances) {
      if (!instance.equals(root)) {
        // It was read from a field of a context that the run may use.
        instance.status = OwnershipCheck.Status.OWNED;
      }
      instance.markDeleted();
    }
  }

  /** A member with several owners is examined again in the round after each is selected. */
  private Set<ContextKey> selectContexts(ContextKey root) {
    selected.add(root);
    for (List<ContextKey> owners = List.of(root); !owners.isEmpty(); ) {
      Set<ContextKey> members = new LinkedHashSet<>();
      table
          .getTransaction()
          .forEachBatchingMisses(
              owners, owner -> members.addAll(graph.readMembers(openContext(owner))));
      List<ContextKey> orphans = new ArrayList<>();
      table
          .getTransaction()
          .forEachBatchingMisses(
              members,
              member -> {
                if (!selected.contains(member) && isOrphan(openContext(member))) {
                  orphans.add(member);
                }
              });
      selected.addAll(orphans);
      owners = orphans;
    }
    return selected;
  }

  /**
   * Reads, and so guards, few owners beyond the first that remains. {@link GraphCompletion} deletes
   * an instance of a dropped class, whose members stay.
   */
  private boolean isOrphan(ContextUnits member) {
    for (int limit = INITIAL_OWNER_LIMIT; table.getCatalog().isLiveContext(member); limit *= 2) {
      List<ContextKey> owners = graph.readOwners(member, limit);
      if (!owners.stream().allMatch(this::isDeleted)) {
        return false;
      } else if (owners.size() < limit) {
        return true;
      }
    }
    return false;
  }

  private boolean isDeleted(ContextKey context) {
    ContextInstance instance = table.findInstance(context);
    return selected.contains(context) || (instance != null && instance.isDiscarded());
  }

  private ContextUnits openContext(ContextKey context) {
    return table.getTransaction().openContext(context);
  }
}
