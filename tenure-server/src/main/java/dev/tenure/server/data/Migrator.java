package dev.tenure.server.data;

import dev.tenure.client.Connection;
import dev.tenure.client.ContextLister;
import dev.tenure.client.RefusedException;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.environment.Message;
import dev.tenure.core.execution.Migration;
import dev.tenure.core.execution.Migration.Progress;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.listing.ScanPosition;
import dev.tenure.core.listing.ScanRequest;
import dev.tenure.core.listing.ScanResult;
import dev.tenure.core.node.MigrationStep;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.Schema;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives a {@link Migration} in the calling thread, in rounds of one step on every shard. It keeps
 * nothing that the next process would need. A round of its own ends the pass, after every call has
 * committed, so a command that is interrupted before that leaves an unfinished pass.
 */
public final class Migrator {
  /** How many rounds in a row may fail on one shard. */
  private static final int MAX_FAILURE_COUNT = 8;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private static final Comparator<Progress> PROGRESS_ORDER =
      Comparator.comparingInt(Progress::passNumber).thenComparingLong(Progress::contextCount);

  private final ClusterConnection admin;
  private final ContextLister lister;
  private final Migration migration;
  private final int concurrency;
  private final List<ShardState> shards;

  private interface StepFactory {
    /** Returns null if the shard needs no further step. */
    Migration.@Nullable Step createStep(ShardState state) throws IOException;
  }

  private static final class ShardState {
    final int shard;
    Progress progress = Progress.NONE;

    /** Whether {@link #progress} is the last answer, and has no pending call before it. */
    boolean isCurrent;

    /** The contexts after {@link #progress}, if they have been listed. */
    @Nullable ScanResult listed;

    int failureCount;

    ShardState(int shard) {
      this.shard = shard;
    }
  }

  /**
   * Prepares the migration {@code name}, which has the form {@code Student.splitName}.
   *
   * @param concurrency the most calls at a time on each shard
   * @throws IllegalArgumentException if {@code schema} has no such method without parameters
   */
  public Migrator(
      ClusterConnection admin, Connection client, Schema schema, String name, int concurrency) {
    int separator = name.lastIndexOf('.');
    if (separator < 0) {
      throw new IllegalArgumentException(
          "'" + name + "' does not name a method; expected Class.method");
    } else if (concurrency < 1 || concurrency > Migration.MAX_PENDING_COUNT) {
      throw new IllegalArgumentException(
          "the concurrency must be from 1 to "
              + Migration.MAX_PENDING_COUNT
              + ", got "
              + concurrency);
    }
    ClassModel model = schema.getClassModel(name.substring(0, separator));
    this.admin = admin;
    this.lister =
        ContextLister.of(client, ContextFilter.of(model.getType(), /* isUnownedOnly= */ false));
    this.migration =
        new Migration(
            model.getRootId(),
            model.getId(),
            findMethod(model, name.substring(separator + 1)).getId());
    this.concurrency = concurrency;
    this.shards =
        IntStream.range(0, client.getShardLayout().hashShardCount())
            .mapToObj(ShardState::new)
            .toList();
  }

  /**
   * Continues the last pass. If that has finished, it starts another only if {@code isRepeated}.
   *
   * @param listener receives {@link #countContexts} after each round
   * @return false if the last pass had finished, and no other was started
   * @throws IOException if a call throws, or a shard keeps failing. Its message says how to go on
   */
  public boolean migrateContexts(boolean isRepeated, LongConsumer listener) throws IOException {
    int passNumber;
    try {
      // This only reads the progress and makes the pending calls.
      runRounds(_ -> null, _ -> {});
      int lastPass = getLastPassNumber();
      boolean isFinished = shards.stream().allMatch(state -> hasFinished(state, lastPass));
      if (isFinished && lastPass > 0 && !isRepeated) {
        return false;
      }
      passNumber = isFinished ? lastPass + 1 : lastPass;
      runRounds(state -> createCallStep(state, passNumber), listener);
    } catch (IOException e) {
      throw new IOException(
          e.getMessage() + "\nThe migration is unfinished. The same command resumes it.", e);
    }
    try {
      runRounds(state -> createFinalStep(state, passNumber), _ -> {});
    } catch (IOException e) {
      throw new IOException(
          e.getMessage()
              + "\nEvery context has had its call. To record that, run the command without --again.",
          e);
    }
    return true;
  }

  private int getLastPassNumber() {
    return shards.stream().mapToInt(state -> state.progress.passNumber()).max().orElseThrow();
  }

  /** Returns how many contexts the last pass has reached, in this process and earlier ones. */
  public long countContexts() {
    int lastPass = getLastPassNumber();
    return shards.stream()
        .filter(state -> state.progress.passNumber() == lastPass)
        .mapToLong(state -> state.progress.contextCount())
        .sum();
  }

  private void runRounds(StepFactory factory, LongConsumer listener) throws IOException {
    while (true) {
      Map<ShardState, Migration.Step> steps = new LinkedHashMap<>();
      for (ShardState state : shards) {
        Migration.Step step =
            state.isCurrent
                ? factory.createStep(state)
                : new Migration.Step(migration, state.progress, state.progress, List.of());
        if (step != null) {
          steps.put(state, step);
        }
      }
      if (steps.isEmpty()) {
        return;
      }
      runSteps(steps);
      listener.accept(countContexts());
    }
  }

  private Migration.@Nullable Step createFinalStep(ShardState state, int passNumber) {
    Progress next = new Progress(passNumber, null, state.progress.contextCount());
    return hasFinished(state, passNumber)
        ? null
        : new Migration.Step(migration, state.progress, next, List.of());
  }

  private Migration.@Nullable Step createCallStep(ShardState state, int passNumber)
      throws IOException {
    Progress start =
        state.progress.passNumber() < passNumber
            ? new Progress(passNumber, ScanPosition.START, 0)
            : state.progress;
    if (hasFinished(state, passNumber) || Progress.END.equals(start.position())) {
      return null;
    }
    ScanResult listed = state.listed;
    if (listed == null) {
      try {
        listed =
            lister.scanShard(
                state.shard, Objects.requireNonNull(start.position()), ScanRequest.MAX_LIMIT);
      } catch (RefusedException e) {
        throw new IOException("cannot list shard " + state.shard + ": " + e.getMessage(), e);
      }
    }
    List<String> ids = listed.ids().subList(0, Math.min(concurrency, listed.ids().size()));
    List<String> laterIds = listed.ids().subList(ids.size(), listed.ids().size());
    state.listed = laterIds.isEmpty() ? null : new ScanResult(laterIds, List.of(), listed.next());
    ScanPosition next =
        laterIds.isEmpty()
            ? Objects.requireNonNullElse(listed.next(), Progress.END)
            : ScanPosition.createAfter(ids.getLast());
    return new Migration.Step(
        migration,
        state.progress,
        new Progress(passNumber, next, start.contextCount() + ids.size()),
        ids);
  }

  private void runSteps(Map<ShardState, Migration.Step> steps) throws IOException {
    SortedMap<Integer, Message> commands = new TreeMap<>();
    steps.forEach((state, step) ->
        commands.put(state.shard, writer -> step.writeTo(writer.writeInt(state.shard))));
    SortedMap<Integer, AdminResult> results = admin.runCommand(MigrationStep.COMMAND, commands);
    for (Map.Entry<ShardState, Migration.Step> step : steps.entrySet()) {
      ShardState state = step.getKey();
      recordResult(state, Objects.requireNonNull(results.get(state.shard)));
      if (!state.progress.equals(step.getValue().next())) {
        // The step has failed, or another process has advanced the shard.
        state.listed = null;
      }
    }
    if (!results.values().stream().allMatch(AdminResult::isSuccess)) {
      admin.sleepFor(RETRY_DELAY);
    }
  }

  private static void recordResult(ShardState state, AdminResult reply) throws IOException {
    state.isCurrent = reply.isSuccess();
    if (reply.isSuccess()) {
      MigrationStep.Result result = MigrationStep.Result.decode(reply.body());
      if (result.rejection() != null) {
        throw new IOException(result.rejection());
      }
      if (PROGRESS_ORDER.compare(result.progress(), state.progress) < 0) {
        throw new IOException(
            "shard %d reports less progress than before, so further calls could be repeated. Its leader may have been rolled back to a build that does not find the progress of a moved method."
                .formatted(state.shard));
      }
      state.progress = result.progress();
      state.failureCount = 0;
    } else if (++state.failureCount == MAX_FAILURE_COUNT) {
      throw new IOException("cannot migrate shard " + state.shard + ": " + reply.getText());
    }
  }

  private static boolean hasFinished(ShardState state, int passNumber) {
    return state.progress.passNumber() > passNumber
        || (state.progress.passNumber() == passNumber && state.progress.position() == null);
  }

  private static MethodModel findMethod(ClassModel model, String name) {
    List<MethodModel> methods =
        model.getMethods().stream().filter(method -> method.getParameterTypes().isEmpty()).toList();
    return methods.stream()
        .filter(method -> method.getName().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "%s has no public method '%s' without parameters; it has %s"
                    .formatted(model, name, methods.stream().map(MethodModel::getName).toList())));
  }
}
