package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.ownership.DominatorRefresh;
import dev.tenure.core.ownership.EdgeOrderRepair;
import dev.tenure.core.ownership.MemberPage;
import dev.tenure.core.ownership.Neighborhood;
import dev.tenure.core.ownership.OwnershipGraph;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events that the runtime itself defines: their payloads, and their code. They commit like any
 * other event, but a client can invoke only a {@link ContextFilter} and an {@code IndexQuery}.
 */
public final class SystemEvents {
  // Stored follow-ups depend on these numbers.
  private static final int MOVE = 1;
  private static final int DESCRIBE = 2;
  private static final int REFRESH_DOMINATORS = 3;
  private static final int RESOLVE_DEAD_LETTER = 4;
  private static final int LIST_DEAD_LETTERS = 5;
  private static final int STORE_DEAD_LETTER = 6;
  private static final int PURGE = 7;
  private static final int LIST_RECURSIVE_CLASSES = 8;
  private static final int REPAIR_EDGE_ORDER = 9;
  private static final int INSPECT = 10;
  private static final int FILTER = ContextFilter.EVENT_NUMBER;
  private static final int MIGRATION_STEP = 12;
  private static final int MIGRATION_CALL = 13;
  private static final int LIST_MEMBERS = 14;
  private static final int RELOCATE = 15;
  private static final int REMOVE_ENDED_TIMERS = 21;
  private static final int INDEX_STEP = 29;
  private static final int EDIT_TOKENS = 30;
  private static final int REVOKE_LOCALLY = 40;
  private static final int TRANSFER_REVOCATIONS = 41;
  static final int CHANGE_SHARES = 20;

  /** The shard's leader runs this event around a client's call. It is never stored. */
  public static final int DRY_RUN = 32;

  private SystemEvents() {}

  /**
   * Returns the payload of an event that moves {@code contexts} to {@code shard}, with at most
   * {@code maxDescendants} of the contexts beneath them that live with their only owner.
   */
  public static byte[] encodeMove(List<ContextKey> contexts, int shard, int maxDescendants) {
    ByteWriter arguments =
        new ByteWriter()
            .writeInt(shard)
            .writeInt(maxDescendants)
            .writeList(contexts, ContextKey::writeTo);
    return Invocation.ofSystemEvent(contexts.getFirst(), MOVE, arguments.toByteArray()).encode();
  }

  /** Returns the payload of an event, for the home shard of {@code contexts}, that moves them. */
  public static byte[] encodeRelocation(Relocation relocation, List<ContextKey> contexts) {
    return encodeRelocation(
        relocation, contexts.stream().map(SubtreeMember::ofRoot).toList(), false);
  }

  /**
   * Like {@link #encodeRelocation(Relocation, List)}. The result is a {@link Relocation.Result}.
   */
  public static byte[] encodeRelocation(
      Relocation relocation, List<SubtreeMember> members, boolean isSpreading) {
    ByteWriter arguments =
        relocation
            .writeTo(new ByteWriter())
            .writeList(members, SubtreeMember::writeTo)
            .writeBoolean(isSpreading);
    return Invocation.ofSystemEvent(SystemContexts.DISPLACEMENTS, RELOCATE, arguments.toByteArray())
        .encode();
  }

  /** Returns how many contexts a move or a relocation with {@code result} moved. */
  public static int decodeMovedCount(byte[] result) {
    return new ByteReader(result).readVarInt();
  }

  /**
   * Returns the payload of a read-only event whose result is the {@link Neighborhood} of {@code
   * context} with {@code members}.
   */
  public static byte[] encodeDescribe(ContextKey context, List<ContextKey> members) {
    ByteWriter arguments = new ByteWriter().writeList(members, ContextKey::writeTo);
    return Invocation.ofSystemEvent(context, DESCRIBE, arguments.toByteArray()).encode();
  }

  /** Returns the payload of a read-only event whose result is a {@link MemberPage}. */
  public static byte[] encodeListMembers(ContextKey owner, byte[] startKey) {
    ByteWriter arguments = new ByteWriter().writeBytes(startKey);
    return Invocation.ofSystemEvent(owner, LIST_MEMBERS, arguments.toByteArray()).encode();
  }

  /**
   * Returns the payload of an event, for the shard that stores the {@link DeadLetter} {@code id},
   * that removes the letter and, if {@code isRetried}, sends its follow-up again. It does nothing
   * if the letter is gone, since several leaders may run it for one command.
   */
  public static byte[] encodeResolveDeadLetter(String id, boolean isRetried) {
    ByteWriter arguments =
        new ByteWriter().writeBytes(HexFormat.of().parseHex(id)).writeBoolean(isRetried);
    return Invocation.ofSystemEvent(
            SystemContexts.DEAD_LETTERS, RESOLVE_DEAD_LETTER, arguments.toByteArray())
        .encode();
  }

  /** Returns the payload of an event that turns the follow-up {@code key} into a dead letter. */
  public static byte[] encodeStoreDeadLetter(byte[] key, String reason) {
    ByteWriter arguments = new ByteWriter().writeBytes(key).writeString(reason);
    return Invocation.ofSystemEvent(
            SystemContexts.OUTBOX, STORE_DEAD_LETTER, arguments.toByteArray())
        .encode();
  }

  /**
   * Returns the payload of a read-only event that lists a page of one shard's dead letters after
   * {@code previousId}.
   */
  public static byte[] encodeListDeadLetters(String previousId) {
    return Invocation.ofSystemEvent(
            SystemContexts.DEAD_LETTERS, LIST_DEAD_LETTERS, HexFormat.of().parseHex(previousId))
        .encode();
  }

  /**
   * Returns the payload of an event that removes those of its shard's timers with {@code keys}
   * whose target was deleted. Its result is their count, as a variable-width integer.
   */
  public static byte[] encodeRemoveEndedTimers(List<byte[]> keys) {
    ByteWriter arguments =
        new ByteWriter().writeList(keys, (key, output) -> output.writeBytes(key));
    return Invocation.ofSystemEvent(
            SystemContexts.OUTBOX, REMOVE_ENDED_TIMERS, arguments.toByteArray())
        .encode();
  }

  /** Returns the page in {@code result}, which is empty after the last dead letter. */
  public static List<DeadLetter> decodeDeadLetters(byte[] result) {
    return new ByteReader(result).readList(reader -> DeadLetter.decode(Unit.readFrom(reader)));
  }

  /** Returns the payload of a {@link FieldInspection}. */
  public static byte[] encodeInspect(ContextKey context, FieldInspection.Extent extent) {
    return Invocation.ofSystemEvent(
            context, INSPECT, new ByteWriter().writeEnum(extent).toByteArray())
        .encode();
  }

  /** Returns the payload of an event whose result is a {@link Migration.State}. */
  public static byte[] encodeMigrationStep(Migration.Step step) {
    return Invocation.ofSystemEvent(
            SystemContexts.MIGRATIONS, MIGRATION_STEP, step.writeTo(new ByteWriter()).toByteArray())
        .encode();
  }

  /** Returns the payload of an event, for the shard that stores {@code call}, that makes it. */
  public static byte[] encodeMigrationCall(Migration migration, Migration.PendingCall call) {
    byte[] arguments = migration.writeTo(new ByteWriter()).writeVarInt(call.index()).toByteArray();
    return Invocation.ofSystemEvent(
            new ContextKey(migration.rootId(), call.id()), MIGRATION_CALL, arguments)
        .encode();
  }

  public static byte[] encodeIndexStep(IndexStep step) {
    return Invocation.ofSystemEvent(SystemContexts.INDEXES, INDEX_STEP, step.encode()).encode();
  }

  public static byte[] encodeTokenEdit(TokenEdit edit) {
    return Invocation.ofSystemEvent(SystemContexts.TOKENS, EDIT_TOKENS, edit.encode()).encode();
  }

  public static byte[] encodeLocalRevocation(LocalRevocation revocation) {
    return Invocation.ofSystemEvent(SystemContexts.TOKENS, REVOKE_LOCALLY, revocation.encode())
        .encode();
  }

  static Invocation createRevocationTransfer(int sourceShard, int recipientShard) {
    byte[] arguments =
        new ByteWriter().writeInt(sourceShard).writeInt(recipientShard).toByteArray();
    return Invocation.ofSystemEvent(SystemContexts.TOKENS, TRANSFER_REVOCATIONS, arguments);
  }

  /** Returns the payload of a {@link StatePurge} event. */
  public static byte[] encodePurge(List<StatePurge.Task> tasks) {
    return Invocation.ofSystemEvent(
            tasks.getFirst().context(), PURGE, StatePurge.encodeTasks(tasks))
        .encode();
  }

  /** Returns the payload of a read-only event whose result is for {@link #decodeRootIds}. */
  public static byte[] encodeListRecursiveClasses() {
    return Invocation.ofSystemEvent(SystemContexts.OUTBOX, LIST_RECURSIVE_CLASSES, new byte[0])
        .encode();
  }

  /** Returns the topmost classes of the contexts that can be part of a cycle of edges. */
  public static List<Integer> decodeRootIds(byte[] result) {
    return new ByteReader(result).readList(ByteReader::readInt);
  }

  /** Returns the payload of an {@link EdgeOrderRepair} event. */
  public static byte[] encodeRepairEdgeOrder(List<EdgeOrderRepair.Task> tasks) {
    return Invocation.ofSystemEvent(
            tasks.getFirst().member(), REPAIR_EDGE_ORDER, EdgeOrderRepair.encodeTasks(tasks))
        .encode();
  }

  /**
   * Returns whether {@link #sendDominatorTasks} has sent {@code followUp}, a unit of the outbox.
   */
  public static boolean isDominatorRefresh(byte[] followUp) {
    Invocation invocation = FollowUp.decode(followUp).invocation();
    return invocation.kind() == Invocation.Kind.SYSTEM_EVENT
        && invocation.methodId() == REFRESH_DOMINATORS;
  }

  static void sendDominatorTasks(List<DominatorRefresh.Task> tasks, Outbox outbox) {
    for (int start = 0; start < tasks.size(); start += DominatorRefresh.MAX_TASKS_PER_EVENT) {
      List<DominatorRefresh.Task> batch =
          tasks.subList(
              start, Math.min(tasks.size(), start + DominatorRefresh.MAX_TASKS_PER_EVENT));
      outbox.scheduleEvent(Duration.ZERO, createDominatorRefresh(batch));
    }
  }

  static Invocation createDominatorRefresh(List<DominatorRefresh.Task> tasks) {
    byte[] arguments =
        new ByteWriter().writeList(tasks, DominatorRefresh.Task::writeTo).toByteArray();
    return Invocation.ofSystemEvent(tasks.getFirst().context(), REFRESH_DOMINATORS, arguments);
  }

  /** Returns {@code event}, unless it stands for the result of {@link Migration#takeCall}. */
  static @Nullable Invocation resolveMigrationCall(Invocation event, ContextTable table) {
    if (event.kind() != Invocation.Kind.SYSTEM_EVENT || event.methodId() != MIGRATION_CALL) {
      return event;
    }
    ByteReader arguments = new ByteReader(event.arguments());
    return Migration.readFrom(arguments)
        .takeCall(new Migration.PendingCall(arguments.readVarInt(), event.target().getId()), table);
  }

  /** Runs the system event {@code invocation} and returns its result. */
  static byte[] runEvent(
      Invocation invocation, ContextTable table, Outbox outbox, int activeVersion) {
    ByteReader arguments = new ByteReader(invocation.arguments());
    OwnershipGraph graph = table.beginGraphChange();
    return switch (invocation.methodId()) {
      case MOVE -> moveContexts(arguments, table, graph);
      case RELOCATE -> relocateContexts(arguments, table.getTransaction(), graph);
      case CHANGE_SHARES -> ShareEvents.runEvent(arguments, table);
      case DESCRIBE ->
          Neighborhood.readAround(
                  graph,
                  table.openExistingContext(invocation.target()),
                  arguments.readList(ContextKey::readFrom))
              .encode();
      case LIST_MEMBERS ->
          MemberPage.read(
                  graph, table.openExistingContext(invocation.target()), arguments.readBytes())
              .encode();
      case INSPECT ->
          new FieldInspection(
                  table, invocation.target(), arguments.readEnum(FieldInspection.Extent.values()))
              .recordFields();
      case EDIT_TOKENS ->
          TokenEdit.readFrom(arguments).applyEdit(table.getTransaction(), activeVersion);
      case REVOKE_LOCALLY ->
          LocalRevocation.readFrom(arguments).applyRevocation(table.getTransaction(), outbox);
      case TRANSFER_REVOCATIONS ->
          LocalRevocation.transferRevocations(arguments, table.getTransaction());
      case INDEX_STEP -> IndexStep.readFrom(arguments).performStep(table);
      case FILTER -> FilterEvent.selectIds(arguments, table, graph);
      case MIGRATION_STEP ->
          Migration.performStep(Migration.Step.readFrom(arguments), table).encode();
      case REFRESH_DOMINATORS -> {
        sendDominatorTasks(
            new DominatorRefresh(graph, outbox)
                .performTasks(arguments.readList(DominatorRefresh.Task::readFrom)),
            outbox);
        yield new byte[0];
      }
      case PURGE ->
          StatePurge.encodeTasks(
              new StatePurge(table)
                  .performTasks(StatePurge.decodeTasks(invocation.arguments()), outbox));
      case LIST_RECURSIVE_CLASSES ->
          new ByteWriter()
              .writeList(
                  new ClassLevels(table.getCatalog().getSchema().getClasses())
                      .listRecursiveRootIds(),
                  (id, writer) -> writer.writeInt(id))
              .toByteArray();
      case REPAIR_EDGE_ORDER ->
          EdgeOrderRepair.encodeTasks(
              new EdgeOrderRepair(graph)
                  .performTasks(EdgeOrderRepair.decodeTasks(invocation.arguments())));
      case LIST_DEAD_LETTERS ->
          new ByteWriter()
              .writeList(outbox.listDeadLetters(invocation.arguments()), Unit::writeTo)
              .toByteArray();
      case REMOVE_ENDED_TIMERS ->
          new ByteWriter()
              .writeVarInt(outbox.removeEndedTimers(arguments.readList(ByteReader::readBytes)))
              .toByteArray();
      case STORE_DEAD_LETTER -> {
        outbox.storeDeadLetter(arguments.readBytes(), arguments.readString());
        yield new byte[0];
      }
      case RESOLVE_DEAD_LETTER -> {
        outbox.resolveDeadLetter(arguments.readBytes(), arguments.readBoolean());
        yield new byte[0];
      }
      default ->
          throw new IllegalArgumentException(
              "there is no system event with number " + invocation.methodId());
    };
  }

  private static byte[] moveContexts(
      ByteReader arguments, ContextTable table, OwnershipGraph graph) {
    Transaction transaction = table.getTransaction();
    // A context stays where an operator has put it.
    ContextMover.Policy policy =
        (context, _) ->
            transaction
                .openSystemContext(context.getShard(), SystemContexts.DISPLACEMENTS)
                .deleteUnit(context.getKey().encode());
    ContextMover mover = new ContextMover(transaction, graph, arguments.readInt(), policy);
    int maxDescendants = arguments.readInt();
    List<ContextUnits> roots = new ArrayList<>();
    transaction.forEachBatchingMisses(
        arguments.readList(ContextKey::readFrom), key -> roots.add(table.openExistingContext(key)));
    int movedCount = mover.moveContexts(roots, maxDescendants);
    // A root that already lives at the destination stays there too.
    roots.forEach(root -> policy.recordMove(root, root.getKey()));
    return new ByteWriter().writeVarInt(movedCount).toByteArray();
  }

  private static byte[] relocateContexts(
      ByteReader arguments, Transaction transaction, OwnershipGraph graph) {
    return Relocation.readFrom(arguments)
        .moveContexts(
            arguments.readList(SubtreeMember::readFrom),
            arguments.readBoolean(),
            transaction,
            graph)
        .encode();
  }
}
