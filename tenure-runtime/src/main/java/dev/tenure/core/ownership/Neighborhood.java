package dev.tenure.core.ownership;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The ownership graph around one context, for operators.
 *
 * @param dominator the name of the center's dominator; empty for the implicit root
 * @param isTruncated whether the center may have more owners or members than are listed
 */
public record Neighborhood(
    Vertex center,
    List<Vertex> owners,
    List<Vertex> members,
    String dominator,
    boolean isTruncated) {
  private static final int MAX_NEIGHBORS = 50;

  /** One context; {@code name} has the form {@code Course/CS101}. */
  public record Vertex(String name, int shard, long level, boolean isClosed) {
    private static Vertex readFrom(ByteReader reader) {
      return new Vertex(
          reader.readString(), reader.readVarInt(), reader.readVarLong(), reader.readBoolean());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeString(name).writeVarInt(shard).writeVarLong(level).writeBoolean(isClosed);
    }
  }

  /** Reads the neighborhood of {@code center}, which exists. */
  public static Neighborhood readAround(OwnershipGraph graph, ContextUnits center) {
    List<ContextKey> owners = graph.readOwners(center, MAX_NEIGHBORS + 1);
    Set<ContextKey> members = new LinkedHashSet<>();
    boolean hasMoreUnits =
        graph.readMemberPage(center, UnitKeys.MIN, 2 * MAX_NEIGHBORS, members::add) != null;
    ContextKey dominator =
        Dominators.findDominator(graph.getTransaction().getView(), center.getKey());
    return new Neighborhood(
        readVertex(graph, center),
        readVertices(graph, owners),
        readVertices(graph, members),
        dominator == null ? "" : graph.getCatalog().describeContext(dominator),
        hasMoreUnits || Math.max(owners.size(), members.size()) > MAX_NEIGHBORS);
  }

  public static Neighborhood decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new Neighborhood(
        Vertex.readFrom(reader),
        reader.readList(Vertex::readFrom),
        reader.readList(Vertex::readFrom),
        reader.readString(),
        reader.readBoolean());
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    center.writeTo(writer);
    return writer
        .writeList(owners, Vertex::writeTo)
        .writeList(members, Vertex::writeTo)
        .writeString(dominator)
        .writeBoolean(isTruncated)
        .toByteArray();
  }

  private static List<Vertex> readVertices(OwnershipGraph graph, Collection<ContextKey> keys) {
    List<Vertex> vertices = new ArrayList<>();
    graph
        .getTransaction()
        .forEachBatchingMisses(
            keys.stream().limit(MAX_NEIGHBORS).toList(),
            key -> {
              ContextUnits context = graph.findContext(key);
              if (context != null) {
                vertices.add(readVertex(graph, context));
              }
            });
    return vertices;
  }

  private static Vertex readVertex(OwnershipGraph graph, ContextUnits context) {
    return new Vertex(
        graph.getCatalog().describeContext(context.getKey()),
        context.getShard(),
        context.peekHeader().level(),
        !context.openCounter(Dominators.OPEN_COUNT_KEY).isPositive());
  }
}
