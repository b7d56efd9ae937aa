package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.placement.HealthReport.LinkFault;
import dev.tenure.core.placement.HealthReport.StallWindow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares the nodes' {@link HealthReport}s, and names the nodes that are much worse than the rest.
 * A symptom that most nodes share names none, since no handover would help. Each loop reports, and
 * its node has the symptoms of its worst loop.
 */
final class Diagnoser {
  /** A node's stalls count if they are this many times those of the median node. */
  static final int MIN_DELAY_RATIO = 4;

  /** The short window needs more, since a machine that is short of CPU starves nodes in turn. */
  private static final int MIN_SHORT_DELAY_RATIO = 2 * MIN_DELAY_RATIO;

  /** A median over seconds has less noise than the windows' means, so a lower ratio suffices. */
  private static final int MIN_CORE_WAIT_RATIO = 3;

  /** A wait this long also occurs beside idle cores. */
  private static final int NORMAL_CORE_WAIT_US = 80;

  /** Fewer gaps than this are isolated interruptions. */
  private static final int MIN_LOSSY_GAP_COUNT = 3;

  private static final int MAX_NAMED_PEER_COUNT = 3;

  /**
   * A link with gaps. It is faulty only if both ends observe them, which a dead, paused or busy
   * node does not.
   */
  private record Link(Address first, Address second, int gapCount, boolean isCut) {
    boolean hasEnd(Address node) {
      return first.equals(node) || second.equals(node);
    }

    Stream<Address> getEnds() {
      return Stream.of(first, second);
    }
  }

  private final SortedMap<Address, HealthReport> reports;
  private final int nodeCount;
  private final Predicate<Address> isAvoided;
  private final Map<Address, Diagnosis> diagnoses = new TreeMap<>();

  private Diagnoser(
      SortedMap<Address, HealthReport> reports, int nodeCount, Predicate<Address> isAvoided) {
    this.reports = reports;
    this.nodeCount = nodeCount;
    this.isAvoided = isAvoided;
  }

  /** Returns the worst diagnosis of each node that has one, among {@code nodeCount} nodes. */
  static List<Diagnosis> diagnoseNodes(
      SortedMap<Address, HealthReport> reports, int nodeCount, Predicate<Address> isAvoided) {
    Diagnoser diagnoser = new Diagnoser(reports, nodeCount, isAvoided);
    diagnoser.addMinority(diagnoser.diagnoseListeners());
    diagnoser.addMinority(diagnoser.diagnoseLinks());
    diagnoser.addMinority(diagnoser.diagnoseStalls(0, MIN_SHORT_DELAY_RATIO));
    diagnoser.addMinority(diagnoser.diagnoseStalls(1, MIN_DELAY_RATIO));
    diagnoser.addMinority(diagnoser.diagnoseCoreWaits());
    return List.copyOf(diagnoser.diagnoses.values());
  }

  private void addMinority(List<Diagnosis> candidates) {
    if (2 * candidates.size() <= nodeCount) {
      candidates.forEach(diagnosis -> diagnoses.putIfAbsent(diagnosis.node(), diagnosis));
    }
  }

  private List<Diagnosis> diagnoseListeners() {
    return reports.values().stream()
        .filter(HealthReport::isUnreachable)
        .map(report -> report.node().getProcess())
        .distinct()
        .map(node ->
            new Diagnosis(
                node, "its peers or clients cannot connect to it", Diagnosis.UNREACHABLE_DELAY_US))
        .toList();
  }

  private List<Diagnosis> diagnoseStalls(int windowIndex, int minRatio) {
    // A longer window has less noise, so a median that it finds higher is the better estimate.
    int medianUs = 0;
    for (int index = windowIndex; index < StallMeter.WINDOW_COUNT; index++) {
      medianUs = Math.max(medianUs, computeMedianStallUs(index));
    }
    List<Diagnosis> found = new ArrayList<>();
    for (Map.Entry<Address, StallWindow> worst : findWorstWindows(windowIndex).entrySet()) {
      StallWindow window = worst.getValue();
      if (window.isSustained() && window.meanStallUs() >= minRatio * medianUs) {
        String cause =
            "its timers fire %d ms late on average, because its process is paused or short of CPU"
                .formatted(Math.ceilDiv(window.meanStallUs(), 1000));
        found.add(new Diagnosis(worst.getKey(), cause, window.meanStallUs()));
      }
    }
    return found;
  }

  /**
   * Compares only the nodes under load, since a scheduler wakes an idle loop at once. An avoided
   * node has less work, and so stays diagnosed at a lower ratio.
   */
  private List<Diagnosis> diagnoseCoreWaits() {
    SortedMap<Address, Integer> waitsUs = new TreeMap<>();
    for (HealthReport report : reports.values()) {
      if (report.coreWaitUs() > 0) {
        waitsUs.merge(report.node().getProcess(), report.coreWaitUs(), Math::max);
      }
    }
    int loadedMedianUs =
        waitsUs.values().stream().sorted().skip(waitsUs.size() / 2).findFirst().orElse(0);
    // Long stalls that most nodes have reach the medians of their ticks at different times.
    int medianUs = Math.max(Math.max(loadedMedianUs, computeMedianStallUs(0)), NORMAL_CORE_WAIT_US);
    List<Diagnosis> found = new ArrayList<>();
    waitsUs.forEach((node, waitUs) -> {
      if (waitUs >= (MIN_CORE_WAIT_RATIO - (isAvoided.test(node) ? 1 : 0)) * medianUs) {
        String cause =
            "its event loops wait %d microseconds for a core, and those of most nodes at most %d"
                .formatted(waitUs, medianUs);
        found.add(new Diagnosis(node, cause, waitUs));
      }
    });
    return found;
  }

  /** A node without a report has no stalls. */
  private int computeMedianStallUs(int windowIndex) {
    return findWorstWindows(windowIndex).values().stream()
        .map(StallWindow::meanStallUs)
        .sorted(Comparator.reverseOrder())
        .skip(nodeCount / 2)
        .findFirst()
        .orElse(0);
  }

  private SortedMap<Address, StallWindow> findWorstWindows(int windowIndex) {
    SortedMap<Address, StallWindow> windows = new TreeMap<>();
    for (HealthReport report : reports.values()) {
      windows.merge(
          report.node().getProcess(),
          getWindow(report, windowIndex),
          BinaryOperator.maxBy(Comparator.comparingInt(StallWindow::meanStallUs)));
    }
    return windows;
  }

  private boolean leadsHotShard(Address node) {
    return reports.values().stream()
        .anyMatch(report -> report.leadsHotShard() && report.node().sharesProcessWith(node));
  }

  private static StallWindow getWindow(HealthReport report, int index) {
    return report.stallWindows().isEmpty()
        ? new StallWindow(0, false)
        : report.stallWindows().get(index);
  }

  /**
   * Only leaders run events, so a faulty link is harmless once one of its ends leads nothing. This
   * is a greedy vertex cover. The end with the most links that have gaps comes first, then one that
   * is already avoided, then one whose handover is cheap.
   */
  private List<Diagnosis> diagnoseLinks() {
    List<Link> links = mergeLinksByProcess(findLinks());
    List<Diagnosis> found = new ArrayList<>();
    while (links.stream().anyMatch(Diagnoser::isFaulty)) {
      Map<Address, Long> linkCounts =
          links.stream()
              .flatMap(Link::getEnds)
              .collect(Collectors.groupingBy(end -> end, Collectors.counting()));
      Address node =
          Collections.max(
              links.stream().filter(Diagnoser::isFaulty).flatMap(Link::getEnds).toList(),
              Comparator.<Address, Long>comparing(end -> linkCounts.getOrDefault(end, 0L))
                  .thenComparing(isAvoided::test)
                  .thenComparing(end -> !leadsHotShard(end))
                  .thenComparing(Comparator.naturalOrder()));
      List<Link> faultyLinks =
          links.stream().filter(link -> link.hasEnd(node) && isFaulty(link)).toList();
      links.removeIf(link -> link.hasEnd(node));
      if (2 * links.stream().flatMap(Link::getEnds).distinct().count() > nodeCount) {
        return List.of();
      }
      found.add(describeLinks(node, faultyLinks));
    }
    return found;
  }

  private List<Link> findLinks() {
    List<Link> links = new ArrayList<>();
    for (HealthReport report : reports.values()) {
      for (LinkFault fault : report.linkFaults()) {
        HealthReport peerReport = reports.get(fault.peer());
        LinkFault reverse = peerReport == null ? null : peerReport.findLinkFault(report.node());
        if (reverse == null) {
          // The other end's report may be late. Until then the link is not faulty, but not clean.
          if (fault.gapCount() > 1) {
            links.add(new Link(report.node(), fault.peer(), 1, false));
          }
        } else if (report.node().compareTo(fault.peer()) < 0) {
          links.add(
              new Link(
                  report.node(),
                  fault.peer(),
                  Math.ceilDiv(fault.gapCount() + reverse.gapCount(), 2),
                  fault.isSilent() && reverse.isSilent()));
        }
      }
    }
    return links;
  }

  /**
   * Returns the worst of the {@code loopLinks} between each two nodes, as a link of those nodes.
   */
  private static List<Link> mergeLinksByProcess(List<Link> loopLinks) {
    Map<Set<Address>, Link> links = new LinkedHashMap<>();
    for (Link link : loopLinks) {
      if (!link.first().sharesProcessWith(link.second())) {
        Address first = link.first().getProcess();
        Address second = link.second().getProcess();
        links.merge(
            Set.of(first, second),
            new Link(first, second, link.gapCount(), link.isCut()),
            BinaryOperator.maxBy(
                Comparator.comparing(Diagnoser::isFaulty).thenComparingInt(Link::gapCount)));
      }
    }
    return new ArrayList<>(links.values());
  }

  private static boolean isFaulty(Link link) {
    return link.isCut() || link.gapCount() >= MIN_LOSSY_GAP_COUNT;
  }

  private static Diagnosis describeLinks(Address node, List<Link> links) {
    String peers =
        links.stream()
                .flatMap(Link::getEnds)
                .filter(end -> !end.equals(node))
                .limit(MAX_NAMED_PEER_COUNT)
                .map(Address::toString)
                .collect(Collectors.joining(", "))
            + (links.size() > MAX_NAMED_PEER_COUNT ? " and others" : "");
    // A link that has had earlier gaps is in a long retransmission timeout.
    return links.stream().allMatch(link -> link.isCut() && link.gapCount() == 1)
        ? new Diagnosis(node, "it is cut off from " + peers, Diagnosis.UNREACHABLE_DELAY_US)
        : new Diagnosis(
            node, "packets are lost between it and " + peers, Diagnosis.PACKET_LOSS_DELAY_US);
  }
}
