package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.log.RecoveredLog;
import dev.tenure.core.log.SnapshotFile;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a node's replicas at startup, in two passes over the log: the first finds each replica's
 * last checkpoint, and the second applies the entries after it, so memory does not grow with the
 * log. A snapshot is loaded only when its replica's first entry is reached. Snapshots are from
 * different times, so together they may hold more than the node ever did.
 *
 * <p>A read error may be transient, so loading supersedes no record and deletes no file that it
 * could not read.
 */
final class ReplicaLoader {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLoader.class);

  /** The applied entries that stay cached, to spare a slightly slower follower a snapshot. */
  private static final long RETAINED_BYTES = 256 << 10;

  private final RecoveredLog recovered;
  private final HostServices host;
  private final Map<Integer, RaftGroup> groups = new TreeMap<>();
  private final Set<Integer> restoredGroups = new HashSet<>();

  ReplicaLoader(RecoveredLog recovered, HostServices host) {
    this.recovered = recovered;
    this.host = host;
  }

  /** Creates each replica with {@code createReplica} and restores it. Blocks. */
  void loadReplicas(Function<LogRecord.State, RaftGroup> createReplica) throws IOException {
    Collection<LoggedReplica> replicas = LoggedReplica.readReplicas(recovered);
    for (LoggedReplica replica : replicas) {
      RaftGroup group = createReplica.apply(replica.getState());
      groups.put(group.id, group);
      group.store.epochs.restoreEpochs(replica.getEpochs());
    }
    recovered.replayFrames((_, sequence, records) -> replayEntries(sequence, records));
    groups.values().forEach(this::restoreSnapshotOnce);
    // These records are in the first new frame, so they precede any new boot marker.
    host.sharedLog()
        .appendStartupRecord(new LogRecord.Restart(host.environment().random().nextLong()));
    if (!recovered.isProvenComplete()) {
      host.sharedLog().appendStartupRecord(new LogRecord.Unverification());
    }
    replicas.forEach(this::checkCompleteness);
    if (recovered.hasGap()) {
      host.incrementCounter("log.gaps_found");
    } else {
      deleteUnreferencedSnapshots();
    }
  }

  private void deleteUnreferencedSnapshots() throws IOException {
    Set<String> files = new TreeSet<>(host.disk().listFiles());
    files.removeIf(file -> !SnapshotFile.isSnapshotName(file));
    for (RaftGroup group : groups.values()) {
      SnapshotFile snapshot = group.store.getCheckpoint().snapshot();
      if (snapshot != null) {
        files.remove(snapshot.name());
      }
    }
    // The record that replaced a snapshot may have been recovered from the page cache.
    host.sharedLog()
        .runWhenDurable(() -> files.forEach(file -> SnapshotFile.deleteFile(host.disk(), file)));
  }

  private void replayEntries(long sequence, ByteReader records) {
    while (records.hasRemaining()) {
      if (!(LogRecord.readFrom(records) instanceof LogRecord.Append append)) {
        continue;
      }
      RaftGroup group = groups.get(append.group());
      if (group == null || sequence < group.store.getCheckpoint().firstSequence()) {
        continue;
      }
      restoreSnapshotOnce(group);
      if (!group.repair.isSnapshotUnloaded()) {
        group.log.replayRecord(append);
        group.applier.applyCommittedEntries();
        group.applier.limitCachedBytes(RETAINED_BYTES);
      }
    }
  }

  private void restoreSnapshotOnce(RaftGroup group) {
    if (restoredGroups.add(group.id)) {
      try {
        group.applier.restoreBlocking(group.store.getCheckpoint());
      } catch (IOException failure) {
        group.repair.unloadSnapshot(failure);
      }
    }
  }

  private void checkCompleteness(LoggedReplica replica) {
    RaftGroup group = Objects.requireNonNull(groups.get(replica.getState().group()));
    if (recovered.isProvenComplete() && !group.repair.isSnapshotUnloaded()) {
      host.incrementCounter("replication.verified_by_marker");
    } else {
      LOG.info(
          "Group {} may have lost acknowledged data; it counts again once its other members have answered",
          group.id);
      host.incrementCounter("replication.unverified_restarts");
      group.store.assumeUnverified(group.log.getEntries().getLastPosition().term());
    }
    group.getRecovery().onReplicaLoaded();
    group.repair.recordLoss(
        recovered.hasGap() && !replica.isEndKnown()
            ? LogPosition.UNBOUNDED
            : replica.getStoredPosition(),
        replica.getLastPositionsByFile());
  }
}
