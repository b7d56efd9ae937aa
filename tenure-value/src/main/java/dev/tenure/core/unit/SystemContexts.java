package dev.tenure.core.unit;

import org.jspecify.annotations.Nullable;

/**
 * The runtime's own tables. Every shard has its own instance of each, with no header and level 0.
 */
public final class SystemContexts {
  /** Grants that this shard has logged as a participant, by attempt. */
  public static final ContextKey PREPARES = new ContextKey(1, "");

  /** Staged plans, and commit decisions that some participant has yet to apply, by attempt. */
  public static final ContextKey DECISIONS = new ContextKey(2, "");

  /** Outcomes of requests, by session and sequence number. */
  public static final ContextKey OUTCOMES = new ContextKey(3, "");

  /** Copies of other shards' units to which this shard has standing access. */
  public static final ContextKey STANDING_COPIES = new ContextKey(4, "");

  /** Pending follow-up events, by {@link OutboxKeys}. */
  public static final ContextKey OUTBOX = new ContextKey(5, "");

  /** Follow-up events that the application rejected. */
  public static final ContextKey DEAD_LETTERS = new ContextKey(6, "");

  /** The deployed application. */
  public static final ContextKey APPLICATION = new ContextKey(7, "");

  /** The progress of a restore from a backup. */
  public static final ContextKey RESTORE = new ContextKey(8, "");

  /**
   * In {@link #RESTORE} of every shard, if the restored data may descend from a forced recovery.
   */
  @SuppressWarnings("MutablePublicArray")
  public static final byte[] RECOVERED_SOURCE_KEY = {2};

  /** The terms of other shards whose staged plans this shard's grants no longer commit. */
  public static final ContextKey TERM_FENCES = new ContextKey(9, "");

  /** The latest time that an event has read and then written to this shard. */
  public static final ContextKey LATEST_TIME = new ContextKey(20, "");

  /** Formats 2 to 4 stored the times of deletions here. Each new leader erases them. */
  public static final ContextKey DELETIONS = new ContextKey(21, "");

  /** The latest events that wrote this shard and others, for the audit after a forced recovery. */
  public static final ContextKey COMMIT_HISTORY = new ContextKey(24, "");

  /** The progress and the pending calls of each migration, for this hash shard's contexts. */
  public static final ContextKey MIGRATIONS = new ContextKey(40, "");

  /** The origins of the contexts that have moved to this shard automatically. */
  public static final ContextKey DISPLACEMENTS = new ContextKey(45, "");

  /** This shard's share of each {@link SplitCounter}, by {@link ShareKey}. */
  public static final ContextKey SHARES = new ContextKey(46, "");

  /** The bounds of this shard's partition of each topic. */
  public static final ContextKey PARTITIONS = new ContextKey(50, "");

  /** The position of each subscription in this shard's partition. */
  public static final ContextKey SUBSCRIPTIONS = new ContextKey(51, "");

  /** The published messages of this shard's partitions. */
  public static final ContextKey MESSAGES = new ContextKey(52, "");

  /** The valid and the revoked tokens, without their secrets. */
  public static final ContextKey TOKENS = new ContextKey(90, "");

  /** The entries of all indexes for the values that hash to this shard. */
  public static final ContextKey INDEXES = new ContextKey(91, "");

  /** The class of the unstored contexts, one for each topic and key, that publishers write. */
  public static final int PUBLICATION_CLASS_ID = 53;

  private static final int ADMISSION_QUEUE_CLASS_ID = 255;

  private SystemContexts() {}

  public static boolean isPublication(ContextKey context) {
    return context.getClassId() == PUBLICATION_CLASS_ID;
  }

  /** Returns whether unrelated events write {@code context}, so that a wait there predicts none. */
  public static boolean isSharedTable(ContextKey context) {
    return context.isSystem() && !isPublication(context);
  }

  /**
   * Returns the unstored context at which events queue for {@code dominator}; null is the implicit
   * root.
   */
  public static ContextKey createAdmissionQueue(@Nullable ContextKey dominator) {
    return new ContextKey(ADMISSION_QUEUE_CLASS_ID, dominator == null ? "" : dominator.toString());
  }
}
