package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.ClusterMessage.Join;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects the initial nodes on the first seed, and creates the cluster's first map when an
 * operator asks for it.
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

  private record Candidate(Join join, long lastJoinNs) {}

  private final Environment environment;
  private final FoundingPlan plan;

  /** In the order of their last messages. */
  private final SequencedMap<Address, Candidate> candidates = new LinkedHashMap<>();

  Founder(Environment environment, FoundingPlan plan) {
    this.environment = environment;
    this.plan = plan;
  }

  /** Records that the sender of {@code join} runs and has no map. */
  void addCandidate(Join join) {
    Address address = join.member().address();

    candidates.remove(address);
    if (!join.settings().isEmpty()) {
      candidates.put(address, new Candidate(join, environment.scheduler().getNowNs()));
    }
    if (candidates.size() > FoundingPlan.MAX_NODE_COUNT) {
      candidates.pollFirstEntry();
    }
  }

  /** Returns the first map, or null if the cluster cannot be founded now. */
  @Nullable ClusterMap tryCreateMap() {
    if (findConflict() != null || !hasAllCandidates()) {
      return null;
    }
    long clusterId = environment.random().nextLong(1, Long.MAX_VALUE);
    return CellLayout.createMap(
        clusterId,
        candidates.values().stream()
            .map(Candidate::join)
            .flatMap(join -> join.member().createLoops(join.loopCount()).stream())
            .toList(),
        plan);
  }

  /** Returns the options that prevent founding, or null if there are none. */
  @Nullable String findConflict() {
    if (plan.nodeCount() == 0) {
      return "the first seed "
          + plan.getFounder()
          + " belongs to no cluster, and has no --initial-nodes to found one";
    }
    long nowNs = environment.scheduler().getNowNs();
    candidates.values().removeIf(candidate -> nowNs - candidate.lastJoinNs() > CANDIDATE_TTL_NS);
    List<String> settings = plan.describeSettings();
    return candidates.values().stream()
        .map(Candidate::join)
        .filter(join -> !join.settings().equals(settings))
        .findFirst()
        .map(join ->
            "the initial nodes differ: %s has %s, but the first seed %s has %s"
                .formatted(
                    join.member().address(),
                    describeDifference(join.settings(), settings),
                    plan.getFounder(),
                    describeDifference(settings, join.settings())))
        .orElse(null);
  }

  /** Returns why the cluster has not been founded. */
  String explainDelay() {
    String conflict = findConflict();
    if (conflict != null) {
      return conflict;
    }
    if (hasAllCandidates()) {
      return "the data directory of every initial node is empty. For a new cluster, run 'tenure"
          + " found'; otherwise check --data, its volume and --seeds";
    }
    List<Address> missingSeeds = getMissingSeeds();
    return candidates.size()
        + " of "
        + plan.nodeCount()
        + " initial nodes have started with an empty data directory"
        + (missingSeeds.isEmpty() ? "" : ", without the seeds " + missingSeeds);
  }

  private boolean hasAllCandidates() {
    return candidates.size() >= plan.nodeCount() && getMissingSeeds().isEmpty();
  }

  private static String describeDifference(List<String> settings, List<String> otherSettings) {
    return settings.stream()
        .filter(setting -> !otherSettings.contains(setting))
        .collect(Collectors.joining(" and "));
  }

  private List<Address> getMissingSeeds() {
    return plan.seeds().stream().filter(seed -> !candidates.containsKey(seed)).toList();
  }
}
