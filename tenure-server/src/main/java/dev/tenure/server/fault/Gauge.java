package dev.tenure.server.fault;

/** A quantity that {@link NodeInspection} samples. Shards count on the node that leads them. */
public enum Gauge {
  /** The heap in use. It includes garbage, so a leak shows in the minima of a series. */
  HEAP_BYTES,
  /** Contexts at which access is held or awaited. */
  ACCESSED_CONTEXTS,
  LOGGED_GRANTS,
  /** Logged grants of hundreds of contexts. */
  LARGE_GRANTS,
  /** The contexts to which large grants give write access. */
  LARGE_GRANT_CONTEXTS,
  DECISION_RECORDS,
  OUTCOME_RECORDS,
  STANDING_COPY_BYTES,
  OUTBOX_BYTES
}
