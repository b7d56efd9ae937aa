package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.log.RecoveredLog;
import dev.tenure.core.log.SnapshotFile;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a node's replicas at startup, in two passes over the log: the first finds each replica's
 * last checkpoint, and the second applies the entries after it, so memory does not grow with the
 * log.
 */
final class ReplicaLoader {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLoader.class);

  /** The applied entries that stay cached, to spare a slightly slower follower a snapshot. */
  private static final long RETAINED_BYTES = 256 << 10;

  private final RecoveredLog recovered;
  private final HostServices host;
  private final Map<Integer, RaftGroup> groups = new TreeMap<>();

  ReplicaLoader(RecoveredLog recovered, HostServices host) {
    this.recovered = recovered;
    this.host = host;
  }

  /** Creates each replica with {@code createReplica} and restores it. Blocks. */
  void loadReplicas(Function<LogRecord.State, RaftGroup> createReplica) throws IOException {
    for (LogRecord.State state : readStates()) {
      RaftGroup group = createReplica.apply(state);
      groups.put(group.id, group);
      try {
        group.applier.restoreBlocking(state.checkpoint());
      } catch (IOException failure) {
        group.discardState(failure);
      }
    }
    recovered.replayFrames(this::replayEntries);
    if (recovered.hasGap()) {
      LOG.warn("The log is damaged; the missing entries will be copied from other replicas");
      host.incrementCounter("log.gaps_found");
    }
    host.sharedLog().appendRecord(new LogRecord.Restart(host.environment().random().nextLong()));
    groups.values().forEach(this::checkCompleteness);
    deleteUnreferencedSnapshots();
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

  private Collection<LogRecord.State> readStates() throws IOException {
    Map<Integer, LogRecord.State> states = new TreeMap<>();
    recovered.replayFrames((_, records) -> {
      while (records.hasRemaining()) {
        switch (LogRecord.readFrom(records)) {
          case LogRecord.State state -> states.put(state.group(), state);
          case LogRecord.Removal removal -> states.remove(removal.group());
          case LogRecord.Append _, LogRecord.Restart _ -> {}
        }
      }
    });
    return states.values();
  }

  private void replayEntries(long sequence, ByteReader records) {
    while (records.hasRemaining()) {
      if (!(LogRecord.readFrom(records) instanceof LogRecord.Append append)) {
        continue;
      }
      RaftGroup group = groups.get(append.group());
      if (group != null && sequence >= group.store.getCheckpoint().firstSequence()) {
        group.log.replayRecord(append);
        group.applier.applyCommittedEntries();
        group.applier.limitCachedBytes(RETAINED_BYTES);
      }
    }
  }

  /** The records written here are in the first new frame, so they precede any new boot marker. */
  private void checkCompleteness(RaftGroup group) {
    if (recovered.isProvenComplete()) {
      host.incrementCounter("replication.verified_by_marker");
      return;
    }
    LOG.info(
        "Group {} may have lost acknowledged data; it counts again once its other members have answered",
        group.id);
    host.incrementCounter("replication.unverified_restarts");
    group.store.saveVerified(false);
    long lastTerm = group.log.getEntries().getLastPosition().term();
    if (lastTerm > group.store.getTerm()) {
      group.enterTerm(lastTerm, null);
    }
  }
}
