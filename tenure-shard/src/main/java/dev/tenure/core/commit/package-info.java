/**
 * The commit protocol between shards, and its recovery after a change of leader. It runs on the
 * leader's event loop. {@link Attempt} is the coordinator's side of one plan, and {@link
 * Participant} the side of each shard that it accesses.
 */
package dev.tenure.core.commit;
