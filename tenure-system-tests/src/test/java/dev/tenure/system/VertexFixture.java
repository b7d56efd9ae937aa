package dev.tenure.system;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.chaos.ChaosCluster;
import dev.tenure.chaos.Polling;
import dev.tenure.core.environment.Address;
import dev.tenure.server.fault.Gauge;
import dev.tenure.server.fault.NodeFault;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.topology.ClusterStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/** Places vertices on chosen nodes, and observes the events that run on them. */
record VertexFixture(ChaosCluster cluster) {
  /** Creates {@code count} vertices, each on a shard that a different node leads. */
  List<Ref<Vertex>> createVertices(int count) throws IOException {
    ClusterStatus status =
        cluster.awaitStatus(
            "every shard has its preferred leader",
            current -> current.map().getShardIds().stream().allMatch(current::hasPreferredLeader));
    Map<Address, Integer> shardsByLeader = new TreeMap<>();
    for (int shard = 0; shard < status.map().getShardCount(); shard++) {
      shardsByLeader.putIfAbsent(status.findLeader(shard).node(), shard);
    }
    assertThat(shardsByLeader).hasSizeGreaterThanOrEqualTo(count);
    List<String> ids =
        shardsByLeader.values().stream()
            .limit(count)
            .map(shard -> cluster.getLocator().generateId(Vertex.class, shard))
            .toList();
    return cluster
        .getRetrier()
        .callForEach(ids, id -> cluster.getClient().submitCreate(Vertex::new, id));
  }

  /** Returns a chain of which the head's node caches nothing, with all fetch results held. */
  List<Ref<Vertex>> createChainAndHoldFetches(int length) throws IOException {
    cluster.setFaultsOnAllNodes(NodeFault.DROP_CACHE_PAGES);
    List<Ref<Vertex>> chain = createChain(length);
    cluster.setFaultsOnAllNodes(NodeFault.HOLD_FETCH_RESULTS);
    return chain;
  }

  /** The members coordinate these events, so they add nothing to the cache of the head's node. */
  List<Ref<Vertex>> createChain(int length) throws IOException {
    List<Ref<Vertex>> chain = createVertices(length);
    for (List<Ref<Vertex>> edge : chain.stream().gather(Gatherers.windowSliding(2)).toList()) {
      cluster
          .getRetrier()
          .callWithRetries(() ->
              cluster
                  .getClient()
                  .submit(edge.getFirst(), Vertex::setNext, asContext(edge.getLast())));
    }
    awaitQuiescence();
    return chain;
  }

  LocalNode findLeader(Ref<Vertex> vertex) throws IOException {
    int shard = cluster.getLocator().locateContext("Vertex/" + vertex.getId());
    return cluster.getProcesses().getNode(cluster.awaitHealth().findLeader(shard).node());
  }

  void addMember(Ref<Vertex> owner, Ref<Vertex> member) {
    cluster
        .getRetrier()
        .callWithRetries(
            () -> cluster.getClient().submit(owner, Vertex::addMember, asContext(member)));
  }

  List<Long> readValues(List<Ref<Vertex>> vertices) {
    return cluster
        .getRetrier()
        .callForEach(vertices, vertex -> cluster.getClient().submit(vertex, Vertex::getValue));
  }

  /** Waits until the dominators are up to date and no event holds access. */
  void awaitQuiescence() throws IOException {
    for (Gauge gauge :
        List.of(Gauge.OUTBOX_BYTES, Gauge.DECISION_RECORDS, Gauge.ACCESSED_CONTEXTS)) {
      Polling.waitUntil(gauge + " is 0", () -> cluster.sumGauge(gauge) == 0);
    }
  }

  long sumCounter(String name) throws IOException {
    ClusterStatus status =
        cluster.awaitStatus(
            "every node answers", current -> current.nodes().size() == TestCluster.NODE_COUNT);
    return status.sumCounters().getOrDefault(name, 0L);
  }
}
