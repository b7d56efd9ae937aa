package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.log.SnapshotFile;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replica's term, vote, verification flag and checkpoint. Each change is added to the shared log
 * at once; a message that promises it must wait for {@link SharedLog#runWhenDurable}.
 */
final class ReplicaStore {
  private final HostServices host;
  private LogRecord.State state;

  ReplicaStore(HostServices host, LogRecord.State state) {
    this.host = host;
    this.state = state;
  }

  long getTerm() {
    return state.term();
  }

  @Nullable Address getVote() {
    return state.vote();
  }

  /** Returns whether this replica is known to hold all that it ever acknowledged. */
  boolean isVerified() {
    return state.isVerified();
  }

  Checkpoint getCheckpoint() {
    return state.checkpoint();
  }

  void saveTermAndVote(long term, @Nullable Address vote) {
    saveState(new LogRecord.State(state.group(), term, vote, isVerified(), getCheckpoint()));
  }

  void saveVerified(boolean isVerified) {
    saveState(
        new LogRecord.State(state.group(), getTerm(), getVote(), isVerified, getCheckpoint()));
  }

  void saveCheckpoint(Checkpoint checkpoint) {
    if (!Objects.equals(checkpoint.snapshot(), getCheckpoint().snapshot())) {
      deleteSnapshotWhenDurable();
    }
    saveState(new LogRecord.State(state.group(), getTerm(), getVote(), isVerified(), checkpoint));
  }

  private void saveState(LogRecord.State newState) {
    state = newState;
    host.sharedLog().appendRecord(newState);
  }

  private void deleteSnapshotWhenDurable() {
    SnapshotFile snapshot = getCheckpoint().snapshot();
    if (snapshot != null) {
      host.sharedLog().runWhenDurable(() -> SnapshotFile.deleteFile(host.disk(), snapshot.name()));
    }
  }
}
