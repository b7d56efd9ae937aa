package dev.tenure.chaos;

import java.util.List;
import java.util.Set;

/**
 * One fault that was injected. Times are on the clock of {@link System#nanoTime}.
 *
 * @param nodeIds the nodes that had the fault
 * @param affectedShards the shards that those nodes led before it, or of whose replicas they were a
 *     majority
 * @param removedNs when the fault was removed, or the last stopped node was launched
 * @param healthyNs when every node was ready and every shard settled again
 * @param otherElectionCount how many shards outside {@code affectedShards} changed their term
 * @param observation what the injector saw of the fault's effect
 */
public record FaultRecord(
    FaultSpec spec,
    List<Integer> nodeIds,
    Set<Integer> affectedShards,
    long startNs,
    long removedNs,
    long healthyNs,
    long otherElectionCount,
    String observation) {}
