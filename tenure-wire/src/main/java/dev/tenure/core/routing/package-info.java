/**
 * Finds the leader of each shard, and relays messages around a broken link. Start from {@link
 * ClusterRouter}.
 */
package dev.tenure.core.routing;
