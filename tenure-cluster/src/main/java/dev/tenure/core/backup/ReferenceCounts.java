package dev.tenure.core.backup;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.Members;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the references from owners to members. Unlike {@link EdgeScan} it reads each owner in one
 * task, so no concurrent event or move can hide a reference.
 */
public final class ReferenceCounts {
  /** The count for an owner that is not resident, or exceeds {@link #MAX_BYTES}. */
  public static final int UNKNOWN = -1;

  private static final int MAX_BYTES = 8 << 20;

  /** The ends of an ownership edge. */
  public record Edge(ContextKey owner, ContextKey member) {
    static Edge readFrom(ByteReader reader) {
      return new Edge(ContextKey.readFrom(reader), ContextKey.readFrom(reader));
    }

    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer);
      member.writeTo(writer);
    }
  }

  private ReferenceCounts() {}

  /** Returns the counts of the first of {@code edges}, until it has read {@link #MAX_BYTES}. */
  static List<Integer> countReferences(UnitStore store, List<Edge> edges) {
    List<Integer> counts = new ArrayList<>();
    Map<ContextKey, Map<ContextKey, Integer>> countsByOwner = new HashMap<>();
    long byteCount = 0;
    for (Edge edge : edges) {
      ContextKey owner = edge.owner();
      if (!Header.isResident(store.getValue(owner, UnitKeys.HEADER))
          || store.getByteCount(owner) > MAX_BYTES) {
        counts.add(UNKNOWN);
        continue;
      }
      byteCount += countsByOwner.containsKey(owner) ? 0 : store.getByteCount(owner);
      if (byteCount > MAX_BYTES) {
        break;
      }
      counts.add(
          countsByOwner
              .computeIfAbsent(owner, _ -> countByMember(store, owner))
              .getOrDefault(edge.member(), 0));
    }
    return counts;
  }

  private static Map<ContextKey, Integer> countByMember(UnitStore store, ContextKey owner) {
    Map<ContextKey, Integer> counts = new HashMap<>();
    for (Unit unit : store.getAllUnits(owner)) {
      if (UnitKeys.hasPrefix(unit.key(), UnitKeys.FIELDS)
          || UnitKeys.hasPrefix(unit.key(), UnitKeys.ENTRIES)) {
        Members.findMembers(unit, member -> counts.merge(member, 1, Integer::sum));
      }
    }
    return counts;
  }
}
