package dev.tenure.core.node;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.execution.Migration;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.Reply;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.value.StackTraces;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One execution of the admin command that runs a {@link Migration.Step}, and then all pending calls
 * of its shard concurrently. The command is idempotent. Event loop only.
 */
public final class MigrationStep {
  /**
   * Takes a shard as four bytes and a {@link Migration.Step}, and returns a {@link Result}. It
   * fails if an event was refused or has an unknown outcome, and none was rejected.
   */
  public static final String COMMAND = "migrate-contexts";

  /**
   * The shard's progress. Every call before it has committed, unless there is a rejection.
   *
   * @param rejection a context whose call is still pending, and the exception that the call threw
   */
  public record Result(Migration.Progress progress, @Nullable String rejection) {
    public static Result decode(byte[] bytes) {
      ByteReader reader = new ByteReader(bytes);
      return new Result(
          Migration.Progress.readFrom(reader), reader.hasRemaining() ? reader.readString() : null);
    }

    public byte[] encode() {
      ByteWriter writer = progress.writeTo(new ByteWriter());
      return (rejection == null ? writer : writer.writeString(rejection)).toByteArray();
    }
  }

  private final ShardHost shards;
  private final int shard;
  private final Migration migration;
  private final Consumer<AdminResult> callback;
  private int runningCount;
  private @Nullable String rejection;
  private @Nullable AdminResult failure;

  private MigrationStep(
      ShardHost shards, int shard, Migration migration, Consumer<AdminResult> callback) {
    this.shards = shards;
    this.shard = shard;
    this.migration = migration;
    this.callback = callback;
  }

  static void executeCommand(
      NodeServices services, ByteReader arguments, Consumer<AdminResult> callback) {
    int shard = arguments.readInt();
    services.getMap().requireShard(shard);
    Migration.Step step = Migration.Step.readFrom(arguments);
    MigrationStep execution =
        new MigrationStep(services.getShards(), shard, step.migration(), callback);
    services
        .getShards()
        .submitSystemEvent(shard, SystemEvents.encodeMigrationStep(step), execution::startCalls);
  }

  private void startCalls(Reply stepReply) {
    if (stepReply.status() != Reply.Status.COMMITTED) {
      callback.accept(AdminResult.ofReply(stepReply));
      return;
    }
    Migration.State state = Migration.State.decode(stepReply.body());
    runningCount = state.calls().size();
    for (Migration.PendingCall call : state.calls()) {
      shards.submitSystemEvent(
          shard,
          SystemEvents.encodeMigrationCall(migration, call),
          reply -> {
            recordReply(call, reply);
            if (--runningCount == 0) {
              sendResult(state.progress());
            }
          });
    }
    if (state.calls().isEmpty()) {
      sendResult(state.progress());
    }
  }

  private void recordReply(Migration.PendingCall call, Reply reply) {
    String prefix = "the call on '" + call.id() + "' ";
    if (reply.status() == Reply.Status.REJECTED) {
      // Only some of many equal exceptions have frames.
      if (rejection == null || StackTraces.hasChain(reply.body())) {
        rejection = prefix + "threw " + StackTraces.formatEncodedChain(reply.body()).strip();
      }
    } else if (reply.status() == Reply.Status.REFUSED) {
      failure =
          AdminResult.ofFailure(prefix + "was refused: " + Refusal.decode(reply.body()).reason());
    } else if (reply.status() != Reply.Status.COMMITTED) {
      failure = AdminResult.ofReply(reply);
    }
  }

  private void sendResult(Migration.Progress progress) {
    callback.accept(
        rejection == null && failure != null
            ? failure
            : AdminResult.ofSuccess(new Result(progress, rejection).encode()));
  }
}
