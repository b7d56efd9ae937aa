/**
 * Raft: elections, log replication, membership changes, and the verification of a restarted
 * replica. {@link RaftHost} holds the replicas of one event loop, each a {@link RaftGroup}.
 */
package dev.tenure.core.replication;
