package dev.tenure.core.environment;

/** The protocol that a message belongs to. The transport authorizes senders per channel. */
public enum Channel {
  /** Raft and liveness, between nodes. */
  REPLICATION,
  /** Membership and the cluster map, between nodes. */
  CLUSTER,
  /** Fetches, prepares and decisions, between nodes. */
  COMMIT,
  /** Queries for the cluster map and for shard leaders, from nodes and clients. */
  ROUTING,
  /** Events and their outcomes. */
  CLIENT,
  /** Administration, which needs its own credential. */
  ADMIN,
  /** Messages that travel through a third node, between nodes whose own link is cut. */
  RELAY,
  /** Messages between a client and a node that it cannot reach, on both hops through a relay. */
  CLIENT_RELAY
}
