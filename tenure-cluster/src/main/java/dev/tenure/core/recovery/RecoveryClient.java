package dev.tenure.core.recovery;

import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.backup.RecoveryTarget.Inspection;
import dev.tenure.core.backup.RecoveryTarget.Location;
import dev.tenure.core.backup.RecoveryTarget.Write;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Message;
import dev.tenure.core.execution.IndexStates;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.node.ClusterCommands;
import dev.tenure.core.recovery.PartialEventReport.Finding;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Reconciles the shards that a forced recovery has fenced with all others, and then lets them
 * serve. It runs in the calling thread, needs a leader of every shard, and may be interrupted and
 * repeated.
 */
public final class RecoveryClient {
  private static final int MAX_ATTEMPTS = 3;
  private static final int MAX_INSPECTIONS = 200;
  private static final Duration INSPECTION_INTERVAL = Duration.ofMillis(100);

  private final ClusterConnection connection;
  private final ShardLayout layout;
  private final int activeVersion;
  private final boolean invalidatesIndexes;
  private final long runId;
  private final Damage.Listener listener;
  private final Set<ContextKey> lostContexts = new HashSet<>();
  private final Set<Finding> reportedFindings = new HashSet<>();

  /**
   * Creates a client for one run.
   *
   * @param invalidatesIndexes whether every node can refuse and repair an index by its {@link
   *     IndexStates}
   * @param runId a random number that distinguishes this run from others
   */
  public RecoveryClient(
      ClusterConnection connection,
      ClusterMap map,
      boolean invalidatesIndexes,
      long runId,
      Damage.Listener listener) {
    this.connection = connection;
    this.layout = map.shardLayout();
    this.activeVersion = map.activeVersion();
    this.invalidatesIndexes = invalidatesIndexes;
    this.runId = runId;
    this.listener = listener;
  }

  /** Returns once no shard is fenced. A change of leader makes it start again. */
  public void reconcileShards() throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        runAttempt();
        return;
      } catch (IOException e) {
        if (attemptCount == MAX_ATTEMPTS) {
          throw new IOException(
              "the recovery is unfinished, so run it again: " + e.getMessage(), e);
        }
      }
    }
  }

  private void runAttempt() throws IOException {
    SortedMap<Integer, Long> generationsByFencedShard = new TreeMap<>();
    inspectShards()
        .forEach((shard, inspection) -> {
          if (inspection.isFenced()) {
            generationsByFencedShard.put(shard, inspection.generation());
          }
        });
    if (generationsByFencedShard.isEmpty()) {
      return;
    }
    awaitResolution(generationsByFencedShard);
    RecoverySession session = new RecoverySession(connection, layout, generationsByFencedShard);
    session.repeatCommand(RecoveryTarget.DROP_COPIES, session.listShards(), _ -> {});
    TokenRepair.repairTokens(session, inspectShards());
    if (activeVersion >= ClusterVersion.VERSION_9) {
      SubscriptionRepair.repairSubscriptions(session);
    }
    new VersionRepair(session).repairVersions();
    for (Finding finding : new PartialEventAudit(session).findPartialEvents()) {
      if (!reportedFindings.contains(finding)) {
        listener.reportDamage(
            finding.damage(), finding.contexts(), finding.shard(), finding.omittedCount());
        reportedFindings.add(finding);
      }
    }
    ShareAudit.reportSplitCounters(session, listener);
    new DirectoryRepair(session, runId, this::recordDamage).repairDirectory();
    new OwnershipAudit(session, runId, lostContexts).reportBrokenEdges(listener);
    if (invalidatesIndexes) {
      invalidateIndexes(session);
    }
    RecoverySession.runCommand(
        connection,
        RecoveryTarget.FINISH,
        generationsByFencedShard.keySet(),
        shard ->
            writer ->
                writer.writeVarLong(Objects.requireNonNull(generationsByFencedShard.get(shard))));
  }

  /** A context and its entries are on different shards, either of which may have lost a write. */
  private void invalidateIndexes(RecoverySession session) throws IOException {
    Location location = new Location(SystemContexts.INDEXES, IndexStates.KEY);
    byte[] states = IndexStates.ofRecovery(runId).encode();
    for (int shard = 0; shard < layout.hashShardCount(); shard++) {
      session.writeUnits(
          shard, List.of(new Write(location, session.readUnit(shard, location), states)));
    }
  }

  private void recordDamage(Damage damage, List<ContextKey> contexts, int shard, long omittedCount)
      throws IOException {
    if (damage == Damage.LOST) {
      lostContexts.addAll(contexts);
    }
    listener.reportDamage(damage, contexts, shard, omittedCount);
  }

  /**
   * An attempt that was in flight at the failure can still change versions, copies and the
   * directory.
   */
  private void awaitResolution(Map<Integer, Long> generationsByFencedShard) throws IOException {
    Set<String> attemptIds = collectAttemptIds(generationsByFencedShard);
    for (int count = 0; !attemptIds.isEmpty(); count++) {
      if (count == MAX_INSPECTIONS) {
        throw new IOException(attemptIds.size() + " events are still undecided");
      }
      connection.sleepFor(INSPECTION_INTERVAL);
      attemptIds.retainAll(collectAttemptIds(generationsByFencedShard));
    }
  }

  private SortedMap<Integer, Inspection> inspectShards() throws IOException {
    SortedMap<Integer, Inspection> inspections = new TreeMap<>();
    runOnAllShards(RecoveryTarget.INSPECT, _ -> {})
        .forEach((shard, reply) -> inspections.put(shard, Inspection.readFrom(reply)));
    return inspections;
  }

  /**
   * An attempt whose only grant was lost is in no log until it is decided. So the logs are read
   * after the coordinators' memory.
   */
  private Set<String> collectAttemptIds(Map<Integer, Long> generationsByFencedShard)
      throws IOException {
    Set<String> attemptIds = new HashSet<>();
    runOnAllShards(
            ClusterCommands.LIST_ATTEMPTS,
            writer -> {
              writer.writeVarInt(generationsByFencedShard.size());
              generationsByFencedShard.forEach(
                  (shard, generation) -> writer.writeInt(shard).writeVarLong(generation));
            })
        .values()
        .forEach(reply -> attemptIds.addAll(reply.readList(ByteReader::readString)));
    inspectShards().values().forEach(inspection -> attemptIds.addAll(inspection.attemptIds()));
    return attemptIds;
  }

  private SortedMap<Integer, ByteReader> runOnAllShards(String name, Message arguments)
      throws IOException {
    return RecoverySession.runCommand(
        connection, name, IntStream.range(0, layout.shardCount()).boxed().toList(), _ -> arguments);
  }
}
