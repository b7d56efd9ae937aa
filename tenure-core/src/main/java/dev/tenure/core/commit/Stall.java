package dev.tenure.core.commit;

/**
 * Why an event makes no progress.
 *
 * @param isShardSilent whether {@code shard} does not answer; otherwise the event is queued for
 *     access there
 */
public record Stall(int shard, boolean isShardSilent) {}
