package dev.tenure.core.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Turns reports into verdicts and announces them, for one term of the metadata group's leader. */
final class HealthArbiter {
  /** Covers a report that a lossy link delays, and two that go to a dead relay. */
  private static final long REPORT_TTL_NS = MILLISECONDS.toNanos(1_500);

  /** A mild delay takes seconds to measure, so the nodes notice a shared one at different times. */
  private static final long SLOW_CONFIRMATION_NS = MILLISECONDS.toNanos(1_200);

  private record TimedReport(HealthReport report, long timeNs) {}

  private final MapService maps;
  private final VerdictTable table;
  private final long term;
  private final Map<Address, TimedReport> reports = new HashMap<>();
  private final Map<Address, Long> onsetTimesNs = new HashMap<>();
  private long sequenceNumber;
  private long lastAnnouncementNs;

  HealthArbiter(MapService maps, VerdictTable table, long term, long nowNs) {
    this.maps = maps;
    this.table = table;
    this.term = term;
    this.lastAnnouncementNs = nowNs;
  }

  long getTerm() {
    return term;
  }

  void recordReport(HealthReport report, long nowNs) {
    reports.put(report.node(), new TimedReport(report, nowNs));
  }

  void updateVerdicts(ClusterMap map, long nowNs) {
    reports
        .values()
        .removeIf(timed -> !timed.report().hasSymptoms() || nowNs - timed.timeNs() > REPORT_TTL_NS);
    if (reports.isEmpty()) {
      onsetTimesNs.clear();
      return;
    }
    SortedMap<Address, HealthReport> currentReports = new TreeMap<>();
    reports.forEach((node, timed) -> currentReports.put(node, timed.report()));
    int nodeCount = map.getActiveProcesses().size();
    List<Diagnosis> diagnoses =
        confirmDiagnoses(
            Diagnoser.diagnoseNodes(
                currentReports, nodeCount, node -> table.isAvoided(node, nowNs)),
            nowNs);
    if (diagnoses.isEmpty()) {
      return;
    }
    List<Address> previouslyAvoided = listAvoidedNodes(nowNs);
    table.recordDiagnoses(diagnoses, map, nowNs);
    if (!listAvoidedNodes(nowNs).equals(previouslyAvoided)
        || nowNs - lastAnnouncementNs >= HealthService.REPORT_INTERVAL_NS) {
      announceVerdicts(map, nowNs);
    }
  }

  /**
   * Keeps the diagnoses that have held for one report interval, or longer if they are mild. By then
   * the other nodes have reported too, if the symptom began on all of them at once.
   */
  private List<Diagnosis> confirmDiagnoses(List<Diagnosis> diagnoses, long nowNs) {
    onsetTimesNs.keySet().retainAll(diagnoses.stream().map(Diagnosis::node).toList());
    return diagnoses.stream()
        .filter(diagnosis ->
            nowNs - onsetTimesNs.computeIfAbsent(diagnosis.node(), _ -> nowNs)
                    >= (diagnosis.isMild()
                        ? SLOW_CONFIRMATION_NS
                        : HealthService.REPORT_INTERVAL_NS)
                || table.isAvoided(diagnosis.node(), nowNs))
        .toList();
  }

  private List<Address> listAvoidedNodes(long nowNs) {
    return table.listVerdicts().stream()
        .filter(verdict -> verdict.isAvoided(nowNs))
        .map(Verdict::getNode)
        .toList();
  }

  private void announceVerdicts(ClusterMap map, long nowNs) {
    lastAnnouncementNs = nowNs;
    SortedSet<Address> recipients =
        new TreeSet<>(map.getAssignment(ClusterMap.METADATA_SHARD).getHosts());
    for (Verdict verdict : table.listVerdicts()) {
      // An evicted node is told too, for as long as its own copy would have it avoided.
      if (verdict.isDegraded(nowNs) || nowNs - verdict.timeNs() < verdict.backoffNs()) {
        for (Member loop : map.getLoops(verdict.getNode())) {
          recipients.add(loop.address());
          recipients.addAll(map.getPeers(loop.address()));
        }
      }
    }
    recipients.remove(maps.getSelf().address());
    List<Verdict> verdicts =
        table.listVerdicts().stream().map(verdict -> verdict.shiftTime(-nowNs)).toList();
    maps.sendToAll(
        recipients, new ClusterMessage.Verdicts(term, ++sequenceNumber, verdicts, false));
  }
}
