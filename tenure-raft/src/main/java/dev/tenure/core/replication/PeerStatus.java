package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;

/**
 * The liveness of a node that shares a group with this one.
 *
 * @param silenceNs the time since its last heartbeat, excluding pauses of the local node
 * @param uptimeNs the time since its process started, as of its last heartbeat
 * @param isDiskHealthy whether its last heartbeat reported a working disk
 * @param isStopping whether its last heartbeat announced a planned stop
 */
public record PeerStatus(
    Address address,
    boolean isAlive,
    long silenceNs,
    long uptimeNs,
    boolean isDiskHealthy,
    boolean isStopping) {}
