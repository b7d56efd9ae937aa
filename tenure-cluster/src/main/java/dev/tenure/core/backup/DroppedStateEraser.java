package dev.tenure.core.backup;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.ownership.OwnershipEdge;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.Members;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass, in pages, that erases dropped state from a fenced shard, which can run no purge event.
 * It removes the ownership edges within the shard only: the audit of edges removes the others. A
 * pass may be interrupted and repeated.
 */
public final class DroppedStateEraser {
  private static final int MAX_PAGE_UNITS = 1_024;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** What an {@link Erasure} deletes from an instance. */
  public enum Scope {
    FIELD,
    ALL_FIELDS,
    /** The instance itself, unless it has an owner. */
    UNOWNED_CONTEXT,
    CONTEXT
  }

  /**
   * Applies to each instance of the concrete class {@code classId}.
   *
   * @param fieldId unused unless {@code scope} is {@link Scope#FIELD}
   */
  public record Erasure(Scope scope, int classId, int fieldId) {
    static Erasure readFrom(ByteReader reader) {
      return new Erasure(reader.readEnum(Scope.values()), reader.readInt(), reader.readInt());
    }

    public void writeTo(ByteWriter writer) {
      writer.writeEnum(scope).writeInt(classId).writeInt(fieldId);
    }
  }

  private final ShardLog log;
  private final UnitStore store;
  private final List<Erasure> erasures;
  private final Iterator<ContextKey> contexts;

  private @Nullable ContextKey unfinishedContext;
  private int pageUnitCount;
  private long pageByteCount;

  DroppedStateEraser(ShardLog log, List<Erasure> erasures) {
    this.log = log;
    this.store = log.getStore();
    this.erasures = erasures;
    this.contexts = store.getContexts().iterator();
  }

  List<Erasure> getErasures() {
    return erasures;
  }

  /** Erases a bounded number of units, and returns whether pages are left. */
  boolean erasePage() {
    pageUnitCount = 0;
    pageByteCount = 0;
    while (++pageUnitCount < MAX_PAGE_UNITS && pageByteCount < MAX_PAGE_BYTES) {
      if (unfinishedContext == null && !contexts.hasNext()) {
        return false;
      }
      ContextKey context = unfinishedContext == null ? contexts.next() : unfinishedContext;
      unfinishedContext = eraseSomeUnits(context) ? context : null;
    }
    return true;
  }

  /** Returns whether it has deleted any unit of {@code context}. */
  private boolean eraseSomeUnits(ContextKey context) {
    byte[] header = context.isSystem() ? null : store.getValue(context, UnitKeys.HEADER);
    if (header != null && Header.decode(header) instanceof Header.Resident resident) {
      for (Erasure erasure : erasures) {
        if (erasure.classId() == resident.classId() && applyErasure(context, erasure)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean applyErasure(ContextKey context, Erasure erasure) {
    return switch (erasure.scope()) {
      case FIELD ->
          deleteValues(context, UnitKeys.createFieldKey(erasure.fieldId()))
              || deleteValues(context, UnitKeys.createEntryPrefix(erasure.fieldId()));
      case ALL_FIELDS ->
          deleteValues(context, UnitKeys.FIELDS) || deleteValues(context, UnitKeys.ENTRIES);
      case UNOWNED_CONTEXT ->
          store.scanUnits(context, UnitKeys.OWNERS, UnitKeys.ENTRIES, false, 1).isEmpty()
              && deleteContext(context);
      case CONTEXT -> deleteContext(context);
    };
  }

  private boolean deleteValues(ContextKey owner, byte[] prefix) {
    List<Unit> units = deleteUnits(owner, prefix, UnitKeys.getPrefixEnd(prefix));
    units.forEach(unit -> Members.findMembers(unit, member -> removeReference(owner, member)));
    return !units.isEmpty();
  }

  /** Deletes the header last, by which a repeated pass finds the other units. */
  private boolean deleteContext(ContextKey context) {
    return !deleteUnits(context, UnitKeys.getSuccessor(UnitKeys.HEADER), UnitKeys.MAX).isEmpty()
        || !deleteUnits(context, UnitKeys.HEADER, UnitKeys.MAX).isEmpty();
  }

  private List<Unit> deleteUnits(ContextKey context, byte[] from, byte[] to) {
    List<Unit> units =
        store.scanUnitsUpToBytes(context, from, to, false, MAX_PAGE_UNITS, MAX_PAGE_BYTES);
    units.forEach(unit -> log.writeUnit(context, unit.key(), null));
    pageUnitCount += units.size();
    pageByteCount += Unit.countBytes(units);
    return units;
  }

  private void removeReference(ContextKey owner, ContextKey member) {
    byte[] edgeKey = UnitKeys.createOwnerKey(owner);
    byte[] edge = store.getValue(member, edgeKey);
    if (edge != null) {
      log.writeUnit(member, edgeKey, OwnershipEdge.decode(edge).encodeDecremented());
    }
  }
}
