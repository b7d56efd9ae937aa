/**
 * Hosts the shards of one event loop, and assembles a leader's components for each term. Start from
 * {@link ShardHost} and {@link ShardLeader}.
 */
package dev.tenure.core.shard;
