package dev.tenure.core.placement;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;

/**
 * A node's answer to the commands that found a cluster.
 *
 * @param founder the node's first seed, which alone can found the cluster
 * @param clusterId {@link ClusterMap#NO_CLUSTER} until the node has joined a cluster
 * @param problem why it has not; empty if it has
 * @param isRefused whether the founder's problem lasts until a node restarts with other options
 */
public record FoundingStatus(Address founder, long clusterId, String problem, boolean isRefused)
    implements Message {
  /** The admin command that returns the status. It takes no arguments. */
  public static final String QUERY_COMMAND = "founding-status";

  /** The admin command that founds the cluster if possible, and returns the status. */
  public static final String FOUND_COMMAND = "found-cluster";

  public static FoundingStatus readFrom(ByteReader reader) {
    return new FoundingStatus(
        Address.readFrom(reader), reader.readLong(), reader.readString(), reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    founder.writeTo(writer);
    writer.writeLong(clusterId).writeString(problem).writeBoolean(isRefused);
  }
}
