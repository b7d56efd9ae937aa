package dev.tenure.core.backup;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.RecoveryMarker;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.commit.RestoreMarker.Phase;
import dev.tenure.core.commit.RestoredAttempts;
import dev.tenure.core.environment.Message;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.request.Caller;
import dev.tenure.core.request.TokenList;
import dev.tenure.core.store.WriteBatch;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Restores one backup into a running cluster that has no data, in the calling thread.
 *
 * <p>Every shard is fenced before any is changed, and every shard is loaded before any serves. So
 * an interrupted run leaves each shard untouched, fenced or fully restored. A later run with the
 * same backup reloads the shards that have not served yet.
 *
 * <p>The caller adds the shards that the backup's cluster had added. A cluster with data is refused
 * even if some of its shards were recovered empty, but a shard that was recovered from a partly
 * loaded replica is reloaded.
 */
public final class RestoreClient {
  private static final int BATCH_BYTES = 256 << 10;
  private static final String HAS_DATA_MESSAGE = "the cluster has data; restore into a new cluster";

  /** The records of a new cluster's own installation take a moment to be deleted. */
  private static final int MAX_INSPECTIONS = 10;

  private static final Duration INSPECTION_INTERVAL = Duration.ofMillis(300);

  private final ClusterConnection connection;
  private final BackupFile backup;
  private final long restoreId;

  /** The last status of each shard that this run restores. */
  private final NavigableMap<Integer, RestoreStatus> statuses = new TreeMap<>();

  private final Map<Integer, WriteBatch> pendingBatches = new HashMap<>();
  private final BackupTokens tokens = new BackupTokens();

  /** The shards that have lost the restore, beside others that may have served since. */
  private List<Integer> emptiedShards = List.of();

  /** Whether the backup's data may descend from a forced recovery. Complete once it is loaded. */
  private boolean mayBeRecovered;

  /** {@code restoreId} is a random number that distinguishes this run from others. */
  public RestoreClient(ClusterConnection connection, BackupFile backup, long restoreId) {
    this.connection = connection;
    this.backup = backup;
    this.restoreId = restoreId;
    // Format version 1 records no recoveries.
    this.mayBeRecovered = backup.getHeader().clusterId() == ClusterMap.NO_CLUSTER;
  }

  /**
   * Restores the backup into the cluster that has {@code map}, and returns the backup's tokens once
   * it serves. The cluster keeps its own tokens and revocations.
   */
  public BackupTokens restoreBackup(ClusterMap map) throws IOException {
    checkLayout(map);
    inspectUntilEmpty(backup.getHeader().shardCount());
    fenceShards();
    do {
      sendSteps(Phase.LOADING, _ -> true);
    } while (!statuses.values().stream().allMatch(RestoreStatus::isCleared));
    loadShards();
    if (tokens.isSharedTokenRevoked()) {
      revokeSharedToken();
    }
    sendSteps(Phase.RESTORED, _ -> true);
    requireNoEmptiedShards();
    return tokens;
  }

  /** Throws if an open shard has data. Changes nothing, so it can precede the adding of shards. */
  public void requireNoData(ClusterMap map) throws IOException {
    inspectUntilEmpty(map.shardLayout().openShardCount());
    if (hasOwnData()) {
      throw new IOException(HAS_DATA_MESSAGE);
    }
  }

  private void checkLayout(ClusterMap map) throws IOException {
    BackupHeader header = backup.getHeader();
    int hashShardCount = header.shardLayout().hashShardCount();
    if (map.shardLayout().hashShardCount() != hashShardCount || map.policy() != header.policy()) {
      throw new IOException(
          "the backup needs a cluster with --shards %d --placement %s, but this one has %d and %s"
              .formatted(
                  hashShardCount, header.policy(), map.shardLayout().hashShardCount(), map.policy())
              .toLowerCase(Locale.ROOT));
    } else if (!map.shardLayout().equals(header.shardLayout())) {
      throw new IOException(
          "the backup has %d shards, but this cluster has %d; restore into a new cluster"
              .formatted(header.shardCount(), map.getShardCount()));
    }
  }

  private void inspectUntilEmpty(int shardCount) throws IOException {
    inspectShards(shardCount);
    for (int count = 1; count < MAX_INSPECTIONS && hasOwnData(); count++) {
      connection.sleepFor(INSPECTION_INTERVAL);
      inspectShards(shardCount);
    }
  }

  private void inspectShards(int shardCount) throws IOException {
    SortedMap<Integer, Message> commands = new TreeMap<>();
    IntStream.range(0, shardCount)
        .forEach(shard -> commands.put(shard, arguments -> arguments.writeInt(shard)));
    runCommand(RestoreTarget.INSPECT, commands);
    statuses
        .values()
        .removeIf(status ->
            status.marker().phase() == Phase.RESTORED
                && status.marker().digest().equals(backup.getDigest()));
    if (statuses.isEmpty()) {
      throw new IOException("the cluster has already been restored from this backup");
    }
    // An interrupted run lets a shard serve only after all have begun to load.
    if (statuses.size() < commands.size()) {
      emptiedShards =
          statuses.keySet().stream().filter(shard -> getPhase(shard) != Phase.LOADING).toList();
      emptiedShards.forEach(statuses::remove);
    }
    // A partly loaded shard is reloaded nevertheless, since no recovery can end before that.
    if (statuses.isEmpty()) {
      requireNoEmptiedShards();
    }
  }

  private void requireNoEmptiedShards() throws IOException {
    if (!emptiedShards.isEmpty()) {
      throw new IOException(
          "the cluster has already been restored from this backup, and shards %s have lost their data since; restore into a new cluster%s"
              .formatted(
                  emptiedShards,
                  statuses.isEmpty()
                      ? ""
                      : ", or run 'tenure recover' to continue without that data, now that shards %s are reloaded"
                          .formatted(statuses.keySet())));
    }
  }

  private void fenceShards() throws IOException {
    if (!hasOwnData()) {
      sendSteps(Phase.FENCED, shard -> getPhase(shard) == Phase.NONE);
    }
    // Checked again, because an event may have committed between the inspection and the fence.
    if (hasOwnData()) {
      sendSteps(Phase.NONE, shard -> getPhase(shard) == Phase.FENCED);
      throw new IOException(HAS_DATA_MESSAGE);
    }
  }

  private boolean hasOwnData() {
    return statuses.values().stream()
        .anyMatch(status ->
            switch (status.marker().phase()) {
              case NONE, FENCED -> status.hasData();
              case LOADING -> false;
              case RESTORED -> true;
            });
  }

  private Phase getPhase(int shard) {
    return Objects.requireNonNull(statuses.get(shard)).marker().phase();
  }

  private void loadShards() throws IOException {
    RestoredAttempts attempts = new RestoredAttempts();
    backup.visitBatches((shard, batch) -> {
      WriteBatch.decode(
          batch,
          (context, key, value) -> {
            if (context.equals(SystemContexts.RESTORE)) {
              mayBeRecovered |=
                  Arrays.equals(key, RecoveryMarker.KEY)
                      || Arrays.equals(key, SystemContexts.RECOVERED_SOURCE_KEY);
            } else if (context.equals(SystemContexts.TOKENS)) {
              tokens.recordWrite(shard, key, value);
            } else if (!attempts.interceptWrite(shard, context, key, value)) {
              addWrite(shard, context, key, value);
            }
          });
      flushIfFull(shard);
    });
    for (RestoredAttempts.Write write : attempts.renumberRecords()) {
      addWrite(write.shard(), write.context(), write.unit().key(), write.unit().value());
      flushIfFull(write.shard());
    }
    if (mayBeRecovered) {
      for (int shard : statuses.keySet()) {
        addWrite(
            shard,
            SystemContexts.RESTORE,
            SystemContexts.RECOVERED_SOURCE_KEY,
            CounterCodec.encode(1));
      }
    }
    sendSteps(Phase.LOADING, pendingBatches::containsKey);
  }

  private void revokeSharedToken() throws IOException {
    TokenList empty = new TokenList(List.of(), List.of());
    for (int shard : statuses.keySet()) {
      empty.forEachChange(
          empty.revokeCallers(List.of(Caller.SHARED)),
          (key, _, value) -> addWrite(shard, SystemContexts.TOKENS, key, value));
    }
    sendSteps(Phase.LOADING, pendingBatches::containsKey);
  }

  private void addWrite(int shard, ContextKey context, byte[] key, byte @Nullable [] value) {
    if (statuses.containsKey(shard)) {
      pendingBatches.computeIfAbsent(shard, _ -> new WriteBatch()).addWrite(context, key, value);
    }
  }

  /**
   * A round lasts as long as its slowest shard, so it omits the shards that have little to send.
   */
  private void flushIfFull(int shard) throws IOException {
    if (getPendingBytes(shard) >= BATCH_BYTES) {
      sendSteps(Phase.LOADING, other -> getPendingBytes(other) >= BATCH_BYTES / 4);
    }
  }

  private long getPendingBytes(int shard) {
    WriteBatch batch = pendingBatches.get(shard);
    return batch == null ? 0 : batch.getByteCount();
  }

  /** Moves the selected shards to {@code phase}, passing each its pending batch if it has one. */
  private void sendSteps(Phase phase, Predicate<Integer> isSelected) throws IOException {
    SortedMap<Integer, Message> commands = new TreeMap<>();
    statuses.forEach((shard, status) -> {
      if (isSelected.test(shard)) {
        WriteBatch batch = pendingBatches.remove(shard);
        RestoreMarker marker =
            new RestoreMarker(
                phase, status.marker().stepCount() + 1, restoreId, backup.getDigest());
        RestoreStep step = new RestoreStep(marker, batch == null ? null : batch.encode());
        commands.put(shard, arguments -> step.writeTo(arguments.writeInt(shard)));
      }
    });
    runCommand(RestoreTarget.STEP, commands);
  }

  private void runCommand(String name, SortedMap<Integer, Message> commands) throws IOException {
    for (Map.Entry<Integer, AdminResult> result :
        connection.runCommand(name, commands).entrySet()) {
      if (!result.getValue().isSuccess()) {
        throw new IOException(
            "cannot restore shard %d: %s; repeat the restore"
                .formatted(result.getKey(), result.getValue().getText()));
      }
      statuses.put(
          result.getKey(), RestoreStatus.readFrom(new ByteReader(result.getValue().body())));
    }
  }
}
