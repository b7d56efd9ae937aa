package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.listing.ScanPosition;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One call of the method {@code methodId} on each context of the class {@code classId}.
 *
 * <p>Each hash shard stores its {@link Progress} and its <em>pending calls</em> in {@link
 * SystemContexts#MIGRATIONS}. One event advances the progress past some contexts and adds their
 * pending calls. The event that makes a call deletes it, so no interruption repeats or skips one.
 *
 * <p>A migration is identified by its class and its method's stored signature. A method's id also
 * depends on the declaring class, so the state stays under the id with which it was first stored.
 */
public record Migration(int rootId, int classId, int methodId) {
  /** The most pending calls of one shard. */
  public static final int MAX_PENDING_COUNT = 256;

  /** The index of the progress, which precedes those of the pending calls. */
  private static final int PROGRESS_INDEX = 0;

  /**
   * How far a shard has got.
   *
   * @param passNumber distinguishes repetitions of the whole migration; 0 before the first
   * @param position {@link #END} after the shard's last context, and null once a command has seen
   *     every call of the pass commit on all shards
   * @param contextCount the contexts of this pass before {@code position}
   */
  public record Progress(int passNumber, @Nullable ScanPosition position, long contextCount) {
    public static final Progress NONE = new Progress(0, null, 0);

    /** Stands for the end of a shard's contexts. No scan starts from it. */
    public static final ScanPosition END = new ScanPosition(0xFFFF_FFFFL, null);

    public static Progress readFrom(ByteReader reader) {
      return new Progress(
          reader.readVarInt(),
          reader.readBoolean() ? ScanPosition.readFrom(reader) : null,
          reader.readVarLong());
    }

    public ByteWriter writeTo(ByteWriter writer) {
      writer.writeVarInt(passNumber).writeBoolean(position != null);
      return (position == null ? writer : position.writeTo(writer)).writeVarLong(contextCount);
    }
  }

  /**
   * Replaces the progress with {@code next} and adds a pending call for each of {@code ids}. It
   * does nothing unless the progress is {@code expected} and no call is pending.
   */
  public record Step(Migration migration, Progress expected, Progress next, List<String> ids) {
    public static Step readFrom(ByteReader reader) {
      return new Step(
          Migration.readFrom(reader),
          Progress.readFrom(reader),
          Progress.readFrom(reader),
          reader.readList(ByteReader::readString));
    }

    public ByteWriter writeTo(ByteWriter writer) {
      return next.writeTo(expected.writeTo(migration.writeTo(writer)))
          .writeList(ids, (id, output) -> output.writeString(id));
    }
  }

  /** A call on the context {@code id}. No two pending calls of a shard have the same index. */
  public record PendingCall(int index, String id) {}

  /** What a shard stores after a {@link Step}. */
  public record State(Progress progress, List<PendingCall> calls) {
    public static State decode(byte[] bytes) {
      ByteReader reader = new ByteReader(bytes);
      return new State(
          Progress.readFrom(reader),
          reader.readList(input -> new PendingCall(input.readVarInt(), input.readString())));
    }

    byte[] encode() {
      return progress
          .writeTo(new ByteWriter())
          .writeList(
              calls, (call, output) -> output.writeVarInt(call.index()).writeString(call.id()))
          .toByteArray();
    }
  }

  /** Deletes the state of every migration of the classes {@code classIds}, on all hash shards. */
  public static void deleteStates(List<Integer> classIds, Transaction transaction) {
    int shardCount = transaction.getView().getShardLayout().hashShardCount();
    for (int classId : classIds) {
      byte[] prefix = UnitKeys.createEntryPrefix(classId);
      transaction.forEachBatchingMisses(
          IntStream.range(0, shardCount).boxed().toList(),
          shard -> {
            ContextUnits units = transaction.openSystemContext(shard, SystemContexts.MIGRATIONS);
            List<byte[]> keys = new ArrayList<>();
            units.forEachUnit(prefix, UnitKeys.getPrefixEnd(prefix), unit -> keys.add(unit.key()));
            keys.forEach(units::deleteUnit);
          });
    }
  }

  static Migration readFrom(ByteReader reader) {
    return new Migration(reader.readInt(), reader.readInt(), reader.readInt());
  }

  /** Runs {@code step} on the coordinator's shard. */
  static State performStep(Step step, ContextTable table) {
    if (step.ids().size() > MAX_PENDING_COUNT) {
      throw new IllegalArgumentException(
          "expected at most " + MAX_PENDING_COUNT + " ids, got " + step.ids().size());
    }
    ContextUnits units = openUnits(table);
    Migration migration = step.migration().resolveStoredMigration(units, table.getCatalog());
    Progress progress = migration.readProgress(units);
    List<PendingCall> calls = migration.readPendingCalls(units);
    if (!calls.isEmpty() && progress.position() == null) {
      // Format 8 ends a pass in the step that adds its last calls.
      progress = new Progress(progress.passNumber(), Progress.END, progress.contextCount());
      migration.writeProgress(units, progress);
    }
    if (!calls.isEmpty() || !progress.equals(step.expected()) || progress.equals(step.next())) {
      return new State(progress, calls);
    }
    migration.writeProgress(units, step.next());
    for (String id : step.ids()) {
      PendingCall call = new PendingCall(PROGRESS_INDEX + 1 + calls.size(), id);
      units.writeUnit(migration.createKey(call.index()), encodeCall(call));
      calls.add(call);
    }
    return new State(step.next(), calls);
  }

  /**
   * Deletes {@code call} from the coordinator's shard, and returns what to invoke. Returns null if
   * the call is not pending, or its context has been deleted.
   */
  @Nullable Invocation takeCall(PendingCall call, ContextTable table) {
    ContextUnits units = openUnits(table);
    byte[] key = resolveStoredMigration(units, table.getCatalog()).createKey(call.index());
    if (!Arrays.equals(units.readUnit(key), encodeCall(call))) {
      return null;
    }
    units.deleteUnit(key);
    Schema schema = table.getCatalog().getSchema();
    ContextKey target = new ContextKey(rootId, call.id());
    return requireDeployed(schema.findClass(classId))
            .getType()
            .isInstance(table.findContext(target))
        ? Invocation.ofCall(target, requireDeployed(schema.findMethod(methodId)), new byte[0])
        : null;
  }

  /**
   * Returns this migration with the method id under which {@code units} have its state. Format 8
   * can have several states, of which the latest pass counts, and then that of {@link #methodId}.
   */
  private Migration resolveStoredMigration(ContextUnits units, ApplicationCatalog catalog) {
    ClassModel model = requireDeployed(catalog.getSchema().findClass(classId));
    MethodModel method = requireDeployed(catalog.getSchema().findMethod(methodId));
    Migration latest = this;
    int latestPassNumber = readProgress(units).passNumber();
    for (int id : catalog.getMethods().listEquivalentIds(model.getType(), method)) {
      Migration candidate = new Migration(rootId, classId, id);
      int passNumber = candidate.readProgress(units).passNumber();
      if (passNumber > latestPassNumber) {
        latest = candidate;
        latestPassNumber = passNumber;
      }
    }
    return latest;
  }

  private static <T> T requireDeployed(@Nullable T declaration) {
    if (declaration == null) {
      throw new IllegalArgumentException(
          "a deployment has removed or moved the migration's class or method");
    }
    return declaration;
  }

  private Progress readProgress(ContextUnits units) {
    byte[] stored = units.readUnit(createKey(PROGRESS_INDEX));
    return stored == null ? Progress.NONE : Progress.readFrom(new ByteReader(stored));
  }

  private void writeProgress(ContextUnits units, Progress progress) {
    units.writeUnit(createKey(PROGRESS_INDEX), progress.writeTo(new ByteWriter()).toByteArray());
  }

  ByteWriter writeTo(ByteWriter writer) {
    return writer.writeInt(rootId).writeInt(classId).writeInt(methodId);
  }

  private List<PendingCall> readPendingCalls(ContextUnits units) {
    List<PendingCall> calls = new ArrayList<>();
    units.forEachUnit(
        createKey(PROGRESS_INDEX + 1),
        createKey(Integer.MAX_VALUE),
        unit -> {
          ByteReader reader = new ByteReader(unit.value());
          calls.add(new PendingCall(reader.readVarInt(), reader.readString()));
        });
    return calls;
  }

  private byte[] createKey(int index) {
    return new ByteWriter()
        .writeRaw(UnitKeys.createEntryPrefix(classId))
        .writeInt(methodId)
        .writeInt(index)
        .toByteArray();
  }

  private static byte[] encodeCall(PendingCall call) {
    return new ByteWriter().writeVarInt(call.index()).writeString(call.id()).toByteArray();
  }

  private static ContextUnits openUnits(ContextTable table) {
    return table
        .getTransaction()
        .openSystemContext(
            table.getTransaction().getView().getCoordinatorShard(), SystemContexts.MIGRATIONS);
  }
}
