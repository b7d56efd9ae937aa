package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Generations;
import dev.tenure.core.map.Member;
import dev.tenure.core.placement.ClusterMessage.MapUpdate;
import dev.tenure.core.placement.ClusterMessage.MapVersion;
import dev.tenure.core.placement.ClusterMessage.Poll;
import dev.tenure.core.placement.ClusterMessage.Report;
import dev.tenure.core.replication.Replica;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only writer of the cluster map, for one term of the metadata group's leader. Event loop only.
 *
 * <p>It works in <em>sweeps</em>: it polls every member once, plans from the reports, and commits
 * the next map if the plan changes anything. Nodes are polled at a fixed rate, so a larger cluster
 * has longer sweeps and the controller has no more work per second.
 */
public final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
  private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long BALANCER_PAUSE_NS = TimeUnit.SECONDS.toNanos(10);

  /**
   * Nodes that start together join within this time of each other, and are then planned for
   * together.
   */
  private static final long JOIN_PAUSE_NS = TimeUnit.SECONDS.toNanos(5);

  private static final int IDLE_POLLS_PER_TICK = 3;
  private static final int BUSY_POLLS_PER_TICK = 20;

  private final Environment environment;
  private final MapService maps;
  private final Replica replica;
  private final ControllerOptions options;
  private final ClusterMonitor monitor = new ClusterMonitor();
  private final ProposalPlanner proposals = new ProposalPlanner();
  private final Queue<Address> unpolledProcesses = new ArrayDeque<>();
  private final Queue<Consumer<OptionalLong>> commitCallbacks = new ArrayDeque<>();

  /** The last map that this leader appended, which may not be committed yet. */
  private ClusterMap map;

  /**
   * Counts ticks instead of reading the clock, so that a pause of this node is nobody's silence.
   */
  private long uptimeNs;

  /** Until this uptime, the balancer must not undo an operator's move that is taking effect. */
  private long balancerResumeNs;

  private boolean isBusy;
  private boolean isStopped;

  Controller(Environment environment, MapService maps, Replica replica, ControllerOptions options) {
    this.environment = environment;
    this.maps = maps;
    this.replica = replica;
    this.options = options;
    this.map = Objects.requireNonNull(maps.getStore().getNewestMap());
  }

  /**
   * Commits the result of {@code edit}, one of {@link MapEdits}. Calls {@code callback} with the
   * map's version once it is committed, or with none if leadership ends first, in which case it may
   * still commit.
   */
  public void editMap(UnaryOperator<ClusterMap> edit, Consumer<OptionalLong> callback) {
    ClusterMap editedMap = edit.apply(map);
    requireStorage(editedMap);
    requireFounders(editedMap);
    if (!editedMap.assignments().equals(map.assignments())) {
      balancerResumeNs = uptimeNs + BALANCER_PAUSE_NS;
    }
    commitMap(editedMap);
    OptionalLong version = OptionalLong.of(map.version());
    commitCallbacks.add(callback);
    replica.confirmLeadership(() -> commitCallbacks.remove().accept(version));
  }

  void start() {
    environment.scheduler().schedule(TICK_NS, this::runTick);
  }

  void stop() {
    isStopped = true;
    commitCallbacks.forEach(callback -> callback.accept(OptionalLong.empty()));
  }

  void admitMember(Member member, int loopCount) {
    if (map.findMember(member.address()) == null
        && map.members().size() + loopCount <= FoundingPlan.MAX_NODE_COUNT) {
      environment.counters().increment("placement.members_admitted");
      balancerResumeNs = Math.max(balancerResumeNs, uptimeNs + JOIN_PAUSE_NS);
      commitMap(MapEdits.setLoopCount(map.withMember(member), member.address(), loopCount));
    }
  }

  void handleReport(Report report) {
    monitor.recordReport(report, uptimeNs);
    if (report.isDrained()) {
      commitMap(MapEdits.resumeDrain(map, report.member().address()));
    } else if (report.member().address().loop() == 0) {
      commitMap(MapEdits.setLoopCount(map, report.member().address(), report.loopCount()));
    }
    for (ReplicaReport replica : report.replicas()) {
      if (map.hasShard(replica.shard()) && replica.leadsUnrecordedGeneration(map)) {
        environment.counters().increment("placement.recoveries_recorded");
        long generation = Generations.getGeneration(replica.term());
        commitMap(map.withRecovery(replica.shard(), generation, replica.node()));
      }
    }
    commitMap(MapEdits.adoptReplicas(map, report));
    ClusterMap installedMap = Objects.requireNonNull(maps.getMap());
    if (report.mapVersion() != installedMap.version()) {
      maps.sendMessage(report.member().address(), new MapVersion(installedMap.version()));
    }
  }

  /** Throws {@link IllegalArgumentException} if a new replica in {@code editedMap} does not fit. */
  private void requireStorage(ClusterMap editedMap) {
    MapDraft draft = createDraft();
    for (int shard : map.getShardIds()) {
      for (Address node : editedMap.getAssignment(shard).replicas()) {
        if (!map.getAssignment(shard).isHostedBy(node) && !draft.hasStorageFor(shard, node)) {
          throw new IllegalArgumentException(
              "shard "
                  + shard
                  + " does not fit within the storage limit of node "
                  + node.getProcess());
        }
      }
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if a shard that {@code editedMap} adds cannot start.
   */
  private void requireFounders(ClusterMap editedMap) {
    for (int shard = map.getShardCount(); shard < editedMap.getShardCount(); shard++) {
      for (Address node : editedMap.getAssignment(shard).replicas()) {
        if (monitor.isSilent(node)) {
          throw new IllegalArgumentException(
              "no shard was added, because node " + node.getProcess() + " does not answer");
        }
      }
    }
  }

  private MapDraft createDraft() {
    return new MapDraft(
        map, monitor.createView(map, uptimeNs, options.failureTimeout()), environment.counters());
  }

  private void runTick() {
    if (isStopped) {
      return;
    }
    uptimeNs += TICK_NS;
    if (unpolledProcesses.isEmpty()) {
      finishSweep();
      unpolledProcesses.addAll(map.getProcesses());
    } else {
      pollMembers(isBusy ? BUSY_POLLS_PER_TICK : IDLE_POLLS_PER_TICK);
    }
    environment.scheduler().schedule(TICK_NS, this::runTick);
  }

  private void pollMembers(int pollCount) {
    for (int index = 0; index < pollCount && !unpolledProcesses.isEmpty(); index++) {
      for (Member loop : map.getLoops(unpolledProcesses.remove())) {
        monitor.recordPoll(loop.address(), uptimeNs);
        maps.sendMessage(loop.address(), new Poll());
      }
    }
  }

  private void finishSweep() {
    MapDraft draft = createDraft();
    proposals.planProposals(draft, uptimeNs);
    if (uptimeNs >= balancerResumeNs) {
      SweepPlanner.planSweep(draft, options, maps::sendMessage);
    } else {
      RepairPlanner.planRepairs(draft);
      if (draft.hasMoves()) {
        balancerResumeNs = uptimeNs + BALANCER_PAUSE_NS;
      }
    }
    isBusy = draft.hasMoves() || GrowthPlanner.isGrowing(map) || uptimeNs < balancerResumeNs;
    commitMap(draft.getMap());
  }

  private void commitMap(ClusterMap editedMap) {
    if (editedMap.equals(map)) {
      return;
    }
    ClusterMap previousMap = map;
    ClusterMap nextMap = editedMap.withNextVersion();
    map = nextMap;
    isBusy = true;
    byte[] entry = nextMap.encode();
    replica.appendEntry(entry, entry.length);
    replica.confirmLeadership(() -> announceMap(previousMap, nextMap));
  }

  /** Sends a committed map to the nodes that it affects. The others receive it within a sweep. */
  private void announceMap(ClusterMap previousMap, ClusterMap nextMap) {
    SortedSet<Address> affectedNodes = new TreeSet<>();
    if (nextMap.getShardCount() > previousMap.getShardCount()) {
      LOG.info(
          "Raising the shard count from {} to {}",
          previousMap.getShardCount(),
          nextMap.getShardCount());
    }
    for (Member member : subtractMembers(nextMap, previousMap)) {
      if (member.address().loop() == 0) {
        LOG.info(
            "Node {} is {} in map version {}", member.address(), member.state(), nextMap.version());
      }
      affectedNodes.add(member.address());
    }
    subtractMembers(previousMap, nextMap).forEach(member -> affectedNodes.add(member.address()));
    boolean isFinalization = nextMap.activeVersion() > previousMap.activeVersion();
    if (isFinalization) {
      LOG.info("Finalized the upgrade to version {}", nextMap.activeVersion());
    }
    if (isFinalization || !nextMap.shardLayout().equals(previousMap.shardLayout())) {
      nextMap.members().forEach(member -> affectedNodes.add(member.address()));
    }
    for (int shard : previousMap.getShardIds()) {
      if (nextMap.getAssignment(shard).generation()
          != previousMap.getAssignment(shard).generation()) {
        nextMap.members().forEach(member -> affectedNodes.add(member.address()));
      } else if (!nextMap.getAssignment(shard).equals(previousMap.getAssignment(shard))) {
        affectedNodes.addAll(previousMap.getAssignment(shard).getHosts());
        affectedNodes.addAll(nextMap.getAssignment(shard).getHosts());
      }
    }
    maps.sendToAll(affectedNodes, new MapUpdate(nextMap));
  }

  private static Set<Member> subtractMembers(ClusterMap left, ClusterMap right) {
    Set<Member> difference = new LinkedHashSet<>(left.members());
    right.members().forEach(difference::remove);
    return difference;
  }
}
