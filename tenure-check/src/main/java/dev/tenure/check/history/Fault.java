package dev.tenure.check.history;

/** What the check does to a node. */
public enum Fault {
  PAUSE,
  KILL,
  TERMINATE,
  REBOOT,
  EMPTY_DISK,
  OLD_DISK,
  DAMAGED_FILE,
  /** Its messages to and from all other nodes are lost, and in half of the cases all clients'. */
  FULL_PARTITION,
  /** Its messages to all nodes and clients are lost, or those from them. */
  ONE_WAY_PARTITION,
  /** Its messages to and from one other node are lost, or those of one direction. */
  CUT_LINK,
  /** Its wall clock jumps by an hour in either direction, and later back. */
  CLOCK_JUMP;

  public boolean stopsProcess() {
    return switch (this) {
      case KILL, TERMINATE, REBOOT, EMPTY_DISK, OLD_DISK, DAMAGED_FILE -> true;
      case PAUSE, FULL_PARTITION, ONE_WAY_PARTITION, CUT_LINK, CLOCK_JUMP -> false;
    };
  }
}
