package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.replication.RaftMessage.RecoveryReply.Trust;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replica's term, vote, verification flag, epochs and checkpoint. Each change is added to the
 * shared log at once; a message that promises it must wait for {@link SharedLog#runWhenDurable}.
 */
final class ReplicaStore {
  final EpochTable epochs;

  private final HostServices host;
  private LogRecord.State state;
  private long durableTerm;
  private int unsyncedVerificationCount;
  private boolean isSnapshotDamaged;

  ReplicaStore(HostServices host, LogRecord.State state) {
    this.host = host;
    this.state = state;
    epochs = new EpochTable(state.group(), host);
    awaitDurableTerm();
  }

  long getTerm() {
    return state.term();
  }

  @Nullable Address getVote() {
    return state.vote();
  }

  /** Returns whether this replica is known to hold all that it ever acknowledged. */
  boolean isVerified() {
    return getTrust() == Trust.VERIFIED;
  }

  Trust getTrust() {
    return state.trust();
  }

  /** Returns whether this replica would still be verified after its process is killed. */
  boolean isDurablyVerified() {
    return isVerified() && unsyncedVerificationCount == 0;
  }

  Checkpoint getCheckpoint() {
    return state.checkpoint();
  }

  /** Returns whether the checkpoint's snapshot must be replaced from the state in memory. */
  boolean isSnapshotDamaged() {
    return isSnapshotDamaged;
  }

  void markSnapshotDamaged() {
    isSnapshotDamaged = true;
  }

  long getDurableTerm() {
    return durableTerm;
  }

  /**
   * Marks the replica as unverified, and raises its term to {@code minTerm}, the term of a stored
   * entry, in memory only. A record would supersede one that is only temporarily unreadable.
   */
  void assumeUnverified(long minTerm) {
    state = state.withoutVerification();
    if (minTerm > getTerm()) {
      state = new LogRecord.State(state.group(), minTerm, null, getTrust(), getCheckpoint());
    }
    awaitDurableTerm();
  }

  void saveTermAndVote(long term, @Nullable Address vote) {
    saveState(new LogRecord.State(state.group(), term, vote, getTrust(), getCheckpoint()));
  }

  /** Records that the replica has discarded its data, which counts until it is verified. */
  void saveEmptied() {
    saveState(state.withTrust(Trust.EMPTY));
  }

  void saveVerified() {
    epochs.raiseEpoch(host.getLocalAddress(), epochs.getLocalEpoch());
    saveState(state.withTrust(Trust.VERIFIED));
    unsyncedVerificationCount++;
    host.sharedLog().runWhenDurable(() -> unsyncedVerificationCount--);
  }

  /**
   * Logs the state again. A sole voter is verified and elected in one frame, whose damage would
   * otherwise leave it empty although it has all its entries.
   */
  void repeatState() {
    host.sharedLog().appendRecord(state);
  }

  void saveCheckpoint(Checkpoint checkpoint) {
    if (!Objects.equals(checkpoint.snapshot(), getCheckpoint().snapshot())) {
      deleteSnapshotWhenDurable();
      isSnapshotDamaged = false;
    }
    saveState(new LogRecord.State(state.group(), getTerm(), getVote(), getTrust(), checkpoint));
    epochs.appendRecord();
  }

  private void saveState(LogRecord.State newState) {
    state = newState;
    host.sharedLog().appendRecord(newState);
    awaitDurableTerm();
  }

  private void awaitDurableTerm() {
    long term = getTerm();
    host.sharedLog().runWhenDurable(() -> durableTerm = term);
  }

  private void deleteSnapshotWhenDurable() {
    SnapshotFile snapshot = getCheckpoint().snapshot();
    if (snapshot != null) {
      host.sharedLog().runWhenDurable(() -> SnapshotFile.deleteFile(host.disk(), snapshot.name()));
    }
  }
}
