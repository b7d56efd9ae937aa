package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.log.SharedLog;

/**
 * The <em>epochs</em> of a group's replicas, which order the disks that have served at one address.
 *
 * <p>A boot marker proves that a disk holds all that its machine wrote, but not that no other
 * machine has used the address since. So each {@link Recovery} ends in a higher epoch, which the
 * members that it awaits store first. Every message carries its sender's epoch, and one from a
 * lower epoch counts toward no majority.
 */
final class EpochTable {
  private final int group;
  private final SharedLog log;
  private final Address self;

  /** Its epoch for this replica is the one in which it was last verified. */
  private Epochs storedEpochs = Epochs.NONE;

  private long localEpoch;
  private int pendingWriteCount;

  EpochTable(int group, HostServices host) {
    this.group = group;
    log = host.sharedLog();
    self = host.getLocalAddress();
  }

  void restoreEpochs(Epochs epochs) {
    storedEpochs = epochs;
    localEpoch = epochs.getEpoch(self);
  }

  Epochs getStoredEpochs() {
    return storedEpochs;
  }

  /** Returns the epoch that this replica's messages carry. */
  long getLocalEpoch() {
    return localEpoch;
  }

  /** Sets the local epoch in memory only, since a stored one would prove an unverified disk. */
  void setLocalEpoch(long epoch) {
    localEpoch = epoch;
  }

  boolean wasEverVerified() {
    return storedEpochs.getEpoch(self) > 0;
  }

  boolean isDurable() {
    return pendingWriteCount == 0;
  }

  /**
   * Stores {@code epoch} for {@code member} if it exceeds the stored one; returns whether it does.
   */
  boolean raiseEpoch(Address member, long epoch) {
    if (epoch <= storedEpochs.getEpoch(member)) {
      return false;
    }
    storedEpochs = storedEpochs.withEpoch(member, epoch);
    appendRecord();
    pendingWriteCount++;
    log.runWhenDurable(() -> pendingWriteCount--);
    return true;
  }

  /**
   * Adds the table to the log. A new checkpoint must repeat it, since it releases earlier frames.
   */
  void appendRecord() {
    log.appendRecord(new LogRecord.KnownEpochs(group, storedEpochs));
  }
}
