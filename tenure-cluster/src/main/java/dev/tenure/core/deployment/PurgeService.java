package dev.tenure.core.deployment;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.execution.StatePurge;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.node.Node;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link StatePurge} events for the contexts whose hash shard this node leads. Every context
 * has a header on its hash shard wherever it lives, so a concurrent move cannot hide one. The
 * progress of a pass is kept in memory only: another leader starts it again. Event loop only.
 */
final class PurgeService {
  /** Continues a {@link Pass}, and answers within a few seconds whether it is finished. */
  static final String COMMAND = "purge-dropped-state";

  private static final long SLICE_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A pass for which no command arrives for this long belongs to no running deployment. */
  private static final long IDLE_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);

  /**
   * One visit of the contexts with {@code rootIds} whose hash shard is {@code shard}. {@code
   * generationSum} distinguishes it from a pass whose writes a forced recovery may have lost.
   */
  record Pass(
      int shard,
      int hashShardCount,
      int versionNumber,
      long generationSum,
      int number,
      List<Integer> rootIds) {
    static Pass readFrom(ByteReader reader) {
      return new Pass(
          reader.readInt(),
          reader.readInt(),
          reader.readInt(),
          reader.readVarLong(),
          reader.readInt(),
          reader.readList(ByteReader::readInt));
    }

    void writeTo(ByteWriter writer) {
      writer
          .writeInt(shard)
          .writeInt(hashShardCount)
          .writeInt(versionNumber)
          .writeVarLong(generationSum)
          .writeInt(number);
      writer.writeList(rootIds, (id, output) -> output.writeInt(id));
    }
  }

  private static final class Progress {
    private final Pass pass;

    /**
     * The grants that may still create a context of the previous version; null until the switch is
     * applied.
     */
    private @Nullable List<Unit> earlierGrants;

    /**
     * The work that is not committed, including that in flight; null until the contexts are listed.
     */
    private @Nullable Deque<StatePurge.Task> tasks;

    private boolean isRunning;
    private long lastCommandNs;

    Progress(Pass pass) {
      this.pass = pass;
    }
  }

  private final Environment environment;
  private final Node node;

  /** Overlapping deployments run different passes on one shard. */
  private final Map<Pass, Progress> progressByPass = new HashMap<>();

  PurgeService(Environment environment, Node node) {
    this.environment = environment;
    this.node = node;
  }

  void continuePass(ByteReader arguments, Consumer<AdminResult> callback) {
    Pass pass = Pass.readFrom(arguments);
    long nowNs = environment.scheduler().getNowNs();
    progressByPass.values().removeIf(known -> nowNs - known.lastCommandNs > IDLE_TIMEOUT_NS);
    Progress progress = progressByPass.computeIfAbsent(pass, Progress::new);
    progress.lastCommandNs = nowNs;
    advancePass(progress, nowNs + SLICE_NS, callback);
  }

  private void advancePass(Progress progress, long deadlineNs, Consumer<AdminResult> callback) {
    int shard = progress.pass.shard();
    ShardHost host = node.getShardHost();
    UnitStore store = host == null || host.getLeader(shard) == null ? null : host.getStore(shard);
    if (host == null || store == null) {
      progressByPass.remove(progress.pass);
      callback.accept(AdminResult.ofNotLeader());
      return;
    }
    if (progress.tasks == null
        && areEarlierEventsApplied(progress, store)
        && !Objects.requireNonNull(host.getLeader(shard))
            .getLeaderTerm()
            .getLog()
            .hasDeferredWrites()) {
      progress.tasks = listTasks(progress.pass, store);
    }
    Deque<StatePurge.Task> tasks = progress.tasks;
    boolean isFinished = tasks != null && tasks.isEmpty();
    if (isFinished || environment.scheduler().getNowNs() >= deadlineNs) {
      callback.accept(AdminResult.ofSuccess(writer -> writer.writeBoolean(isFinished)));
    } else if (tasks == null || progress.isRunning) {
      environment
          .scheduler()
          .schedule(POLL_INTERVAL_NS, () -> advancePass(progress, deadlineNs, callback));
    } else {
      List<StatePurge.Task> batch = tasks.stream().limit(StatePurge.MAX_TASKS_PER_EVENT).toList();
      progress.isRunning = true;
      host.submitSystemEvent(
          shard,
          SystemEvents.encodePurge(batch),
          reply -> {
            progress.isRunning = false;
            AdminResult result = AdminResult.ofReply(reply);
            if (result.isSuccess()) {
              batch.forEach(_ -> tasks.removeFirst());
              tasks.addAll(StatePurge.decodeTasks(result.body()));
              advancePass(progress, deadlineNs, callback);
            } else {
              callback.accept(result);
            }
          });
    }
  }

  /**
   * An event that preceded the switch can still be a grant here, whose writes are not in the store.
   */
  private static boolean areEarlierEventsApplied(Progress progress, UnitStore store) {
    if (progress.earlierGrants == null) {
      byte[] version = store.getValue(SystemContexts.APPLICATION, ApplicationKeys.VERSION);
      if (version == null
          || ApplicationVersion.decode(version).number() < progress.pass.versionNumber()) {
        return false;
      }
      progress.earlierGrants = store.getAllUnits(SystemContexts.PREPARES);
    }
    return progress.earlierGrants.stream()
        .allMatch(grant -> store.getValue(SystemContexts.PREPARES, grant.key()) == null);
  }

  private static Deque<StatePurge.Task> listTasks(Pass pass, UnitStore store) {
    return store.getContexts().stream()
        .filter(context ->
            pass.rootIds().contains(context.getClassId())
                && context.getHashShard(pass.hashShardCount()) == pass.shard())
        .map(context -> new StatePurge.Task(context, UnitKeys.MIN))
        .collect(Collectors.toCollection(ArrayDeque::new));
  }
}
