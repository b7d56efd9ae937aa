package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.log.RecoveredLog;
import dev.tenure.core.log.SnapshotFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Reads the replicas of a stopped node as the records of a new log with other addresses. */
public final class ReplicaCopier {
  /** Receives the copy. */
  public interface Target {
    Address mapAddress(Address address);

    /** Returns the entry of {@code group} that replaces {@code command}. */
    byte[] mapCommand(int group, byte[] command);

    void copySnapshot(int group, SnapshotFile snapshot) throws IOException;

    void appendRecord(byte[] record);
  }

  private final Target target;

  /** For each group, the first frame of the source that its replica needs. */
  private final Map<Integer, Long> firstSequences = new HashMap<>();

  private ReplicaCopier(Target target) {
    this.target = target;
  }

  /**
   * Passes the replicas of {@code source} to {@code target}, whose first frame has {@code
   * firstSequence}. They are unverified, since the source may be an old copy. Blocks.
   */
  public static void copyReplicas(Disk source, long firstSequence, Target target)
      throws IOException {
    RecoveredLog log = RecoveredLog.readFrom(source, ReplicationOptions.DEFAULT.segmentBytes());
    if (log.hasGap()) {
      throw new IOException(
          "the log is damaged or is an old copy; start the node at its present address, which repairs it");
    }
    ReplicaCopier copier = new ReplicaCopier(target);
    for (LoggedReplica replica : LoggedReplica.readReplicas(log)) {
      copier.copyState(replica.getState(), firstSequence);
    }
    log.replayFrames((_, sequence, records) -> copier.copyEntries(sequence, records));
  }

  private void copyState(LogRecord.State state, long firstSequence) throws IOException {
    Checkpoint checkpoint = state.checkpoint();
    firstSequences.put(state.group(), checkpoint.firstSequence());
    if (checkpoint.snapshot() != null) {
      target.copySnapshot(state.group(), checkpoint.snapshot());
    }
    target.appendRecord(
        new LogRecord.State(
                state.group(),
                state.term(),
                state.vote() == null ? null : target.mapAddress(state.vote()),
                state.withoutVerification().trust(),
                new Checkpoint(
                    checkpoint.position(),
                    mapMembership(checkpoint.membership()),
                    checkpoint.snapshot(),
                    checkpoint.exactPosition(),
                    firstSequence))
            .encode());
  }

  private void copyEntries(long sequence, ByteReader records) {
    while (records.hasRemaining()) {
      if (LogRecord.readFrom(records) instanceof LogRecord.Append append
          && sequence >= firstSequences.getOrDefault(append.group(), Long.MAX_VALUE)) {
        Entry entry = mapEntry(append.group(), append.entry());
        target.appendRecord(
            new LogRecord.Append(append.group(), append.previous(), append.commitIndex(), entry)
                .encode());
      }
    }
  }

  private Entry mapEntry(int group, Entry entry) {
    return entry.isMembership()
        ? Entry.ofMembership(entry.term(), mapMembership(entry.decodeMembership()))
        : new Entry(entry.term(), false, target.mapCommand(group, entry.copyData()));
  }

  private Membership mapMembership(Membership membership) {
    return new Membership(
        membership.voters().stream().map(target::mapAddress).toList(),
        membership.learners().stream().map(target::mapAddress).toList(),
        membership.version());
  }
}
