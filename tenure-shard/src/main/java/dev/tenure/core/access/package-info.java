/**
 * Grants and queues access to the units of one shard, and validates guards. It runs on the event
 * loop of the shard's leader. Start from {@link AccessTable} and {@link Acquisition}.
 */
package dev.tenure.core.access;
