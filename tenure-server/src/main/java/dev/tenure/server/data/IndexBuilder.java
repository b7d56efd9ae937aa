package dev.tenure.server.data;

import dev.tenure.client.Connection;
import dev.tenure.client.ContextLister;
import dev.tenure.client.RefusedException;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Message;
import dev.tenure.core.execution.IndexStates;
import dev.tenure.core.execution.IndexStep;
import dev.tenure.core.execution.IndexStep.Build;
import dev.tenure.core.execution.IndexStep.Duplicate;
import dev.tenure.core.execution.IndexStep.Kind;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.listing.ScanPosition;
import dev.tenure.core.listing.ScanResult;
import dev.tenure.core.node.DataCommands;
import dev.tenure.core.schema.IndexModel;
import dev.tenure.core.unit.ContextKey;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds and verifies indexes, in the calling thread. Events maintain an index from the switch to
 * its version on, so one pass over its entries and one over the contexts make it exact.
 */
public final class IndexBuilder {
  /** The entries of one step may lie on as many shards. */
  private static final int CONTEXTS_PER_STEP = 128;

  private static final int MAX_FAILURE_COUNT = 8;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** The result of an admin command has only the text of a refusal. */
  private static final String STORAGE_FULL_PREFIX = "storage full";

  private final ClusterConnection admin;
  private final Connection client;
  private final int shardCount;
  private final boolean hasStates;
  private final LongConsumer progressListener;
  private final Consumer<String> duplicateListener;
  private final Set<Duplicate> duplicates = new HashSet<>();
  private long contextCount;

  /** A shard has refused a step for its storage limit. */
  private static final class StorageFullException extends IOException {
    private static final long serialVersionUID = 1;

    StorageFullException(String reason) {
      super(reason);
    }
  }

  /**
   * Creates a builder for one update.
   *
   * @param progressListener receives the count of the contexts so far, after each round
   * @param duplicateListener receives a line for each further context with a unique value
   */
  public IndexBuilder(
      ClusterConnection admin,
      Connection client,
      int activeVersion,
      LongConsumer progressListener,
      Consumer<String> duplicateListener) {
    this.admin = admin;
    this.client = client;
    this.shardCount = client.getShardLayout().hashShardCount();
    this.hasStates = activeVersion >= IndexStates.MIN_ACTIVE_VERSION;
    this.progressListener = progressListener;
    this.duplicateListener = duplicateListener;
  }

  /**
   * Erases the former indexes, builds the others, and returns the number of duplicates. An index
   * with duplicates serves, so that events can correct them.
   *
   * @throws IOException if a shard keeps failing, or the entries exceed a node's storage limit
   */
  public long updateIndexes() throws IOException {
    eraseUnits(IndexStep.of(Kind.ERASE_FORMER, List.of()));
    if (!hasStates) {
      ByteReader listing = runStep(IndexStep.of(Kind.LIST_INCOMPLETE, List.of()));
      List<Build> builds = listing.readList(Build::readFrom);
      boolean wasRecovered = listing.hasRemaining() && listing.readBoolean();
      if (!wasRecovered) {
        if (!builds.isEmpty()) {
          addEntries(builds);
          runStep(IndexStep.of(Kind.COMPLETE, builds));
        }
        return duplicates.size();
      }
    }
    ByteReader listing = runStep(IndexStep.of(Kind.LIST_UNVERIFIED, List.of()));
    long generation = listing.readLong();
    List<Build> builds = listing.readList(Build::readFrom);
    if (!hasStates) {
      repairEntries(builds);
      runStep(IndexStep.of(Kind.COMPLETE_REPAIR, builds).withGeneration(generation));
      return duplicates.size();
    } else if (builds.isEmpty()) {
      return 0;
    }
    try {
      verifyIndexes(builds, generation);
    } catch (StorageFullException e) {
      eraseUnits(IndexStep.of(Kind.ERASE_INCOMPLETE, builds));
      throw new IOException(
          e.getMessage()
              + "\nThe entries of the incomplete indexes are erased, which frees their storage. Make room for them, or deploy without their @Indexed.",
          e);
    }
    return duplicates.size();
  }

  private void repairEntries(List<Build> builds) throws IOException {
    for (Build build : builds) {
      eraseStaleEntries(build);
    }
    addEntries(builds);
  }

  private void verifyIndexes(List<Build> builds, long generation) throws IOException {
    repairEntries(builds);
    List<Build> buildsWithDuplicates =
        duplicates.stream().map(Duplicate::index).distinct().toList();
    List<Build> verifiedBuilds =
        builds.stream().filter(build -> !buildsWithDuplicates.contains(build)).toList();
    runStep(IndexStep.of(Kind.RECORD_VERIFIED, verifiedBuilds).withGeneration(generation));
    if (!buildsWithDuplicates.isEmpty()) {
      runStep(IndexStep.of(Kind.RECORD_COMPLETE, buildsWithDuplicates).withGeneration(generation));
    }
  }

  private void eraseUnits(IndexStep erasure) throws IOException {
    repeatOnEachShard(erasure, result -> result.readBoolean() ? erasure : null);
  }

  private void eraseStaleEntries(Build build) throws IOException {
    IndexStep first = IndexStep.of(Kind.ERASE_STALE, List.of(build));
    repeatOnEachShard(
        first,
        result -> {
          byte[] nextKey = result.readNullableBytes();
          return nextKey == null ? null : first.withStartKey(nextKey);
        });
  }

  /** Runs {@code first}, and then the step that each result yields, until that is null. */
  private void repeatOnEachShard(
      IndexStep first, Function<ByteReader, @Nullable IndexStep> findNextStep) throws IOException {
    Map<Integer, IndexStep> steps = new TreeMap<>();
    for (int shard = 0; shard < shardCount; shard++) {
      steps.put(shard, first);
    }
    while (!steps.isEmpty()) {
      runSteps(steps)
          .forEach((shard, result) ->
              steps.compute(shard, (_, _) -> findNextStep.apply(new ByteReader(result))));
    }
  }

  private void addEntries(List<Build> builds) throws IOException {
    for (int rootId :
        builds.stream()
            .mapToInt(build -> IndexModel.getRootId(build.indexId()))
            .distinct()
            .toArray()) {
      addEntriesOfClass(rootId, IndexStep.of(Kind.ADD_ENTRIES, builds));
    }
  }

  private void addEntriesOfClass(int rootId, IndexStep step) throws IOException {
    ContextLister lister =
        ContextLister.of(client, new ContextFilter(rootId, rootId, /* isUnownedOnly= */ false));
    Map<Integer, ScanPosition> positions = new TreeMap<>();
    for (int shard = 0; shard < shardCount; shard++) {
      positions.put(shard, ScanPosition.START);
    }
    while (!positions.isEmpty()) {
      Map<Integer, IndexStep> steps = new TreeMap<>();
      for (Map.Entry<Integer, ScanPosition> position : new TreeMap<>(positions).entrySet()) {
        ScanResult listed;
        try {
          listed = lister.scanShard(position.getKey(), position.getValue(), CONTEXTS_PER_STEP);
        } catch (RefusedException e) {
          throw new IOException(
              "cannot list shard " + position.getKey() + ": " + e.getMessage(), e);
        }
        positions.compute(position.getKey(), (_, _) -> listed.next());
        List<ContextKey> contexts =
            listed.ids().stream().map(id -> new ContextKey(rootId, id)).toList();
        steps.put(position.getKey(), step.withContexts(contexts));
        contextCount += contexts.size();
      }
      runSteps(steps).values().forEach(this::reportDuplicates);
      progressListener.accept(contextCount);
    }
  }

  private void reportDuplicates(byte[] result) {
    if (result.length > 0) {
      for (Duplicate duplicate : new ByteReader(result).readList(Duplicate::readFrom)) {
        if (duplicates.add(duplicate)) {
          duplicateListener.accept(duplicate.description());
        }
      }
    }
  }

  private ByteReader runStep(IndexStep step) throws IOException {
    return new ByteReader(runSteps(Map.of(0, step)).firstEntry().getValue());
  }

  /** Runs each step on its shard until it commits, and returns the results by shard. */
  private SortedMap<Integer, byte[]> runSteps(Map<Integer, IndexStep> steps) throws IOException {
    SortedMap<Integer, Message> commands = new TreeMap<>();
    steps.forEach(
        (shard, step) -> commands.put(shard, writer -> step.writeTo(writer.writeInt(shard))));
    SortedMap<Integer, byte[]> results = new TreeMap<>();
    for (int failureCount = 1; ; failureCount++) {
      String failure = null;
      for (Map.Entry<Integer, AdminResult> reply :
          admin.runCommand(DataCommands.INDEX_STEP, commands).entrySet()) {
        if (reply.getValue().isSuccess()) {
          results.put(reply.getKey(), reply.getValue().body());
          commands.remove(reply.getKey());
        } else {
          failure = reply.getValue().getText();
          if (failure.startsWith(STORAGE_FULL_PREFIX)) {
            throw new StorageFullException(failure);
          }
        }
      }
      if (failure == null) {
        return results;
      } else if (failureCount == MAX_FAILURE_COUNT) {
        throw new IOException(failure);
      }
      admin.sleepFor(RETRY_DELAY);
    }
  }
}
