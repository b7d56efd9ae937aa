package dev.tenure.core.execution;

import dev.tenure.core.ownership.ContextCatalog.KeyRange;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.Members;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Verifies the edges that deleted contexts record against the fields of one existing owner. After a
 * forced recovery the owner can lack a reference, or have it only in a dropped subtype or member,
 * from which no application code can remove it.
 */
final class EdgeVerifier {
  private final ApplicationCatalog catalog;
  private final ContextTable table;
  private final ContextUnits owner;
  private final Set<ContextKey> deletedMembers;
  private final List<FieldModel> fieldsWithDroppedMembers;

  EdgeVerifier(ContextTable table, ContextUnits owner, Set<ContextKey> deletedMembers) {
    this.catalog = table.getCatalog();
    this.table = table;
    this.owner = owner;
    this.deletedMembers = deletedMembers;
    int classId = owner.peekHeader().classId();
    this.fieldsWithDroppedMembers =
        catalog.getSchema().findClass(classId) == null
            ? List.of()
            : Stream.of(catalog.getContextClass(classId).fields)
                .filter(field -> Drop.hasDroppedMembers(field, catalog.getDropsOfAllVersions()))
                .toList();
  }

  /**
   * Guards the owner's fields, and replaces each deleted member in dropped state by a {@code Ref},
   * so that a later write does not release a context that reuses its id.
   *
   * @throws dev.tenure.OwnershipException at the first other reference to a deleted member
   */
  void requireNoReference() {
    for (KeyRange range : catalog.getMemberRanges(owner.peekHeader().classId())) {
      owner.forEachUnit(range.from(), range.to(), this::verifyUnit);
    }
  }

  private void verifyUnit(Unit unit) {
    SequencedSet<ContextKey> members = findDeletedMembers(unit);
    if (members.isEmpty()) {
      return;
    }
    Unit purged = Members.disownContexts(unit, this::isSubtypeDropped);
    for (FieldModel field : fieldsWithDroppedMembers) {
      if (UnitKeys.hasPrefix(unit.key(), DroppedMembers.getValuePrefix(field))) {
        purged =
            new DroppedMembers(table, catalog.getDropsOfAllVersions())
                .eraseMembers(owner.getKey(), field, purged);
      }
    }
    SequencedSet<ContextKey> heldMembers = findDeletedMembers(purged);
    if (!heldMembers.isEmpty()) {
      throw catalog.createStillOwnedException(heldMembers.getFirst(), owner.getKey());
    }
    Unit disowned = Members.disownMembersInKeyAndValue(unit, members);
    if (UnitKeys.compare(disowned.key(), unit.key()) != 0) {
      owner.deleteUnit(unit.key());
    }
    owner.writeUnit(disowned.key(), disowned.value());
  }

  private SequencedSet<ContextKey> findDeletedMembers(Unit unit) {
    SequencedSet<ContextKey> members = new LinkedHashSet<>();
    Members.findMembers(
        unit,
        member -> {
          if (deletedMembers.contains(member)) {
            members.add(member);
          }
        });
    return members;
  }

  /** A later version may have reused the name of a dropped subtype. */
  private boolean isSubtypeDropped(int classId) {
    return catalog.getSchema().getCodecs().findClass(classId) == null
        && catalog.getDropsOfAllVersions().contains(new Drop(Drop.Kind.SUBTYPE, classId, 0));
  }
}
