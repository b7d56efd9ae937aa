package dev.tenure.core.node;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.LatencyHistogram;
import dev.tenure.core.environment.Message;
import dev.tenure.core.placement.ReplicaReport;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a node reports about itself to operators.
 *
 * @param problem why the node is not ready; empty if it is
 * @param clusterId 0 until the node has joined a cluster
 * @param mapVersion 0 until the node has joined a cluster
 */
public record NodeStatus(
    Address address,
    String problem,
    long clusterId,
    long mapVersion,
    List<ReplicaReport> replicas,
    SortedMap<String, Long> counters,
    SortedMap<String, Long> gauges,
    LatencyHistogram.Snapshot requestLatency)
    implements Message {
  /** The name of the admin command that returns a node's status. It takes no arguments. */
  public static final String COMMAND = "status";

  static final String DRAINED_PROBLEM =
      "this node was drained; stop it, and empty its data directory before it joins again";

  /** Returns whether the node has left the cluster, so that it will never become ready. */
  public boolean isDrained() {
    return problem.equals(DRAINED_PROBLEM);
  }

  public boolean isReady() {
    return problem.isEmpty();
  }

  public static NodeStatus readFrom(ByteReader reader) {
    return new NodeStatus(
        Address.readFrom(reader),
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
        .writeString(problem)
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
