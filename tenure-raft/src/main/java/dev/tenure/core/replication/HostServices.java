package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.log.SharedLog;
import java.util.Collection;
import java.util.function.ToLongFunction;

/** What all replicas of a node share. */
record HostServices(
    Environment environment,
    Disk disk,
    SharedLog sharedLog,
    PeerMonitor peers,
    TimeoutExtension timeoutExtension,
    BufferPool entryBuffers,
    CatchUpQueue catchUps,
    GroupDirectory directory,
    Collection<RaftGroup> groups) {
  Address getLocalAddress() {
    return environment.network().getLocalAddress();
  }

  /** Returns whether the heartbeats of {@code sender} wait behind its large message. */
  boolean isReceivingFrom(Address sender) {
    return environment.network().isReceivingFrom(sender);
  }

  /** Returns the sum of {@code size} over all replicas of this loop. */
  long sumBytes(ToLongFunction<RaftGroup> size) {
    return groups.stream().mapToLong(size).sum();
  }

  void incrementCounter(String name) {
    environment.counters().increment(name);
  }
}
