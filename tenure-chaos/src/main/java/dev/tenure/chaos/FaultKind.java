package dev.tenure.chaos;

import dev.tenure.core.map.ClusterMap;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The faults that can be injected into a {@link ChaosCluster}. docs/faults.md describes them. */
public enum FaultKind {
  PAUSE(ProcessFaults::pauseNode),
  PAUSE_HOLDER(HolderFault::pauseHolder),
  KILL(ProcessFaults::killNode),
  PARTITION(NetworkFaults::isolateNode),
  PARTITION_INBOUND(NetworkFaults::dropInbound),
  PARTITION_OUTBOUND(NetworkFaults::dropOutbound),
  PARTITION_PEERS(NetworkFaults::isolateFromPeers),
  FLAP(NetworkFaults::flapNode),
  DISK_STALL(DiskFaults::stallDisk),
  DISK_FULL(DiskFaults::fillDisk),
  SYNC_FAILURE(DiskFaults::failSyncs),
  EMPTY_DISK(DiskFaults::emptyDisk),
  OLD_DISK(DiskFaults::restoreOldDisk),
  CORRUPT_LOG(DiskFaults::corruptLog),
  TORN_LOG(DiskFaults::tearLog),
  EMPTY_DISK_IN_PARTITION(MajorityFaults::emptyDiskInPartition),
  SHARD_MAJORITY(MajorityFaults::killShardMajority),
  METADATA_MAJORITY(MajorityFaults::killMetadataMajority),
  NODE_LOSS(ProcessFaults::loseNode),
  POWER_LOSS(ProcessFaults::rebootAllNodes),
  OVERLOAD(OverloadFault::overloadCluster),
  DEFECTIVE_CODE(CodeFaults::runDefectiveEvents),
  BLOCKED_CODE(CodeFaults::runBlockedEvent),
  CLOCK_JUMP(ProcessFaults::shiftClock),
  MALFORMED_FRAMES(NetworkFaults::sendMalformedFrames);

  /** Injects a fault, removes it again, and returns what it observed of the fault's effect. */
  @FunctionalInterface
  private interface Procedure {
    String run(Injection injection) throws IOException;
  }

  @SuppressWarnings("ImmutableEnumChecker") // Each is a reference to a static method.
  private final Procedure procedure;

  FaultKind(Procedure procedure) {
    this.procedure = procedure;
  }

  static FaultKind parse(String name) {
    return Stream.of(values())
        .filter(kind -> kind.toString().equalsIgnoreCase(name))
        .findAny()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "unknown fault '" + name + "'; expected one of " + List.of(values())));
  }

  String injectFault(Injection injection) throws IOException {
    return procedure.run(injection);
  }

  /** Returns whether the cluster has enough nodes to recover from this fault. */
  boolean isApplicable(ClusterMap map) {
    return this != NODE_LOSS || map.getProcesses().size() > map.replicationFactor();
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
