package dev.tenure.core.placement;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of the diagnosed nodes are avoided, and for how long. A verdict applies to all
 * loops of a node. The leader of the metadata group edits its table. Other nodes hold copies, so
 * its successor continues from the same state.
 */
final class VerdictTable {
  private static final int NODES_PER_SLOT = 5;
  private static final long MIN_BACKOFF_NS = SECONDS.toNanos(5);
  private static final long MAX_BACKOFF_NS = MINUTES.toNanos(5);

  /** The return of its leaders gains less than a relapse costs, if a node's fault is mild. */
  private static final int MILD_BACKOFF_FACTOR = 8;

  /** A node without a diagnosis for this long starts again at the minimum backoff. */
  private static final long VERDICT_TTL_NS = 2 * MAX_BACKOFF_NS;

  private final Map<Address, Verdict> verdicts = new TreeMap<>();
  private final AvoidanceHistory history = new AvoidanceHistory();

  @Nullable Verdict findVerdict(Address node) {
    return verdicts.get(node.getProcess());
  }

  boolean isAvoided(Address node, long nowNs) {
    Verdict verdict = findVerdict(node);
    return verdict != null && verdict.isAvoided(nowNs);
  }

  List<Verdict> listVerdicts() {
    return List.copyOf(verdicts.values());
  }

  void replaceVerdicts(List<Verdict> newVerdicts, long nowNs) {
    verdicts.clear();
    newVerdicts.forEach(verdict -> putVerdict(verdict, nowNs));
  }

  /**
   * Records {@code diagnoses}, and avoids the worst of them, up to a fifth of the nodes of {@code
   * map}.
   */
  void recordDiagnoses(List<Diagnosis> diagnoses, ClusterMap map, long nowNs) {
    verdicts.values().removeIf(verdict -> nowNs - verdict.timeNs() > VERDICT_TTL_NS);
    for (Diagnosis diagnosis : diagnoses) {
      Verdict old = verdicts.get(diagnosis.node());
      boolean isAvoided = isAvoided(diagnosis.node(), nowNs);
      long backoffNs = old == null ? 0 : old.backoffNs();
      if (old != null && isAvoided && old.isDegraded(nowNs) && diagnosis.isMild()) {
        // A mild symptom fades without leaders or load, so the longer it lasts, the less its
        // absence proves.
        backoffNs = Math.min(backoffNs + nowNs - old.timeNs(), MAX_BACKOFF_NS);
      }
      putVerdict(new Verdict(diagnosis, nowNs, backoffNs, isAvoided), nowNs);
    }
    List<Verdict> candidates =
        verdicts.values().stream()
            .filter(verdict -> verdict.timeNs() == nowNs && !verdict.hasSlot())
            .sorted(Comparator.comparingInt(verdict -> -verdict.diagnosis().delayUs()))
            .toList();
    int slotCount = Math.max(1, map.getActiveProcesses().size() / NODES_PER_SLOT);
    for (Verdict candidate : candidates) {
      if (!history.isExceptional(candidate.diagnosis(), slotCount, nowNs)) {
        continue;
      }
      List<Verdict> holders =
          verdicts.values().stream().filter(verdict -> verdict.isAvoided(nowNs)).toList();
      List<Verdict> rivals =
          holders.stream().filter(holder -> wouldPileUp(candidate, holder, map)).toList();
      if (rivals.isEmpty()
          ? tryFreeSlot(candidate.diagnosis(), holders, slotCount, nowNs)
          : tryFreeSlot(candidate.diagnosis(), rivals, 1, nowNs)) {
        long backoffNs =
            Math.clamp(
                (candidate.diagnosis().isMild() ? MILD_BACKOFF_FACTOR : 2) * candidate.backoffNs(),
                MIN_BACKOFF_NS,
                MAX_BACKOFF_NS);
        putVerdict(new Verdict(candidate.diagnosis(), nowNs, backoffNs, true), nowNs);
      }
    }
  }

  private void putVerdict(Verdict verdict, long nowNs) {
    verdicts.put(verdict.getNode(), verdict);
    if (verdict.hasSlot() && verdict.isDegraded(nowNs)) {
      history.recordDiagnosis(verdict.diagnosis(), nowNs);
    }
  }

  /**
   * Returns whether avoiding both nodes would leave most shards of {@code candidate} a single
   * replica, which then leads a whole cell. That is worse than a lack of CPU, but not than a faulty
   * link.
   */
  private static boolean wouldPileUp(Verdict candidate, Verdict holder, ClusterMap map) {
    if (candidate.diagnosis().delayUs() >= Diagnosis.PACKET_LOSS_DELAY_US) {
      return false;
    }
    List<Assignment> hosted =
        map.assignments().stream()
            .filter(assignment -> assignment.findReplicaIn(candidate.getNode()) != null)
            .toList();
    long crowdedCount =
        hosted.stream()
            .filter(assignment ->
                assignment.replicas().size() <= 3
                    && assignment.findReplicaIn(holder.getNode()) != null)
            .count();
    return 2 * crowdedCount > hosted.size();
  }

  private boolean tryFreeSlot(
      Diagnosis candidate, List<Verdict> holders, int slotCount, long nowNs) {
    if (holders.size() < slotCount) {
      return true;
    }
    Verdict evicted =
        holders.stream()
            .filter(holder -> canEvict(candidate, holder, nowNs))
            .min(
                Comparator.comparingLong((Verdict holder) -> holder.timeNs() - nowNs)
                    .thenComparingInt(holder -> holder.diagnosis().delayUs()))
            .orElse(null);
    if (evicted != null) {
      verdicts.put(
          evicted.getNode(),
          new Verdict(evicted.diagnosis(), evicted.timeNs(), evicted.backoffNs(), false));
    }
    return evicted != null && holders.size() == slotCount;
  }

  /**
   * Stalls may follow the load to the next leader, so they displace a node only after the minimum
   * backoff, or if they are far worse. A faulty link displaces any node that is only backing off.
   */
  private static boolean canEvict(Diagnosis candidate, Verdict holder, long nowNs) {
    long ageNs = nowNs - holder.timeNs();
    return candidate.delayUs() >= Diagnoser.MIN_DELAY_RATIO * holder.diagnosis().delayUs()
        || ageNs >= MIN_BACKOFF_NS
        || (ageNs > 0 && candidate.delayUs() >= Diagnosis.PACKET_LOSS_DELAY_US);
  }
}
