package dev.tenure.core.node;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.ClusterClock;
import dev.tenure.core.environment.LatencyHistogram;
import dev.tenure.core.environment.Message;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.placement.ReplicaReport;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a node, or one of its loops, reports about itself to operators.
 *
 * @param version the build that the node runs; empty in the status of a single loop
 * @param problem why the node is not ready; empty if it is
 * @param degradation why the node is much slower or harder to reach than the others; empty if it is
 *     not
 * @param clusterId 0 until the node has joined a cluster
 * @param mapVersion 0 until the node has joined a cluster
 */
public record NodeStatus(
    Address address,
    String version,
    String problem,
    String degradation,
    long clusterId,
    long mapVersion,
    List<ReplicaReport> replicas,
    SortedMap<String, Long> counters,
    SortedMap<String, Long> gauges,
    LatencyHistogram.Snapshot requestLatency)
    implements Message {
  /** The name of the admin command that returns a node's status. It takes no arguments. */
  public static final String COMMAND = "status";

  /** The {@link ClusterVersion#LATEST} of the node's build. A build of version 7 lacks it. */
  static final String SUPPORTED_VERSION_GAUGE = "upgrade.supported_version";

  /** The active version in the node's map. */
  static final String ACTIVE_VERSION_GAUGE = "upgrade.active_version";

  static final String DRAINED_PROBLEM =
      "this node was drained; stop it, and empty its data directory before it joins again";

  /** The gauges of which a process has the highest value of its loops, and not their sum. */
  private static final Set<String> PROCESS_GAUGES =
      Set.of(
          "store.used_bytes",
          "store.limit_bytes",
          "placement.degraded",
          "placement.avoided",
          "placement.core_wait_microseconds",
          "deployment.regional_rules_mismatch",
          SUPPORTED_VERSION_GAUGE,
          ACTIVE_VERSION_GAUGE,
          ClusterClock.SKEW_GAUGE);

  /** Returns the status of a loop of which nothing is known but {@code problem}. */
  public static NodeStatus ofProblem(Address address, String problem) {
    return new NodeStatus(
        address,
        "",
        problem,
        "",
        ClusterMap.NO_CLUSTER,
        0,
        List.of(),
        new TreeMap<>(),
        new TreeMap<>(),
        new LatencyHistogram().takeSnapshot());
  }

  /** Returns the status of a node whose {@code loops}, starting with loop 0, have these. */
  public static NodeStatus mergeLoops(String version, List<NodeStatus> loops) {
    NodeStatus first = loops.getFirst();
    SortedMap<String, Long> counters = new TreeMap<>();
    SortedMap<String, Long> gauges = new TreeMap<>();
    for (NodeStatus loop : loops) {
      loop.counters.forEach((name, value) -> counters.merge(name, value, Long::sum));
      loop.gauges.forEach((name, value) ->
          gauges.merge(name, value, PROCESS_GAUGES.contains(name) ? Math::max : Long::sum));
    }
    // Loop 0 joins and leaves for all.
    boolean isMember = first.clusterId != ClusterMap.NO_CLUSTER && !first.isDrained();
    return new NodeStatus(
        first.address,
        version,
        isMember
            ? loops.stream()
                .map(NodeStatus::problem)
                .filter(problem -> !problem.isEmpty())
                .distinct()
                .collect(Collectors.joining("; "))
            : first.problem,
        first.degradation,
        first.clusterId,
        first.mapVersion,
        loops.stream().flatMap(loop -> loop.replicas.stream()).toList(),
        counters,
        gauges,
        loops.stream()
            .map(NodeStatus::requestLatency)
            .reduce(LatencyHistogram.Snapshot::addSnapshot)
            .orElseThrow());
  }

  /** Returns whether the node has left the cluster, so that it will never become ready. */
  public boolean isDrained() {
    return problem.equals(DRAINED_PROBLEM);
  }

  /** Returns the newest {@link ClusterVersion} that the node's build supports. */
  public int getSupportedVersion() {
    return gauges.getOrDefault(SUPPORTED_VERSION_GAUGE, (long) ClusterVersion.OLDEST).intValue();
  }

  public boolean isReady() {
    return problem.isEmpty();
  }

  public static NodeStatus readFrom(ByteReader reader) {
    return new NodeStatus(
        Address.readFrom(reader),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readList(ReplicaReport::readFrom),
        readCounters(reader),
        readCounters(reader),
        new LatencyHistogram.Snapshot(
            reader.readList(ByteReader::readVarLong), reader.readVarLong()));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    address.writeTo(writer);
    writer
        .writeString(version)
        .writeString(problem)
        .writeString(degradation)
        .writeLong(clusterId)
        .writeVarLong(mapVersion)
        .writeList(replicas, ReplicaReport::writeTo);
    writeCounters(writer, counters);
    writeCounters(writer, gauges);
    writer
        .writeList(requestLatency.bucketCounts(), (count, _) -> writer.writeVarLong(count))
        .writeVarLong(requestLatency.sumUs());
  }

  private static void writeCounters(ByteWriter writer, SortedMap<String, Long> counters) {
    writer.writeVarInt(counters.size());
    counters.forEach((name, value) -> writer.writeString(name).writeVarLong(value));
  }

  private static SortedMap<String, Long> readCounters(ByteReader reader) {
    SortedMap<String, Long> counters = new TreeMap<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      counters.put(reader.readString(), reader.readVarLong());
    }
    return counters;
  }
}
