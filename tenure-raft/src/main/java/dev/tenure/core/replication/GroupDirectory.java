package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import java.util.List;

/** What a node knows about its groups apart from their logs, which may be rolled back. */
public interface GroupDirectory {
  /** Returns the nodes that host {@code group} according to this node's cluster map. */
  List<Address> getHosts(int group);

  /**
   * Returns whether a replica of {@code group} in {@code generation} may campaign with an empty
   * log. It must be false while a later generation can still replace those founders.
   */
  boolean permitsFirstElection(int group, long generation);

  /** Returns the nodes that this node was configured with, which no old disk can change. */
  List<Address> getSeeds();

  /** Returns how many of a group's disks may be old copies once it has all its replicas. */
  int getToleratedFaultCount();
}
