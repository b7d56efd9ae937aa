package dev.tenure.server.data;

import dev.tenure.client.Connection;
import dev.tenure.client.ContextLister;
import dev.tenure.client.RefusedException;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Message;
import dev.tenure.core.execution.IndexStep;
import dev.tenure.core.execution.IndexStep.Kind;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.listing.ScanPosition;
import dev.tenure.core.listing.ScanResult;
import dev.tenure.core.node.DataCommands;
import dev.tenure.core.schema.IndexModel;
import dev.tenure.core.unit.ContextKey;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Brings the indexes up to date with a deployment, in the calling thread. Events maintain a new
 * index from the switch on, so one pass over the contexts that exist then completes it.
 */
public final class IndexBuilder {
  /** The entries of one step may lie on as many shards. */
  private static final int CONTEXTS_PER_STEP = 128;

  private static final int MAX_FAILURE_COUNT = 8;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final ClusterConnection admin;
  private final Connection client;
  private final int shardCount;
  private long contextCount;

  public IndexBuilder(ClusterConnection admin, Connection client) {
    this.admin = admin;
    this.client = client;
    this.shardCount = client.getShardLayout().hashShardCount();
  }

  /**
   * Builds the incomplete indexes, and erases the former ones.
   *
   * @param listener receives the count of the contexts so far, after each round
   * @throws IOException if two contexts have a unique value, or a shard keeps failing
   */
  public void updateIndexes(LongConsumer listener) throws IOException {
    List<IndexStep.Build> builds =
        new ByteReader(
                runSteps(Map.of(0, IndexStep.of(Kind.LIST_INCOMPLETE))).firstEntry().getValue())
            .readList(IndexStep.Build::readFrom);
    for (int rootId :
        builds.stream()
            .mapToInt(build -> IndexModel.getRootId(build.indexId()))
            .distinct()
            .toArray()) {
      addEntries(rootId, listener);
    }
    if (!builds.isEmpty()) {
      runSteps(Map.of(0, new IndexStep(Kind.COMPLETE, builds, List.of())));
    }
    Map<Integer, IndexStep> erasures = new TreeMap<>();
    for (int shard = 0; shard < shardCount; shard++) {
      erasures.put(shard, IndexStep.of(Kind.ERASE_FORMER));
    }
    while (!erasures.isEmpty()) {
      runSteps(erasures)
          .forEach((shard, result) -> {
            if (!new ByteReader(result).readBoolean()) {
              erasures.remove(shard);
            }
          });
    }
  }

  private void addEntries(int rootId, LongConsumer listener) throws IOException {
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
        steps.put(position.getKey(), new IndexStep(Kind.ADD_ENTRIES, List.of(), contexts));
        contextCount += contexts.size();
      }
      runSteps(steps);
      listener.accept(contextCount);
    }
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
