package dev.tenure.core.log;

/** Whether a node's log makes progress. The order of the constants is part of the wire format. */
public enum DiskHealth {
  HEALTHY,
  /** A sync is overdue. The node hands over its leaderships where it can and does not campaign. */
  STALLED,
  /** A write failed, or a stall has lasted for seconds. The node counts toward no majority. */
  FAILED
}
