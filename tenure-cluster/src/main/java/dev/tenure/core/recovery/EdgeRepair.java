package dev.tenure.core.recovery;

import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.backup.RecoveryTarget.Location;
import dev.tenure.core.backup.RecoveryTarget.Write;
import dev.tenure.core.backup.ReferenceCounts;
import dev.tenure.core.backup.ReferenceCounts.Edge;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.ownership.OwnershipEdge;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Removes the references that a member on a fenced shard records, but that its owner's fields lack.
 * No event could remove them, so the member could never be deleted.
 */
final class EdgeRepair {
  private final RecoverySession session;

  EdgeRepair(RecoverySession session) {
    this.session = session;
  }

  /** Returns the writes that repair {@code edges}, whose members live on {@code memberShard}. */
  Map<Edge, Write> planWrites(int memberShard, List<Edge> edges) throws IOException {
    Map<Edge, Integer> referenceCounts = countReferences(edges);
    List<Location> locations =
        edges.stream()
            .map(edge -> new Location(edge.member(), UnitKeys.createOwnerKey(edge.owner())))
            .toList();
    List<Optional<byte[]>> values = session.readUnits(memberShard, locations);
    Map<Edge, Write> writes = new LinkedHashMap<>();
    for (int index = 0; index < edges.size(); index++) {
      int referenceCount = referenceCounts.getOrDefault(edges.get(index), ReferenceCounts.UNKNOWN);
      byte[] value = values.get(index).orElse(null);
      if (value != null && referenceCount != ReferenceCounts.UNKNOWN) {
        OwnershipEdge stored = OwnershipEdge.decode(value);
        if (referenceCount < stored.referenceCount()) {
          writes.put(
              edges.get(index),
              new Write(locations.get(index), value, stored.encodeWithCount(referenceCount)));
        }
      }
    }
    return writes;
  }

  private Map<Edge, Integer> countReferences(List<Edge> edges) throws IOException {
    Map<Edge, Integer> counts = new HashMap<>();
    Map<Integer, List<Edge>> edgesByHashShard =
        edges.stream()
            .collect(
                Collectors.groupingBy(
                    edge -> session.getShardLayout().getHashShard(edge.owner()),
                    TreeMap::new,
                    Collectors.toList()));
    Map<Integer, List<Edge>> edgesByHomeShard = new TreeMap<>();
    for (Map.Entry<Integer, List<Edge>> group : edgesByHashShard.entrySet()) {
      List<Optional<byte[]>> headers =
          session.readUnits(
              group.getKey(),
              group.getValue().stream()
                  .map(edge -> new Location(edge.owner(), UnitKeys.HEADER))
                  .toList());
      for (int index = 0; index < headers.size(); index++) {
        Edge edge = group.getValue().get(index);
        byte[] header = headers.get(index).orElse(null);
        if (header == null) {
          counts.put(edge, 0);
        } else {
          edgesByHomeShard
              .computeIfAbsent(Header.findHomeShard(group.getKey(), header), _ -> new ArrayList<>())
              .add(edge);
        }
      }
    }
    for (Map.Entry<Integer, List<Edge>> group : edgesByHomeShard.entrySet()) {
      counts.putAll(countOnShard(group.getKey(), group.getValue()));
    }
    return counts;
  }

  private Map<Edge, Integer> countOnShard(int ownerShard, List<Edge> edges) throws IOException {
    Map<Edge, Integer> counts = new HashMap<>();
    while (counts.size() < edges.size()) {
      List<Edge> remainingEdges = edges.subList(counts.size(), edges.size());
      session
          .runOnShard(
              RecoveryTarget.COUNT_REFERENCES,
              ownerShard,
              writer -> writer.writeList(remainingEdges, Edge::writeTo))
          .readList(ByteReader::readInt)
          .forEach(count -> counts.put(edges.get(counts.size()), count));
    }
    return counts;
  }
}
