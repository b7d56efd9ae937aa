package dev.tenure.core.placement;

import dev.tenure.core.map.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Scores how much the replicas of one shard would lose to a single failure. The <em>overlap</em> of
 * a set of members is the sum over its pairs, and 0 if no two share a machine or a zone.
 */
final class FailureDomains {
  private static final int SHARED_ZONE = 1;

  /** More than the zone overlap of the ten pairs among five replicas. */
  private static final int SHARED_MACHINE = 16;

  private FailureDomains() {}

  /** Returns the overlap that {@code candidate} would add to {@code replicas}. */
  static int getAddedOverlap(List<Member> replicas, Member candidate) {
    int overlap = 0;
    for (Member replica : replicas) {
      if (replica.machine().equals(candidate.machine())) {
        overlap += SHARED_MACHINE;
      }
      if (!candidate.zone().isEmpty() && replica.zone().equals(candidate.zone())) {
        overlap += SHARED_ZONE;
      }
    }
    return overlap;
  }

  static int getOverlap(List<Member> replicas) {
    int overlap = 0;
    for (int index = 1; index < replicas.size(); index++) {
      overlap += getAddedOverlap(replicas.subList(0, index), replicas.get(index));
    }
    return overlap;
  }

  /**
   * Returns the overlap of {@code replicaCount} replicas that are picked greedily from {@code
   * members}.
   */
  static int getAttainableOverlap(List<Member> members, int replicaCount) {
    List<Member> candidates = new ArrayList<>(members);
    List<Member> replicas = new ArrayList<>();
    while (replicas.size() < replicaCount && !candidates.isEmpty()) {
      Member next =
          Collections.min(
              candidates, Comparator.comparingInt(member -> getAddedOverlap(replicas, member)));
      candidates.remove(next);
      replicas.add(next);
    }
    return getOverlap(replicas);
  }
}
