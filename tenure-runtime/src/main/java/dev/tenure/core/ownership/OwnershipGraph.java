package dev.tenure.core.ownership;

import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.Members;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run's view of the ownership graph, and its changes to it.
 *
 * <p>An <i>edge</i> leads from an <i>owner</i> to a <i>member</i> that it holds in a field. The
 * member stores the edge, so walking up reads a few units; walking down scans the owner's fields.
 * Edges and levels are ordinary units, so validation of the footprint serializes racing changes.
 */
public final class OwnershipGraph {
  private final Transaction transaction;
  private final ContextCatalog catalog;

  /** The contexts that gained or lost an owner in this run. */
  private final Set<ContextUnits> changedMembers = new LinkedHashSet<>();

  public OwnershipGraph(Transaction transaction, ContextCatalog catalog) {
    this.transaction = transaction;
    this.catalog = catalog;
  }

  /**
   * Records one more reference from {@code owner} to {@code member}, which both exist.
   *
   * @throws OwnershipException if that would close a cycle, in which case nothing has changed
   */
  public void addReference(ContextUnits owner, ContextUnits member) {
    byte[] edgeKey = UnitKeys.createOwnerKey(owner.getKey());
    int referenceCount = readReferenceCount(member, edgeKey);
    owner.claimHeader();
    if (referenceCount == 0) {
      if (owner.readLevel() >= member.readLevel()) {
        new LevelAdjustment(this, owner, member).restoreOrder();
      }
      changedMembers.add(member);
    }
    member.writeUnit(
        edgeKey, new OwnershipEdge(referenceCount + 1, owner.peekHeader().incarnation()).encode());
  }

  /** Records one reference fewer from {@code owner} to {@code memberKey}. */
  public void removeReference(ContextUnits owner, ContextKey memberKey) {
    ContextUnits member = transaction.openContext(memberKey);
    byte[] edgeKey = UnitKeys.createOwnerKey(owner.getKey());
    // Only a stale view lacks the edge, and the guard of this read then fails.
    int referenceCount = readReferenceCount(member, edgeKey);
    if (referenceCount > 1) {
      member.writeUnit(
          edgeKey,
          new OwnershipEdge(referenceCount - 1, owner.peekHeader().incarnation()).encode());
    } else if (referenceCount == 1) {
      member.deleteUnit(edgeKey);
      changedMembers.add(member);
    }
  }

  /**
   * Removes the edges from {@code created}, a context that this run has created and gives up.
   *
   * @return false if it has an owner, in which case nothing has changed
   */
  public boolean tryRemoveNewContext(ContextUnits created) {
    if (!readOwners(created, 1).isEmpty()) {
      return false;
    }
    readMembers(created).forEach(member -> removeReference(created, member));
    changedMembers.remove(created);
    return true;
  }

  /** Returns and guards the first {@code limit} owners of {@code member}. */
  public List<ContextKey> readOwners(ContextUnits member, int limit) {
    List<Unit> edges = member.scanUnits(UnitKeys.OWNERS, UnitKeys.ENTRIES, false, limit);
    List<ContextKey> owners = new ArrayList<>(edges.size());
    for (Unit edge : edges) {
      owners.add(UnitKeys.parseOwnerKey(edge.key()));
    }
    transaction.countSteps(owners.size());
    return owners;
  }

  /** Returns and guards the members of {@code owner}, each as often as it is referenced. */
  public List<ContextKey> readMembers(ContextUnits owner) {
    List<Unit> units = new ArrayList<>();
    transaction.forEachBatchingMisses(
        catalog.getMemberRanges(owner.peekHeader().classId()),
        range -> owner.forEachUnit(range.from(), range.to(), units::add));
    return findMembers(owner, units);
  }

  /** Returns the members in {@code units} of {@code owner}, which are in ascending order. */
  public List<ContextKey> findMembers(ContextUnits owner, List<Unit> units) {
    List<ContextKey> members = new ArrayList<>();
    int index = 0;
    for (ContextCatalog.KeyRange range : catalog.getMemberRanges(owner.peekHeader().classId())) {
      while (index < units.size() && UnitKeys.compare(units.get(index).key(), range.to()) < 0) {
        Unit unit = units.get(index++);
        if (UnitKeys.compare(unit.key(), range.from()) >= 0) {
          Members.findMembers(unit, members::add);
        }
      }
    }
    members.forEach(transaction::prefetchContext);
    return members;
  }

  /**
   * Passes to {@code action} the members in at most {@code unitLimit} units of {@code owner}, from
   * {@code startKey} on.
   *
   * @return the start key of the next page, or null if this page is the last
   */
  public byte @Nullable [] readMemberPage(
      ContextUnits owner, byte[] startKey, int unitLimit, Consumer<ContextKey> action) {
    return scanMemberPage(owner, startKey, unitLimit, action.andThen(transaction::prefetchContext));
  }

  /** Like {@link #readMemberPage}, for a caller that does not open the members. */
  byte @Nullable [] scanMemberPage(
      ContextUnits owner, byte[] startKey, int unitLimit, Consumer<ContextKey> action) {
    int remainingUnits = unitLimit;
    for (ContextCatalog.KeyRange range : catalog.getMemberRanges(owner.peekHeader().classId())) {
      byte[] from = UnitKeys.compare(startKey, range.from()) > 0 ? startKey : range.from();
      List<Unit> units = owner.scanUnits(from, range.to(), false, remainingUnits);
      for (Unit unit : units) {
        Members.findMembers(unit, action);
      }
      remainingUnits -= units.size();
      if (remainingUnits == 0) {
        return UnitKeys.getSuccessor(units.getLast().key());
      }
    }
    return null;
  }

  /** Returns the contexts that gained or lost an owner in this run, in the order of the changes. */
  public Collection<ContextUnits> getChangedMembers() {
    return changedMembers;
  }

  Transaction getTransaction() {
    return transaction;
  }

  ContextCatalog getCatalog() {
    return catalog;
  }

  /** Returns the units of {@code context}, or null if it does not exist. */
  @Nullable ContextUnits findContext(ContextKey context) {
    ContextUnits units = transaction.openContext(context);
    return units.isResident() ? units : null;
  }

  private static int readReferenceCount(ContextUnits member, byte[] edgeKey) {
    byte[] edge = member.readUnit(edgeKey);
    return edge == null ? 0 : OwnershipEdge.decode(edge).referenceCount();
  }
}
