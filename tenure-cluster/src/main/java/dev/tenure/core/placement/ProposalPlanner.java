package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Generations;
import dev.tenure.core.map.Member;
import dev.tenure.core.placement.ReplicaReport.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confirms or replaces the founders of each {@linkplain Assignment#isProposed proposed} shard, for
 * one term of the controller. See journal/adding-shards.md.
 *
 * <p>A founder cannot tell a first start from a wiped disk, so it is verified only once all others
 * have answered, and one lost founder blocks the rest. A proposal is therefore <em>confirmed</em>
 * once all founders are verified, or else replaced by one of a later generation, whose founders
 * discard their earlier replicas.
 *
 * <p>The metadata log decides between the two, and founders campaign only after the confirmation.
 * So a replaced generation never has a leader, an entry or a reader, however late a message or a
 * map arrives. No founder skips its verification.
 */
final class ProposalPlanner {
  /** Older nodes would elect at once, and take a replaced proposal for a forced recovery. */
  static final int MIN_CLUSTER_VERSION = 8;

  private static final Logger LOG = LoggerFactory.getLogger(ProposalPlanner.class);
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /** Fewer founders do not survive the loss of one, so they wait longer for another node. */
  private static final int MIN_FOUNDER_COUNT = 3;

  private static final int FALLBACK_FOUNDER_COUNT = 2;
  private static final long FALLBACK_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);

  /** The uptime at which the current proposal of each shard was first seen unverified. */
  private final Map<Integer, Long> startTimesNsByShard = new HashMap<>();

  void planProposals(MapDraft draft, long uptimeNs) {
    ClusterMap map = draft.getMap();
    if (map.getMetadataGeneration() > 0) {
      return; // A map that the recovery lost may have confirmed or replaced any proposal.
    }
    for (int shard : map.getShardIds()) {
      Assignment assignment = map.getAssignment(shard);
      if (!assignment.isProposed()) {
        startTimesNsByShard.remove(shard);
      } else if (countVerifiedFounders(draft, shard) == assignment.replicas().size()) {
        draft.setFounding(shard, assignment.toConfirmedFounding(), "placement.proposals_confirmed");
      } else {
        long waitedNs = uptimeNs - startTimesNsByShard.computeIfAbsent(shard, _ -> uptimeNs);
        if (waitedNs >= TIMEOUT_NS) {
          replaceProposal(
              draft,
              shard,
              waitedNs < FALLBACK_TIMEOUT_NS ? MIN_FOUNDER_COUNT : FALLBACK_FOUNDER_COUNT);
        }
      }
    }
  }

  private static long countVerifiedFounders(MapDraft draft, int shard) {
    Assignment assignment = draft.getMap().getAssignment(shard);
    return draft.getView().getReplicas(shard).stream()
        .filter(report ->
            assignment.isHostedBy(report.node())
                && report.role() != Role.CATCHING_UP
                && Generations.getGeneration(report.term()) == assignment.generation())
        .count();
  }

  private void replaceProposal(MapDraft draft, int shard, int minFounderCount) {
    ClusterMap map = draft.getMap();
    OptionalLong generation =
        Generations.findNextProposalGeneration(map.getAssignment(shard).generation());
    List<Address> founders = chooseFounders(draft, shard);
    if (generation.isPresent()
        && founders.size() >= Math.min(minFounderCount, map.replicationFactor())) {
      LOG.info("The added shard {} has not started, and is founded again on {}", shard, founders);
      Assignment assignment =
          new Assignment(founders, List.of(), 0, map.version() + 1, generation.getAsLong());
      draft.setFounding(shard, assignment.toProposal(), "placement.proposals_replaced");
      startTimesNsByShard.remove(shard);
    }
  }

  /** Keeps the founders that answer, since a new generation also clears a damaged replica. */
  private static List<Address> chooseFounders(MapDraft draft, int shard) {
    List<Member> founders = new ArrayList<>();
    List<Address> droppedFounders = new ArrayList<>();
    for (Member founder : draft.getReplicas(shard)) {
      if (founder.isActive() && draft.getView().isResponsive(founder.address())) {
        founders.add(founder);
      } else {
        droppedFounders.add(founder.address());
      }
    }
    for (int index = 0; index < draft.getMap().replicationFactor(); index++) {
      Address source = index < droppedFounders.size() ? droppedFounders.get(index) : null;
      Member added =
          draft.findDestination(
              shard,
              source,
              founders,
              node -> founders.stream().map(Member::address).noneMatch(node::sharesProcessWith));
      if (added != null && founders.size() < draft.getMap().replicationFactor()) {
        founders.add(added);
      }
    }
    return founders.stream().map(Member::address).toList();
  }
}
