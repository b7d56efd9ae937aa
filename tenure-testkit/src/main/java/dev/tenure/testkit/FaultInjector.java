package dev.tenure.testkit;

import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.SimulatedDisk;
import dev.tenure.testkit.simulation.SimulatedDisk.Health;
import dev.tenure.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects faults whose targets and durations derive from a cluster's seed.
 *
 * <p>Faults may overlap and take any number of nodes down, but a node has one process or disk fault
 * at a time, and only one node ever loses stored data. So nothing acknowledged may be lost, and the
 * cluster must recover after {@link #healFaults}: unaided, or by {@link
 * #declareDisksIntactIfNeeded}.
 */
public final class FaultInjector {
  public static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final Duration MIN_FAULT_DURATION = Duration.ofMillis(5);
  private static final long MAX_FAULT_GAP_NS = 50_000_000;

  private static final Duration THROTTLE_PERIOD = Duration.ofMillis(100);
  private static final long MAX_LAG_NS = 30_000_000;
  private static final long ELECTION_NS = 500_000_000;
  private static final int MAX_DISK_LATENCY_FACTOR = 60;
  private static final int MAX_LOOP_COUNT = 4;

  /** How long an operator lets the nodes start and elect leaders before it intervenes. */
  private static final Duration OPERATOR_DELAY = Duration.ofSeconds(10);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final NetworkFaults network;
  private final RandomGenerator random;
  private final RandomOperator operator;
  private final Duration maxFaultDuration;
  private final SimulatedNode dataLossNode;
  private final List<Map<SimulatedDisk, SimulatedDisk.Image>> oldImages = new ArrayList<>();
  private final Set<SimulatedNode> faultyNodes = new HashSet<>();
  private final List<Runnable> pendingRepairs = new ArrayList<>();

  private final Counters counters = new Counters();
  private Scheduler.Cancellable nextRandomFault = () -> {};
  private boolean hasUnprovenDisk;

  /** Creates an injector whose faults last from 5 ms to {@code maxFaultDuration}, log-uniformly. */
  public FaultInjector(SimulatedCluster cluster, Duration maxFaultDuration) {
    this.cluster = cluster;
    this.maxFaultDuration = maxFaultDuration;
    simulation = cluster.getSimulation();
    random = simulation.splitRandom();
    network = new NetworkFaults(cluster, random);
    operator = new RandomOperator(cluster, random);
    dataLossNode = operator.pickNode();
    saveImages();
  }

  /** Injects one of {@code faults} after another, without overlap, until {@link #healFaults}. */
  public void startRandomFaults(Fault... faults) {
    if (faults.length == 0) {
      throw new IllegalArgumentException("faults must name at least one kind, such as Fault.CRASH");
    }
    nextRandomFault.cancel();
    scheduleRandomFault(0, faults.clone());
  }

  /**
   * Starts {@code fault} now, and returns how long it lasts. It does nothing if it has no eligible
   * target.
   */
  public Duration injectFault(Fault fault) {
    double ratio = (double) maxFaultDuration.toNanos() / MIN_FAULT_DURATION.toNanos();
    Duration duration =
        Duration.ofNanos(
            (long) (MIN_FAULT_DURATION.toNanos() * StrictMath.pow(ratio, random.nextDouble())));
    injectFault(fault, duration);
    return duration;
  }

  /** Starts {@code fault} now, and ends it after a positive {@code duration}. */
  public void injectFault(Fault fault, Duration duration) {
    long durationNs = duration.toNanos();
    hasUnprovenDisk |= fault.needsAllReplicas();
    counters.increment("fault." + fault.name().toLowerCase(Locale.ROOT));
    LOG.info("{}: injecting {} for {} ms", simulation, fault, durationNs / 1_000_000);
    scheduleRepair(durationNs, startFault(fault, durationNs));
  }

  /** Ends every fault that is not permanent, and stops random faults. */
  public void healFaults() {
    LOG.info("{}: healing all faults", simulation);
    nextRandomFault.cancel();
    while (!pendingRepairs.isEmpty()) {
      pendingRepairs.removeFirst().run();
    }
    takeDelayedRequests().forEach(cluster.getNetwork()::injectPacket);
  }

  /** Asks the cluster for a few more shards. The request is lost without a metadata leader. */
  public void addShards() {
    operator.addShards();
  }

  /**
   * Does what {@code tenure recover --disks-intact} does, if a node is lost for good and a fault
   * {@linkplain Fault#needsAllReplicas may need its answer}, but only for the shards whose majority
   * awaits that answer. The declaration is true, since the lost node is the only one that loses
   * data. Call it after {@link #healFaults}; it lets time pass.
   */
  public void declareDisksIntactIfNeeded() {
    if (hasUnprovenDisk && !dataLossNode.isRunning()) {
      cluster.runFor(OPERATOR_DELAY);
      operator.declareDisksIntact(dataLossNode.getAddress());
    }
  }

  /**
   * Ends {@link Fault#DELAYED_REQUESTS}, and returns the held packets for the caller to inject
   * later.
   */
  public List<Packet> takeDelayedRequests() {
    return network.takeHeldRequests();
  }

  /** Returns how often each fault was injected, under names such as {@code fault.pause}. */
  public Map<String, Long> getCounters() {
    return counters.getValues();
  }

  /** Starts {@code fault}, and returns the action that ends it. */
  private Runnable startFault(Fault fault, long durationNs) {
    SimulatedNode node = operator.pickNode();
    return switch (fault) {
      case PAUSE -> failNode(node, node::pause, node::resume);
      case THROTTLE -> throttleNode(node);
      case CRASH -> failNode(node, node::crash, node::restart);
      case POWER_LOSS -> failNode(node, node::losePower, node::restart);
      case CLUSTER_POWER_LOSS -> applyPermanently(() -> cutAllPower(durationNs));
      case PARTITION -> network.partitionNetwork(node, /* isOneWay= */ false);
      case ONE_WAY_PARTITION -> network.partitionNetwork(node, /* isOneWay= */ true);
      case LINK_CUT -> network.cutLink(node, operator.pickNode());
      case PACKET_LOSS ->
          cluster.getNetwork().loseSegments(node.getAddress(), random.nextDouble(0.3));
      case STALE_LEADER -> hideDeposition(node, durationNs);
      case UNRELIABLE_NETWORK -> network.degradeAllMessages();
      case REORDERING -> network.reorderSelectedMessages(node);
      case DELAYED_REQUESTS -> network.holdFirstCopies();
      case CLOCK_JUMP -> skewClock(node);
      case SLOW_DISK -> slowDisk(node);
      case DISK_STALL -> failDisk(node, Health.STALLED, _ -> {});
      case DISK_FULL -> failDisk(node, Health.FULL, SimulatedNode::restart);
      case SYNC_FAILURE -> failDisk(node, Health.FAILING_SYNCS, FaultInjector::cyclePower);
      case EMPTY_DISK ->
          damageData(() -> dataLossNode.forEachDisk(SimulatedDisk::eraseFiles), durationNs);
      case OLD_DISK -> damageData(this::restoreOldImages, durationNs);
      case CORRUPT_DISK ->
          damageData(() -> dataLossNode.forEachDisk(SimulatedDisk::corruptFiles), durationNs);
      case NODE_LOSS -> applyPermanently(this::loseNode);
      case NODE_JOIN -> addNodeOrLoop(node);
      case LEADER_CHANGE -> applyPermanently(operator::transferLeadership);
      case REBALANCE -> applyPermanently(operator::editMap);
      case CONTEXT_MOVE -> applyPermanently(operator::moveContext);
      case COUNTER_SPLIT -> applyPermanently(new RandomSplitter(cluster, random)::splitCounters);
    };
  }

  private void scheduleRandomFault(long delayNs, Fault[] faults) {
    nextRandomFault =
        simulation.schedule(
            delayNs + 1 + random.nextLong(MAX_FAULT_GAP_NS),
            () ->
                scheduleRandomFault(
                    injectFault(faults[random.nextInt(faults.length)]).toNanos(), faults));
  }

  private void scheduleRepair(long delayNs, Runnable repair) {
    pendingRepairs.add(repair);
    simulation.schedule(
        delayNs,
        () -> {
          if (pendingRepairs.remove(repair)) {
            repair.run();
          }
        });
  }

  private Runnable failNode(SimulatedNode node, Runnable failure, Runnable repair) {
    if (!faultyNodes.add(node)) {
      return () -> {};
    }
    LOG.info("{}: fault starts on {}", simulation, node);
    failure.run();
    return () -> {
      LOG.info("{}: fault ends on {}", simulation, node);
      faultyNodes.remove(node);
      repair.run();
    };
  }

  private Runnable throttleNode(SimulatedNode node) {
    Duration running = Duration.ofMillis(random.nextInt(5, 50));
    List<Runnable> repairs = new ArrayList<>();
    return failNode(
        node,
        () -> repairs.add(node.throttle(running, THROTTLE_PERIOD.minus(running))),
        () -> repairs.forEach(Runnable::run));
  }

  private Runnable failDisk(
      SimulatedNode node, Health health, Consumer<SimulatedNode> afterRepair) {
    return failNode(
        node,
        () -> node.forEachDisk(disk -> disk.setHealth(health)),
        () -> {
          node.forEachDisk(disk -> disk.setHealth(Health.WORKING));
          afterRepair.accept(node);
        });
  }

  /** The node misses an election while it is paused, and afterwards hears everything but that. */
  private Runnable hideDeposition(SimulatedNode node, long durationNs) {
    long pauseNs = random.nextLong(2 * ELECTION_NS);
    scheduleRepair(pauseNs + ELECTION_NS, network.freezeLeaderHints(node));
    scheduleRepair(pauseNs, failNode(node, node::pause, node::resume));
    scheduleRepair(pauseNs + ELECTION_NS + durationNs, network.cutReplication(node));
    return () -> {};
  }

  private Runnable slowDisk(SimulatedNode node) {
    int latencyFactor = random.nextInt(2, MAX_DISK_LATENCY_FACTOR);
    node.forEachDisk(disk -> disk.setLatencyFactor(latencyFactor));
    return () -> node.forEachDisk(disk -> disk.setLatencyFactor(1));
  }

  /** A node with several loops is restarted with one more, half of the time. */
  private Runnable addNodeOrLoop(SimulatedNode node) {
    int loopCount = node.getLoops().size();
    return loopCount > 1 && loopCount < MAX_LOOP_COUNT && random.nextBoolean()
        ? failNode(node, node::crash, () -> node.restartWithLoops(loopCount + 1))
        : applyPermanently(operator::addNode);
  }

  private void saveImages() {
    Map<SimulatedDisk, SimulatedDisk.Image> images = new HashMap<>();
    dataLossNode.forEachDisk(disk -> images.put(disk, disk.copyImage()));
    oldImages.add(images);
  }

  private void restoreOldImages() {
    Map<SimulatedDisk, SimulatedDisk.Image> images =
        oldImages.get(random.nextInt(oldImages.size()));
    dataLossNode.forEachDisk(disk -> {
      SimulatedDisk.Image image = images.get(disk);
      if (image == null) {
        disk.eraseFiles();
      } else {
        disk.restoreImage(image);
      }
    });
  }

  /**
   * First makes one node lag, so that entries commit without it. Then damages a second node's disk
   * and cuts off a third, which may leave the lagging and the damaged replica as a majority. Half
   * of the time the boot marker survives, and contradicts the damaged directory.
   */
  private Runnable damageData(Runnable damage, long durationNs) {
    saveImages();
    Runnable stop = random.nextBoolean() ? dataLossNode::crash : dataLossNode::losePower;
    Runnable failure =
        () -> {
          stop.run();
          damage.run();
        };
    Runnable endLag = network.cutReplication(operator.pickNode());
    scheduleRepair(
        random.nextLong(MAX_LAG_NS),
        () -> {
          endLag.run();
          scheduleRepair(durationNs, failNode(dataLossNode, failure, dataLossNode::restart));
          scheduleRepair(
              durationNs + random.nextLong(4 * ELECTION_NS),
              network.cutReplication(operator.pickNode()));
        });
    return () -> {};
  }

  private void cutAllPower(long durationNs) {
    for (SimulatedNode node : cluster.getNodes()) {
      scheduleRepair(random.nextLong(durationNs), failNode(node, node::losePower, node::restart));
    }
  }

  private void loseNode() {
    if (cluster.getNodes().size() > 3) {
      failNode(dataLossNode, dataLossNode::losePower, () -> {});
    }
  }

  private Runnable skewClock(SimulatedNode node) {
    node.setClockSkew(
        Duration.ofMillis(random.nextLong(-MAX_CLOCK_SKEW.toMillis(), MAX_CLOCK_SKEW.toMillis())));
    return () -> node.setClockSkew(Duration.ZERO);
  }

  private static void cyclePower(SimulatedNode node) {
    node.losePower();
    node.restart();
  }

  private static Runnable applyPermanently(Runnable change) {
    change.run();
    return () -> {};
  }
}
