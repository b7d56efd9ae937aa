package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.ownership.DominatorRefresh;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The upkeep of dominators in a graph with shared members, and their use by exclusive events. */
@TenureTest(value = DominatorTest.Part.class, isBalancerEnabled = false)
class DominatorTest {
  @Context
  public static class Part {
    @Id final String id;
    private final List<Part> parts = new ArrayList<>();

    public Part(String id) {
      this.id = id;
    }

    public void addPart(Part part) {
      parts.add(part);
    }

    /** Adds 200 parts, four of which share a new assembly. */
    public void addLayer(String assemblyId) {
      Part assembly = new Part(assemblyId);
      for (int index = 0; index < 200; index++) {
        parts.add(new Part(id + "-" + index));
        if (index % 66 == 0) {
          parts.getLast().addPart(assembly);
        }
      }
    }

    public int countParts() {
      return parts.size();
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;

  DominatorTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
  }

  @Test
  void adoptionWalksSharedDescendantsOnce() {
    int layerCount = 5;
    Ref<Part> top = client.create(Part::new, "assembly0");
    for (int layer = 0; layer < layerCount; layer++) {
      client.call(Ref.of(Part.class, "assembly" + layer), Part::addLayer, "assembly" + (layer + 1));
    }

    client.call(client.create(Part::new, "product"), Part::addPart, asContext(top));

    cluster.checkInvariants();
    int minEventCount = layerCount * 200 / DominatorRefresh.MAX_TASKS_PER_EVENT;
    assertThat(cluster.getCounters().get("outbox.started_events")).isLessThan(3L * minEventCount);
  }

  @Test
  void exclusiveEventsQueueAtTheCurrentDominator() {
    Ref<Part> root = client.create(Part::new, "root");
    Ref<Part> first = client.create(Part::new, "first");
    Ref<Part> second = client.create(Part::new, "second");
    Part member = asContext(client.create(Part::new, "member"));
    client.call(root, Part::addPart, asContext(first));
    client.call(root, Part::addPart, asContext(second));
    client.call(first, Part::addPart, member);
    assertThat(collectAdmissionQueues(first)).containsExactly(getAdmissionQueue(first));

    client.call(second, Part::addPart, member);
    cluster.runUntilSettled();

    assertThat(collectAdmissionQueues(first)).containsExactly(getAdmissionQueue(root));
  }

  /**
   * Returns where exclusive events for {@code target} queue, with each shard as the coordinator.
   */
  private Set<ContextKey> collectAdmissionQueues(Ref<Part> target) {
    Set<ContextKey> queues = new HashSet<>();
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      cluster
          .awaitLeader(shard)
          .getShardHost()
          .getLeader(shard)
          .getLeaderTerm()
          .getAccessTable()
          .addObserver(claims -> queues.add(claims.context()));
    }
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      client.withShard(shard).withExclusiveAdmission().call(target, Part::countParts);
    }
    queues.removeIf(context -> context.getClassId() != getAdmissionQueue(target).getClassId());
    return queues;
  }

  private static ContextKey getAdmissionQueue(Ref<Part> dominator) {
    return SystemContexts.createAdmissionQueue(StoredNames.getContextKey(dominator));
  }
}
