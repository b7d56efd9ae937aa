package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import java.util.List;

/** What a node knows about its groups apart from their logs, which may be rolled back. */
public interface GroupDirectory {
  /** Returns the nodes that host {@code group} according to this node's cluster map. */
  List<Address> getHosts(int group);

  /** Returns the nodes that this node was configured with, which no old disk can change. */
  List<Address> getSeeds();
}
