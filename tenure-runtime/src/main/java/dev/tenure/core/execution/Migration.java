package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.listing.ScanPosition;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call of the method {@code methodId} on each context of the class {@code classId}.
 *
 * <p>Each hash shard stores its {@link Progress} and its <em>pending calls</em> in {@link
 * SystemContexts#MIGRATIONS}. One event advances the progress past some contexts and adds their
 * pending calls. The event that makes a call deletes it, so no interruption repeats or skips one.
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
   * @param position null after the shard's last context
   * @param contextCount the contexts of this pass before {@code position}
   */
  public record Progress(int passNumber, @Nullable ScanPosition position, long contextCount) {
    public static final Progress NONE = new Progress(0, null, 0);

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

  static Migration readFrom(ByteReader reader) {
    return new Migration(reader.readInt(), reader.readInt(), reader.readInt());
  }

  /** Runs {@code step} on the coordinator's shard. */
  static State performStep(Step step, ContextTable table) {
    if (step.ids().size() > MAX_PENDING_COUNT) {
      throw new IllegalArgumentException(
          "expected at most " + MAX_PENDING_COUNT + " ids, got " + step.ids().size());
    }
    Migration migration = step.migration();
    ContextUnits units = openUnits(table);
    byte[] stored = units.readUnit(migration.createKey(PROGRESS_INDEX));
    Progress progress = stored == null ? Progress.NONE : Progress.readFrom(new ByteReader(stored));
    List<PendingCall> calls = migration.readPendingCalls(units);
    if (!calls.isEmpty() || !progress.equals(step.expected()) || progress.equals(step.next())) {
      return new State(progress, calls);
    }
    units.writeUnit(
        migration.createKey(PROGRESS_INDEX), step.next().writeTo(new ByteWriter()).toByteArray());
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
    if (!Arrays.equals(units.readUnit(createKey(call.index())), encodeCall(call))) {
      return null;
    }
    units.deleteUnit(createKey(call.index()));
    Schema schema = table.getCatalog().getSchema();
    ClassModel model = schema.findClass(classId);
    MethodModel method = schema.findMethod(methodId);
    if (model == null || method == null) {
      throw new IllegalArgumentException(
          "a deployment has removed the migration's class or method");
    }
    ContextKey target = new ContextKey(rootId, call.id());
    return model.getType().isInstance(table.findContext(target))
        ? Invocation.ofCall(target, method, new byte[0])
        : null;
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
