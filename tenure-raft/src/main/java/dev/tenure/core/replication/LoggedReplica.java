package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.log.RecoveredLog;
import dev.tenure.core.replication.RaftMessage.RecoveryReply.Trust;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** What the intact frames of a node's log say about one replica, apart from its entries' data. */
final class LoggedReplica {
  private LogRecord.State state;
  private LogPosition storedPosition = LogPosition.START;
  private Epochs epochs = Epochs.NONE;
  private boolean isSummarizedAfterGap;
  private final Map<String, LogPosition> lastPositionsByFile = new LinkedHashMap<>();

  private LoggedReplica(int group, long firstSequence) {
    state =
        LogRecord.State.createEmpty(group, Membership.UNKNOWN, firstSequence)
            .withTrust(Trust.UNVERIFIED);
  }

  /** Reads the replicas in {@code log}, in ascending order of their groups. Blocks. */
  static Collection<LoggedReplica> readReplicas(RecoveredLog log) throws IOException {
    Scan scan = new Scan(log.getGapEndSequence());
    log.replayFrames(scan::readFrame);
    return scan.replicas.values();
  }

  LogRecord.State getState() {
    return state;
  }

  Epochs getEpochs() {
    return epochs;
  }

  /** Returns the last position that the replica is known to have stored. */
  LogPosition getStoredPosition() {
    return storedPosition;
  }

  /** Returns whether the replica cannot have stored anything after {@link #getStoredPosition}. */
  boolean isEndKnown() {
    return isSummarizedAfterGap;
  }

  /** Returns the last position among the replica's entries in each segment, oldest first. */
  Map<String, LogPosition> getLastPositionsByFile() {
    return lastPositionsByFile;
  }

  private void updateState(LogRecord.State newState) {
    // A process that could not read the replica's records has created an empty one in its stead.
    if (newState.term() > 0 || state.term() == 0) {
      state = newState;
    }
    storedPosition = storedPosition.max(state.checkpoint().position());
  }

  private static final class Scan {
    final Map<Integer, LoggedReplica> replicas = new TreeMap<>();
    final long gapEndSequence;

    Scan(long gapEndSequence) {
      this.gapEndSequence = gapEndSequence;
    }

    void readFrame(String file, long sequence, ByteReader records) {
      while (records.hasRemaining()) {
        switch (LogRecord.readFrom(records)) {
          case LogRecord.State state -> getReplica(state.group(), sequence).updateState(state);
          case LogRecord.Append append -> {
            LoggedReplica replica = getReplica(append.group(), sequence);
            replica.storedPosition = replica.storedPosition.max(append.getPosition());
            replica.lastPositionsByFile.merge(file, append.getPosition(), LogPosition::max);
          }
          case LogRecord.Summary summary ->
              summary
                  .storedPositions()
                  .forEach((group, position) -> {
                    LoggedReplica replica = getReplica(group, sequence);
                    replica.storedPosition = position;
                    replica.isSummarizedAfterGap = sequence >= gapEndSequence;
                  });
          case LogRecord.KnownEpochs known ->
              getReplica(known.group(), sequence).epochs = known.epochs();
          case LogRecord.Removal removal -> replicas.remove(removal.group());
          case LogRecord.Unverification _ ->
              replicas
                  .values()
                  .forEach(replica -> replica.state = replica.state.withoutVerification());
          case LogRecord.Restart _ -> {}
        }
      }
    }

    /** A replica whose state records are all damaged still has entries that its peers may need. */
    private LoggedReplica getReplica(int group, long sequence) {
      return replicas.computeIfAbsent(group, _ -> new LoggedReplica(group, sequence));
    }
  }
}
