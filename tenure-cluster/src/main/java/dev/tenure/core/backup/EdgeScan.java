package dev.tenure.core.backup;

import dev.tenure.core.backup.RecoveryTarget.Placement;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.ownership.OwnershipEdge;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.Members;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists, in pages, one shard's side of the ownership edges that lead to no context of its own. */
public final class EdgeScan {
  private static final int MAX_PAGE_UNITS = 4_096;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /**
   * One side of an edge.
   *
   * @param referenceCount positive for references in the fields of {@code owner}, and negative for
   *     those that {@code member} records, so that the sides of an intact edge add up to 0
   */
  public record Side(ContextKey owner, ContextKey member, int referenceCount) {
    static Side readFrom(ByteReader reader) {
      return new Side(ContextKey.readFrom(reader), ContextKey.readFrom(reader), reader.readInt());
    }

    void writeTo(ByteWriter writer) {
      owner.writeTo(writer);
      member.writeTo(writer);
      writer.writeInt(referenceCount);
    }

    /** Returns the context that stores the other side. */
    public ContextKey getRemoteContext() {
      return referenceCount > 0 ? member : owner;
    }
  }

  /** {@code headers} has those of the scanned contexts if the shard is fenced, and else none. */
  public record Page(boolean hasNext, List<Placement> headers, List<Side> sides)
      implements Message {
    public static Page readFrom(ByteReader reader) {
      return new Page(
          reader.readBoolean(),
          reader.readList(Placement::readFrom),
          reader.readList(Side::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeBoolean(hasNext)
          .writeList(headers, Placement::writeTo)
          .writeList(sides, Side::writeTo);
    }
  }

  private final UnitStore store;
  private final boolean isFenced;
  private final Iterator<ContextKey> contexts;

  /** The context whose units from {@link #nextKey} on are left, if any. */
  private @Nullable ContextKey current;

  private byte[] nextKey = UnitKeys.FIELDS;

  EdgeScan(UnitStore store, boolean isFenced) {
    this.store = store;
    this.isFenced = isFenced;
    this.contexts = store.getContexts().iterator();
  }

  Page readPage() {
    Page page = new Page(true, new ArrayList<>(), new ArrayList<>());
    int unitCount = 0;
    long byteCount = 0;
    while (++unitCount < MAX_PAGE_UNITS && byteCount < MAX_PAGE_BYTES) {
      ContextKey context = current;
      if (context == null) {
        if (!contexts.hasNext()) {
          return new Page(false, page.headers(), page.sides());
        }
        openContext(contexts.next(), page);
        continue;
      }
      List<Unit> units =
          store.scanUnitsUpToBytes(
              context, nextKey, UnitKeys.END, false, MAX_PAGE_UNITS, MAX_PAGE_BYTES);
      units.forEach(unit -> addSides(context, unit, page.sides()));
      unitCount += units.size();
      byteCount += Unit.countBytes(units);
      if (units.isEmpty()) {
        current = null;
      } else {
        nextKey = UnitKeys.getSuccessor(units.getLast().key());
      }
    }
    return page;
  }

  private void openContext(ContextKey context, Page page) {
    byte[] header = context.isSystem() ? null : store.getValue(context, UnitKeys.HEADER);
    if (header != null && isFenced) {
      page.headers().add(new Placement(context, header));
    }
    if (Header.isResident(header)) {
      current = context;
      nextKey = UnitKeys.FIELDS;
    }
  }

  private void addSides(ContextKey context, Unit unit, List<Side> sides) {
    if (UnitKeys.hasPrefix(unit.key(), UnitKeys.OWNERS)) {
      int referenceCount = OwnershipEdge.decode(unit.value()).referenceCount();
      addIfRemote(new Side(UnitKeys.parseOwnerKey(unit.key()), context, -referenceCount), sides);
    } else {
      Members.findMembers(unit, member -> addIfRemote(new Side(context, member, 1), sides));
    }
  }

  private void addIfRemote(Side side, List<Side> sides) {
    if (!Header.isResident(store.getValue(side.getRemoteContext(), UnitKeys.HEADER))) {
      sides.add(side);
    }
  }
}
