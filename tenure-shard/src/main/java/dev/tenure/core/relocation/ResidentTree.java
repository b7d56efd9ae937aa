package dev.tenure.core.relocation;

import dev.tenure.core.execution.Displacement;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The subtrees that move together. A context's <em>parent</em> is its only owner, if that lives on
 * the same shard.
 */
public record ResidentTree(UnitStore store) {
  public @Nullable ContextKey findParent(ContextKey context) {
    if (context.isSystem()) {
      return null;
    }
    List<ContextKey> owners = listOwners(context, 2);
    return owners.size() == 1 && isResident(owners.getFirst()) ? owners.getFirst() : null;
  }

  List<ContextKey> listOwners(ContextKey context, int maxCount) {
    return store.scanUnits(context, UnitKeys.OWNERS, UnitKeys.ENTRIES, false, maxCount).stream()
        .map(edge -> UnitKeys.parseOwnerKey(edge.key()))
        .toList();
  }

  /** Returns the way back of {@code context}, or null if it has not moved here automatically. */
  public @Nullable Displacement findDisplacement(ContextKey context) {
    return Displacement.decodeNullable(
        store.getValue(SystemContexts.DISPLACEMENTS, context.encode()));
  }

  boolean isGathered(ContextKey context) {
    Displacement displacement = findDisplacement(context);
    return displacement != null && displacement.cause().isGathering();
  }

  public boolean isResident(ContextKey context) {
    return !context.isSystem() && Header.isResident(store.getValue(context, UnitKeys.HEADER));
  }
}
