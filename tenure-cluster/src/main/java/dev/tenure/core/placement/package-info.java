/**
 * Decides which nodes hold and lead each shard.
 *
 * <p>The {@link dev.tenure.core.map.ClusterMap} is a goal, not a record of fact. The
 * <em>controller</em>, which runs on the leader of the metadata group, polls the members and
 * commits new versions of the map. Every node stores the newest version that it has seen, and its
 * <em>reconciler</em> steers the local Raft replicas toward it. Nothing here is on an event's path,
 * and a shard elects its leaders without the controller.
 */
package dev.tenure.core.placement;
