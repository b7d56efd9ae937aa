package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.placement.ClusterMessage.Join;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects the initial nodes on the first seed, and creates the cluster's first map.
 *
 * <p>Only a node that has no map sends a {@link Join}, and founding needs one from every seed and
 * from as many initial nodes as the plan names. A first seed that has lost its disk therefore
 * cannot found a second cluster while any other initial node keeps its own. Nodes added later never
 * count.
 */
final class Founder {
  /**
   * A node that stopped asking is left out, since a shard starts only when all its founders run.
   */
  private static final long CANDIDATE_TTL_NS = TimeUnit.SECONDS.toNanos(10);

  private record Candidate(Member member, long lastJoinNs) {}

  private final Environment environment;
  private final FoundingPlan plan;
  private final String description;

  /** In the order of their last messages. */
  private final SequencedMap<Address, Candidate> candidates = new LinkedHashMap<>();

  Founder(Environment environment, FoundingPlan plan) {
    this.environment = environment;
    this.plan = plan;
    this.description = plan.getDescription();
  }

  /** Records {@code join}, and returns the first map if the cluster can now be founded. */
  @Nullable ClusterMap addCandidate(Join join) {
    if (plan.nodeCount() == 0 || !join.plan().equals(description)) {
      return null;
    }
    long nowNs = environment.scheduler().getNowNs();
    candidates.putLast(join.member().address(), new Candidate(join.member(), nowNs));
    while (candidates.size() > FoundingPlan.MAX_NODE_COUNT
        || nowNs - candidates.sequencedValues().getFirst().lastJoinNs() > CANDIDATE_TTL_NS) {
      candidates.pollFirstEntry();
    }
    if (candidates.size() < plan.nodeCount() || !getMissingSeeds().isEmpty()) {
      return null;
    }
    long clusterId = environment.random().nextLong(1, Long.MAX_VALUE);
    return InitialLayout.createMap(
        clusterId, candidates.values().stream().map(Candidate::member).toList(), plan);
  }

  /** Returns why {@link #addCandidate} returned no map for {@code join}. */
  String explainDelay(Join join) {
    if (plan.nodeCount() == 0) {
      return "the first seed "
          + plan.getFounder()
          + " belongs to no cluster, and has no initial node count to found one";
    }
    if (!join.plan().isEmpty() && !join.plan().equals(description)) {
      return "the settings of this node ("
          + join.plan()
          + ") differ from those of the first seed ("
          + description
          + ")";
    }
    List<Address> missingSeeds = getMissingSeeds();
    return "waiting to found the cluster: "
        + candidates.size()
        + " of "
        + plan.nodeCount()
        + " initial nodes have started with an empty data directory"
        + (missingSeeds.isEmpty() ? "" : ", without the seeds " + missingSeeds);
  }

  private List<Address> getMissingSeeds() {
    return plan.seeds().stream().filter(seed -> !candidates.containsKey(seed)).toList();
  }
}
