package dev.tenure.core.ownership;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;

/**
 * The ownership graph around one context, for operators.
 *
 * @param dominator the name of the center's dominator; empty for the implicit root
 * @param hasMoreOwners whether the center has more owners than are listed
 */
public record Neighborhood(
    Vertex center,
    List<Vertex> owners,
    List<Vertex> members,
    String dominator,
    boolean hasMoreOwners) {
  private static final int MAX_OWNER_COUNT = 49;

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

  /** Reads the neighborhood of {@code center}, which exists, with {@code members} below it. */
  public static Neighborhood readAround(
      OwnershipGraph graph, ContextUnits center, List<ContextKey> members) {
    List<ContextKey> owners = graph.readOwners(center, MAX_OWNER_COUNT + 1);
    ContextKey dominator =
        Dominators.findDominator(graph.getTransaction().getView(), center.getKey());
    return new Neighborhood(
        readVertex(graph, center),
        readVertices(graph, owners.stream().limit(MAX_OWNER_COUNT).toList()),
        readVertices(graph, members),
        dominator == null ? "" : graph.getCatalog().describeContext(dominator),
        owners.size() > MAX_OWNER_COUNT);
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
        .writeBoolean(hasMoreOwners)
        .toByteArray();
  }

  private static List<Vertex> readVertices(OwnershipGraph graph, List<ContextKey> keys) {
    List<Vertex> vertices = new ArrayList<>();
    graph
        .getTransaction()
        .forEachBatchingMisses(
            keys,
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
        context.readLevel(),
        !context.openCounter(Dominators.OPEN_COUNT_KEY).isPositive());
  }
}
