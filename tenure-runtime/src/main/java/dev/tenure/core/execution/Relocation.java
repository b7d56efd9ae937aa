package dev.tenure.core.execution;

import dev.tenure.core.cache.ContextHome;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.ownership.OwnershipGraph;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An automatic move from the coordinator's shard, which writes or deletes each moved context's
 * {@link Displacement}. It skips the contexts that no longer live there.
 *
 * @param cause null for a return
 */
public record Relocation(int destinationShard, Displacement.@Nullable Cause cause) {
  /** A gathered owner of more members moves alone, since most of them are not contended. */
  private static final int MAX_GATHERED_MEMBERS = 8;

  private static final int MAX_DESCENDANTS_PER_ROOT = 64;

  /** Bounds the members that one event of a spreading examines. */
  private static final int MAX_SPREAD_DESCENDANTS = 16_384;

  /**
   * What one event has moved.
   *
   * @param remainingMembers those that have exceeded its budget, and still live at the source
   */
  public record Result(List<ContextHome> newHomes, List<SubtreeMember> remainingMembers) {
    public static Result decode(byte[] result) {
      ByteReader reader = new ByteReader(result);
      return new Result(
          reader.readList(ContextHome::readFrom), reader.readList(SubtreeMember::readFrom));
    }

    byte[] encode() {
      return new ByteWriter()
          .writeList(newHomes, ContextHome::writeTo)
          .writeList(remainingMembers, SubtreeMember::writeTo)
          .toByteArray();
    }
  }

  static Relocation readFrom(ByteReader reader) {
    return new Relocation(
        reader.readVarInt(), reader.readBoolean() ? Displacement.Cause.readFrom(reader) : null);
  }

  ByteWriter writeTo(ByteWriter writer) {
    writer.writeVarInt(destinationShard).writeBoolean(cause != null);
    return cause == null ? writer : cause.writeTo(writer);
  }

  /** Moves {@code members}, of which owners come first. A spreading takes whole subtrees. */
  Result moveContexts(
      List<SubtreeMember> members,
      boolean isSpreading,
      Transaction transaction,
      OwnershipGraph graph) {
    List<ContextKey> keys = members.stream().map(SubtreeMember::context).toList();
    Records records = new Records(transaction, graph);
    List<ContextUnits> roots = new ArrayList<>();
    transaction.forEachBatchingMisses(
        keys,
        key -> {
          if (records.isAtSource(key) && mayMove(records.readRecord(key))) {
            // A stale cached copy can locate it elsewhere. This guard then fails, and corrects
            // that.
            ContextUnits root = transaction.openContext(key);
            root.claimHeader();
            if (root.getShard() == records.source.getShard() && root.isResident()) {
              roots.add(root);
            }
          }
        });
    ContextMover mover = new ContextMover(transaction, graph, destinationShard, records);
    members.forEach(mover::addMember);
    int maxDescendants =
        isSpreading ? MAX_SPREAD_DESCENDANTS : MAX_DESCENDANTS_PER_ROOT * roots.size();
    var _ = mover.moveContexts(roots, cause == null ? Integer.MAX_VALUE : maxDescendants);
    if (cause == null) {
      // A record outlives a deleted context, and one that is already at its origin.
      keys.forEach(key -> records.source.deleteUnit(key.encode()));
    }
    return new Result(records.newHomes, isSpreading ? mover.listRemainingMembers() : List.of());
  }

  /** An operator's move deletes the record, and so cancels a return that has been decided. */
  private boolean mayMove(@Nullable Displacement record) {
    return cause == null
        ? record != null
        : record == null || cause.precedence() <= record.cause().precedence();
  }

  private final class Records implements ContextMover.Policy {
    final ContextUnits source;
    final List<ContextHome> newHomes = new ArrayList<>();
    private final Transaction transaction;
    private final OwnershipGraph graph;

    Records(Transaction transaction, OwnershipGraph graph) {
      this.transaction = transaction;
      this.graph = graph;
      this.source =
          transaction.openSystemContext(
              transaction.getView().getCoordinatorShard(), SystemContexts.DISPLACEMENTS);
    }

    /** Reads the coordinator's own store, with no guard. */
    boolean isAtSource(ContextKey context) {
      return Header.isResident(
          transaction
              .getView()
              .readUnitOrAssume(source.getShard(), context, UnitKeys.HEADER, null));
    }

    @Nullable Displacement readRecord(ContextKey context) {
      return Displacement.decodeNullable(source.readStoredUnit(context.encode()));
    }

    @Override
    public boolean takesMembers(ContextUnits owner) {
      if (cause == null) {
        // Members that were created since the move have no record.
        return transaction.getView().isPlacedByOwnership();
      }
      return !cause.isGathering()
          || graph.readMemberPage(owner, UnitKeys.MIN, MAX_GATHERED_MEMBERS + 1, _ -> {}) == null;
    }

    @Override
    public boolean takesMember(ContextKey owner, ContextKey member) {
      // This spares a fetch for each member that lives elsewhere.
      if (!isAtSource(member)) {
        return false;
      }
      Displacement record = readRecord(member);
      Displacement ownerRecord = record == null || cause == null ? null : readRecord(owner);
      return record == null || (ownerRecord != null && ownerRecord.root().equals(record.root()));
    }

    @Override
    public void recordMove(ContextUnits context, ContextKey root) {
      newHomes.add(new ContextHome(context.getKey(), destinationShard));
      byte[] key = context.getKey().encode();
      Displacement previous = readRecord(context.getKey());
      if (previous != null) {
        source.deleteUnit(key);
      }
      if (cause != null) {
        int originShard = previous == null ? context.getShard() : previous.originShard();
        transaction
            .openSystemContext(destinationShard, SystemContexts.DISPLACEMENTS)
            .writeUnit(key, new Displacement(root, originShard, cause).encode());
      }
    }
  }
}
