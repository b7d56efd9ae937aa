package dev.tenure.server.fault;

/** A fault that a node injects into itself. None affects administrative commands. */
public enum NodeFault {
  DROP_FROM_NODES,
  DROP_TO_NODES,
  DROP_FROM_CLIENTS,
  DROP_TO_CLIENTS,
  /** Disk operations do not start until the fault is removed. */
  STALL_DISK,
  /** Writes fail, and write nothing. */
  FILL_DISK,
  /** Syncs report a failure, although the bytes are written. */
  FAIL_SYNCS,
  /** The wall clock is one hour ahead. */
  ADVANCE_CLOCK,
  /** The wall clock is one hour behind. */
  REWIND_CLOCK,
  /** Each run on a worker thread blocks that thread until the fault is removed. */
  BLOCK_WORKERS,
  /** Incoming results of fetches are held, which suspends an event while it plans. */
  HOLD_FETCH_RESULTS,
  /** Incoming grants are held, which suspends an event between its prepares and its decision. */
  HOLD_GRANTS,
  /** Like {@link #HOLD_GRANTS}, but only for an event with hundreds of contexts on one shard. */
  HOLD_LARGE_GRANTS,
  /** Incoming prepares and commit decisions are held, so participants log nothing further. */
  HOLD_PREPARES_AND_COMMITS,
  /** Incoming pages of cache warming are dropped, as they are with {@link #HOLD_FETCH_RESULTS}. */
  DROP_CACHE_PAGES
}
