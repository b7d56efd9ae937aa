/**
 * Assembles replication, shards, placement and the administrative commands on one event loop. Start
 * from {@link Node}.
 */
package dev.tenure.core.node;
