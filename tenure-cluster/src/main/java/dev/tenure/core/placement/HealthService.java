package dev.tenure.core.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.ClusterMessage.Ping;
import dev.tenure.core.placement.ClusterMessage.Pong;
import dev.tenure.core.placement.ClusterMessage.Symptoms;
import dev.tenure.core.placement.ClusterMessage.Unreachable;
import dev.tenure.core.placement.ClusterMessage.Verdicts;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.replication.PeerStatus;
import dev.tenure.core.replication.ReplicationHost;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in keeping leaders off <em>degraded</em> nodes: those that run, but are slow or
 * hard to reach. See journal/degraded-nodes.md.
 *
 * <p>Each node measures its own stalls and links, and reports any symptoms. The {@link
 * HealthArbiter} on the metadata group's leader compares the reports, and announces which nodes are
 * <em>avoided</em>. Reports and verdicts also travel through a third node, since the faulty link
 * may be the one to the arbiter. Nothing is stored, and safety depends on none of it.
 */
final class HealthService {
  static final long REPORT_INTERVAL_NS = MILLISECONDS.toNanos(200);

  private static final Logger LOG = LoggerFactory.getLogger(HealthService.class);

  /** The interval is random, so that ticks do not lock onto the period of a CPU quota. */
  private static final long MIN_TICK_NS = MILLISECONDS.toNanos(25);

  private static final long MAX_TICK_NS = MILLISECONDS.toNanos(75);

  /** Symptoms that are not urgent are reported in only one of this many intervals. */
  private static final int INTERVALS_PER_SLOW_REPORT = 2;

  private static final long PEER_CHECK_INTERVAL_NS = SECONDS.toNanos(1);

  /** After this long, verdicts of a lower term are accepted, since lost disks can lose terms. */
  private static final long VERDICT_ORDER_TTL_NS = SECONDS.toNanos(5);

  private final Environment environment;
  private final Address self;
  private final MapService maps;
  private final ReplicationHost replication;
  private final LoadMonitor loads;
  private final StallMeter stalls;
  private final LinkMonitor links;
  private final ListenerMonitor listeners;
  private final VerdictTable table = new VerdictTable();
  private Runnable evacuator = () -> {};
  private @Nullable HealthArbiter arbiter;
  private @Nullable Verdicts lastVerdicts;
  private long lastVerdictsNs;
  private long nextReportNs;
  private long nextPeerCheckNs;
  private int relayIndex;
  private int skippedReportCount;
  private @Nullable HealthReport lastReport;
  private boolean wasDegraded;
  private boolean wasAvoided;

  HealthService(
      Environment environment, MapService maps, ReplicationHost replication, LoadMonitor loads) {
    this.environment = environment;
    this.self = environment.network().getLocalAddress();
    this.maps = maps;
    this.replication = replication;
    this.loads = loads;
    this.stalls = new StallMeter(environment.scheduler());
    this.links = new LinkMonitor(environment, maps);
    this.listeners = new ListenerMonitor(environment, maps);
  }

  /** Starts to measure. {@code newEvacuator} runs on every tick while this node is avoided. */
  void start(Runnable newEvacuator) {
    evacuator = newEvacuator;
    nextReportNs = getNowNs();
    nextPeerCheckNs = nextReportNs;
    environment
        .counters()
        .registerGauge("placement.degraded", () -> getDegradation() == null ? 0 : 1);
    environment.counters().registerGauge("placement.avoided", () -> isAvoided(self) ? 1 : 0);
    environment
        .counters()
        .registerGauge("placement.core_wait_microseconds", () -> stalls.computeMedianStallUs());
    scheduleTick();
  }

  boolean isAvoided(Address node) {
    return table.isAvoided(node, getNowNs());
  }

  /** Returns whether {@code node} is degraded, whether or not it is avoided. */
  boolean isDegraded(Address node) {
    Verdict verdict = table.findVerdict(node);
    return verdict != null && verdict.isDegraded(getNowNs());
  }

  boolean isSeverelyDegraded(Address node) {
    Verdict verdict = table.findVerdict(node);
    return verdict != null && verdict.isDegraded(getNowNs()) && !verdict.diagnosis().isMild();
  }

  /** Returns whether {@code node} is avoided, but for a fault with which it could lead a little. */
  boolean isMildlyAvoided(Address node) {
    Verdict verdict = table.findVerdict(node);
    return verdict != null && verdict.isAvoided(getNowNs()) && verdict.diagnosis().isMild();
  }

  /** Returns whether {@code peer} is neither stopping nor known to be out of reach. */
  boolean isAvailable(Address peer) {
    return !links.isSilent(peer)
        && replication.getPeers().stream()
            .noneMatch(status -> status.isStopping() && status.address().equals(peer));
  }

  /** Returns why this node is degraded, or null if it is not. */
  @Nullable String getDegradation() {
    Verdict verdict = table.findVerdict(self);
    return verdict != null && verdict.isDegraded(getNowNs()) ? verdict.diagnosis().cause() : null;
  }

  void suspectNode(Address node) {
    links.monitorSuspectedLink(node);
  }

  void relayClientComplaint(Address node) {
    if (getMap().findMember(node) != null) {
      maps.sendMessage(node, new Unreachable(/* isFromClient= */ true));
    }
  }

  void handleMessage(Address sender, ClusterMessage.HealthMessage message) {
    switch (message) {
      case Ping _ -> {
        links.handlePing(sender);
        maps.sendMessage(sender, new Pong(stalls.getPausedNs()));
      }
      case Pong pong -> links.handlePong(sender, pong);
      case Symptoms(HealthReport report) -> handleReport(sender, report);
      case Verdicts verdicts -> handleVerdicts(verdicts);
      case Unreachable(boolean isFromClient) -> {
        // A client cannot tell an unreachable node from one that is paused or has a backlog. And
        // the client may be the HTTP gateway at the far end of a link that is known to be cut.
        if (!isFromClient || !(stalls.wasRecentlyBusy() || links.wasAnyLinkRecentlySilent())) {
          listeners.recordReport(sender);
        }
      }
    }
  }

  private void scheduleTick() {
    long intervalNs = environment.random().nextLong(MIN_TICK_NS, MAX_TICK_NS);
    stalls.scheduleTick(intervalNs, () -> runTick(intervalNs));
  }

  private void runTick(long intervalNs) {
    scheduleTick();
    long nowNs = getNowNs();
    if (nowNs - nextPeerCheckNs >= 0) {
      nextPeerCheckNs = nowNs + PEER_CHECK_INTERVAL_NS;
      checkPeers();
    }
    links.onTick(intervalNs);
    if (nowNs - nextReportNs >= 0) {
      nextReportNs = nowNs + REPORT_INTERVAL_NS - MIN_TICK_NS;
      sendReport();
      links.probeSilentNodes(getMap());
    }
    if (arbiter != null) {
      arbiter.updateVerdicts(getMap(), nowNs);
    }
    applyOwnVerdict();
  }

  /** Creates or drops the arbiter. Call it whenever the metadata group's state changes. */
  void onMetadataGroupChanged() {
    GroupStatus status = replication.getStatus(ClusterMap.METADATA_SHARD);
    if (status == null || !status.isLeader()) {
      arbiter = null;
    } else if (arbiter == null || arbiter.getTerm() != status.term()) {
      arbiter = new HealthArbiter(maps, table, status.term(), getNowNs());
    }
  }

  /** An idle node pings nobody, so an idle cluster has no traffic for this. */
  private void checkPeers() {
    onMetadataGroupChanged();
    List<PeerStatus> peers = replication.getPeers();
    listeners.probePeers(peers);
    if (loads.hasEvents()) {
      peers.forEach(peer -> links.monitorLink(peer.address()));
    }
    links.retainMembers(getMap());
  }

  /** One report without symptoms follows the last with any, and withdraws it. */
  private void sendReport() {
    HealthReport report =
        new HealthReport(
            self,
            stalls.summarizeWindows(),
            loads.isUnderLoad() && !environment.process().isWarmingUp()
                ? Math.max(1, stalls.computeMedianStallUs())
                : 0,
            links.listFaults(),
            listeners.isUnreachable(),
            loads.hasHotShard());
    boolean isDue =
        report.hasUrgentSymptoms()
            || (lastReport != null && lastReport.hasUrgentSymptoms())
            || ++skippedReportCount >= INTERVALS_PER_SLOW_REPORT;
    if (isDue && (report.hasSymptoms() || (lastReport != null && lastReport.hasSymptoms()))) {
      lastReport = report;
      skippedReportCount = 0;
      if (arbiter != null) {
        arbiter.recordReport(report, getNowNs());
      }
      List<Address> hosts =
          getMap().getAssignment(ClusterMap.METADATA_SHARD).getHosts().stream()
              .filter(host -> !host.equals(self))
              .toList();
      List<Address> relays = hosts.stream().filter(host -> !links.hasGaps(host)).toList();
      maps.sendToAll(
          relays.isEmpty()
              ? hosts
              : List.of(relays.get(Math.floorMod(relayIndex++, relays.size()))),
          new Symptoms(report));
    }
  }

  /** The relay passes a report to the arbiter, and to the far end of each link that it names. */
  private void handleReport(Address sender, HealthReport report) {
    if (arbiter != null && !report.node().equals(self)) {
      arbiter.recordReport(report, getNowNs());
    }
    if (report.findLinkFault(self) != null) {
      links.monitorLink(report.node());
    }
    if (sender.equals(report.node())) {
      GroupStatus metadata = replication.getStatus(ClusterMap.METADATA_SHARD);
      Address leader = metadata == null ? null : metadata.leader();
      Set<Address> recipients = new TreeSet<>(leader == null ? List.of() : List.of(leader));
      report.linkFaults().forEach(fault -> recipients.add(fault.peer()));
      recipients.removeAll(List.of(self, sender));
      maps.sendToAll(recipients, new Symptoms(report));
    }
  }

  private void handleVerdicts(Verdicts message) {
    long nowNs = getNowNs();
    if (!message.isRelayed()) {
      // Any peer may be the one that the arbiter cannot reach.
      maps.sendToAll(getMap().getPeers(self), message.markAsRelayed());
    }
    if (arbiter == null
        && (lastVerdicts == null
            || message.isNewerThan(lastVerdicts)
            || nowNs - lastVerdictsNs > VERDICT_ORDER_TTL_NS)) {
      lastVerdicts = message;
      lastVerdictsNs = nowNs;
      table.replaceVerdicts(
          message.verdicts().stream().map(verdict -> verdict.shiftTime(nowNs)).toList(), nowNs);
      applyOwnVerdict();
    }
  }

  private void applyOwnVerdict() {
    if (self.loop() == 0) {
      logVerdictChange();
    }
    if (isAvoided(self)) {
      evacuator.run();
    }
  }

  private void logVerdictChange() {
    String degradation = getDegradation();
    boolean isAvoided = isAvoided(self);
    if (degradation != null && !wasDegraded) {
      LOG.warn("This node is degraded: {}", degradation);
    } else if (degradation == null && wasDegraded) {
      LOG.info("This node has recovered from its degradation");
    }
    if (isAvoided && !wasAvoided) {
      environment.counters().increment("placement.avoidances");
      LOG.warn("This node is handing over the shards that it leads, because it is degraded");
    } else if (!isAvoided && wasAvoided) {
      LOG.info("This node may lead shards again");
    }
    wasDegraded = degradation != null;
    wasAvoided = isAvoided;
  }

  private ClusterMap getMap() {
    return Objects.requireNonNull(maps.getMap());
  }

  private long getNowNs() {
    return environment.scheduler().getNowNs();
  }
}
