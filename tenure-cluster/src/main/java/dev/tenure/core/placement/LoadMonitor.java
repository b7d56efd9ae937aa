package dev.tenure.core.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.LoopLoad.ShardLoad;
import dev.tenure.core.replication.GroupStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures the load of this loop once a second, and exchanges it with the loops that share a shard
 * with it. An idle cluster whose shards have their preferred leaders exchanges nothing.
 */
final class LoadMonitor {
  private static final long REPORT_TTL_NS = MILLISECONDS.toNanos(2_500);

  /** The CPU time of a follower for each message of its shard, relative to the leader's. */
  private static final double FOLLOWER_COST_RATIO = 0.3;

  /** Below this rate of its replicas together, a loop's lack of CPU delays too little to matter. */
  private static final int MIN_LOADED_RATE = 200;

  private static final int CPU_TEST_COUNT = 3;

  private record PeerReport(ClusterMessage.Load message, long timeNs) {}

  private final Environment environment;
  private final MapService maps;
  private final LocalShards shards;
  private final Map<Address, PeerReport> peerReports = new TreeMap<>();

  /** The results of the latest consecutive tests of how much of a core this process can get. */
  private final Deque<Integer> cpuPercents = new ArrayDeque<>();

  private final RefusalPressure refusals = new RefusalPressure();

  private Map<Integer, Long> messageCounts = Map.of();
  private boolean isUnderLoad;
  private long sampleNs;
  private long sampleCpuNs;
  private LoopLoad ownLoad = LoopLoad.IDLE;

  LoadMonitor(Environment environment, MapService maps, LocalShards shards) {
    this.environment = environment;
    this.maps = maps;
    this.shards = shards;
    this.sampleNs = environment.scheduler().getNowNs();
    this.sampleCpuNs = environment.scheduler().getCpuTimeNs();
  }

  /** Measures the load since the previous call, and reports it if any loop may need it. */
  void sampleLoad(ClusterMap map, List<GroupStatus> replicas) {
    List<Integer> hostedShards = replicas.stream().map(GroupStatus::group).toList();
    List<Integer> ledShards =
        replicas.stream().filter(GroupStatus::isLeader).map(GroupStatus::group).toList();
    long nowNs = environment.scheduler().getNowNs();
    long cpuNs = environment.scheduler().getCpuTimeNs();
    double seconds = Math.max(1, nowNs - sampleNs) / 1e9;
    peerReports.values().removeIf(report -> nowNs - report.timeNs() > REPORT_TTL_NS);
    Map<Integer, Long> counts = new HashMap<>();
    hostedShards.forEach(shard -> counts.put(shard, shards.getEventCount(shard)));
    List<ShardLoad> ledLoads = new ArrayList<>();
    for (int shard : ledShards) {
      long count = shards.getEventCount(shard);
      ledLoads.add(
          new ShardLoad(
              shard, (int) ((count - messageCounts.getOrDefault(shard, count)) / seconds)));
    }
    long ledRate = ledLoads.stream().mapToLong(ShardLoad::messageRate).sum();
    long followedRate = sumFollowedRates(hostedShards);
    double cpuNsPerSecond = (cpuNs - sampleCpuNs) / seconds;
    double messageCostNs =
        (1 - FOLLOWER_COST_RATIO)
            * cpuNsPerSecond
            / Math.max(1, ledRate + FOLLOWER_COST_RATIO * followedRate);
    isUnderLoad = ledRate + followedRate >= MIN_LOADED_RATE;
    int minBusyPercent =
        refusals.recordSample(
            environment.counters().getCounter("admission.overload_refusals").getValue());
    if (shards.wasLatelySaturated()) {
      // A starved loop has no room, although it uses little CPU time and may not refuse yet.
      minBusyPercent = Math.max(minBusyPercent, LoadRules.MIN_BUSY_PERCENT);
    }
    boolean isReady =
        !environment.process().isWarmingUp()
            && replicas.stream().allMatch(status -> status.leader() == null || status.isCaughtUp());
    ownLoad =
        new LoopLoad(
            ledLoads,
            Math.max((int) (cpuNsPerSecond / 1e7), isUnderLoad ? minBusyPercent : 0),
            (int) messageCostNs,
            isReady ? computeCpuPercent() : LoopLoad.NOT_READY);
    messageCounts = counts;
    sampleNs = nowNs;
    sampleCpuNs = cpuNs;

    Address self = maps.getSelf().address();
    boolean needsAnswer =
        ledRate > 0 || ledShards.stream().anyMatch(shard -> !isPreferred(self, shard, map));
    if (needsAnswer
        || peerReports.values().stream().anyMatch(report -> report.message().needsAnswer())) {
      maps.sendToAll(map.getPeers(self), new ClusterMessage.Load(ownLoad, needsAnswer));
    }
    boolean awaitsShards =
        ledRate == 0
            && isUnderLoad
            && isReady
            && hostedShards.stream()
                .anyMatch(shard -> isPreferred(self, shard, map) && !ledShards.contains(shard));
    // A peer's result means something only in comparison with this loop's.
    if (awaitsShards || (ledRate > 0 && isAnyPeerShortOfCpu())) {
      environment.workers().measureCpuShare(this::recordCpuShare);
    } else {
      cpuPercents.clear();
    }
  }

  void recordPeerLoad(Address peer, ClusterMessage.Load message) {
    peerReports.put(peer, new PeerReport(message, environment.scheduler().getNowNs()));
  }

  /** Takes {@code load} for that of {@code peer}, until its next report. */
  void predictPeerLoad(Address peer, LoopLoad load) {
    recordPeerLoad(peer, new ClusterMessage.Load(load, /* needsAnswer= */ false));
  }

  LoopLoad getOwnLoad() {
    return ownLoad;
  }

  /**
   * Returns the load that {@code peer} has recently reported, or null. Any peer is ready for a few
   * events.
   */
  @Nullable LoopLoad findPeerLoad(Address peer) {
    PeerReport report = peerReports.get(peer);
    if (report == null) {
      return null;
    }
    LoopLoad load = report.message().load();
    return load.isReady() || isUnderLoad ? load : load.withCpuPercent(LoopLoad.IDLE.cpuPercent());
  }

  /** Like {@link #findPeerLoad}. Under load, a peer without a report has only just started. */
  LoopLoad estimatePeerLoad(Address peer) {
    LoopLoad load = findPeerLoad(peer);
    if (load != null) {
      return load;
    }
    return isUnderLoad ? LoopLoad.IDLE.withCpuPercent(LoopLoad.NOT_READY) : LoopLoad.IDLE;
  }

  boolean hasHotShard() {
    return ownLoad.shards().stream().anyMatch(ShardLoad::isHot);
  }

  /** Returns whether the shards that this loop leads or follows have more than a few events. */
  boolean isUnderLoad() {
    return isUnderLoad;
  }

  boolean hasEvents() {
    return ownLoad.sumMessageRates() > 0;
  }

  private long sumFollowedRates(List<Integer> hostedShards) {
    return peerReports.values().stream()
        .flatMap(report -> report.message().load().shards().stream())
        .filter(load -> hostedShards.contains(load.shard()))
        .mapToLong(ShardLoad::messageRate)
        .sum();
  }

  /** A peer that has events of its own tests only for comparison. */
  private boolean isAnyPeerShortOfCpu() {
    return peerReports.values().stream()
        .map(report -> report.message().load())
        .filter(LoopLoad::isReady)
        .anyMatch(load ->
            load.cpuPercent() <= LoadRules.MAX_STARVED_CPU_PERCENT && load.sumMessageRates() == 0);
  }

  private void recordCpuShare(double share) {
    cpuPercents.addLast(Math.max(1, (int) (100 * share)));
    if (cpuPercents.size() > CPU_TEST_COUNT) {
      cpuPercents.removeFirst();
    }
  }

  /** The median ignores a test that a collection has interrupted. */
  private int computeCpuPercent() {
    return cpuPercents.stream().sorted().skip(cpuPercents.size() / 2).findFirst().orElse(100);
  }

  private static boolean isPreferred(Address loop, int shard, ClusterMap map) {
    return map.getAssignment(shard).getPreferredLeader().equals(loop);
  }
}
