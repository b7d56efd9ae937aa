package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import dev.tenure.core.placement.ClusterMessage.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the controller's polls and their answers into a {@link ClusterView}. */
final class ClusterMonitor {
  /**
   * In a large cluster one sweep can exceed the timeout, and one lost poll must not fail a node.
   */
  private static final int MIN_UNANSWERED_POLLS = 3;

  /** What is known about one member. */
  private static final class History {
    long lastReportNs;
    int unansweredPollCount;
    @Nullable Report lastReport;

    History(long nowNs) {
      lastReportNs = nowNs;
    }
  }

  private final Map<Address, History> histories = new LinkedHashMap<>();
  private final Map<Integer, RateEstimator> rateEstimators = new HashMap<>();

  void recordPoll(Address node, long nowNs) {
    histories.computeIfAbsent(node, _ -> new History(nowNs)).unansweredPollCount++;
  }

  void recordReport(Report report, long nowNs) {
    History history = histories.get(report.member().address());
    if (history == null) {
      return;
    }
    history.lastReportNs = nowNs;
    history.unansweredPollCount = 0;
    history.lastReport = report;
    for (ReplicaReport replica : report.replicas()) {
      if (replica.isLeader() && replica.shard() != ClusterMap.METADATA_SHARD) {
        rateEstimators
            .computeIfAbsent(replica.shard(), _ -> new RateEstimator())
            .recordCount(replica.term(), replica.eventCount(), nowNs);
      }
    }
  }

  /** Returns whether {@code node} has missed a poll, apart from one that may be in flight. */
  boolean isSilent(Address node) {
    History history = histories.get(node);
    return history != null && history.unansweredPollCount > 1;
  }

  ClusterView createView(ClusterMap map, long nowNs, Duration failureTimeout) {
    histories
        .keySet()
        .retainAll(map.members().stream().map(Member::address).collect(Collectors.toSet()));
    ClusterView view =
        new ClusterView(
            new HashMap<>(),
            new HashSet<>(),
            new HashMap<>(),
            new HashMap<>(),
            new HashMap<>(),
            new HashMap<>(),
            new HashSet<>(),
            new HashSet<>());
    histories.forEach((node, history) -> {
      Report report = history.lastReport;
      if (report != null) {
        view.mapVersions().put(node, report.mapVersion());
      }
      if (report != null && history.unansweredPollCount == 0) {
        view.responsiveMembers().put(node, report.member());
        view.storageByNode().put(node, report.storage());
        if (report.hasGrowthWork()) {
          view.nodesWithGrowthWork().add(node);
        }
        if (report.isRestoring()) {
          view.restoringNodes().add(node);
        }
        for (ReplicaReport replica : report.replicas()) {
          view.replicasByShard()
              .computeIfAbsent(replica.shard(), _ -> new ArrayList<>())
              .add(replica);
        }
      } else if (history.unansweredPollCount >= MIN_UNANSWERED_POLLS
          && nowNs - history.lastReportNs >= failureTimeout.toNanos()) {
        view.timedOutNodes().add(node);
      }
    });
    rateEstimators.forEach((shard, estimator) ->
        estimator.getRate().ifPresent(rate -> view.eventRates().put(shard, rate)));
    return view;
  }
}
