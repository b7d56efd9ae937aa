/**
 * The cluster map: the members, and each shard's intended replicas and leader. Start from {@link
 * ClusterMap}.
 */
package dev.tenure.core.map;
