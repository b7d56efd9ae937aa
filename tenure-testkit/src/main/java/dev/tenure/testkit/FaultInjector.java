package dev.tenure.testkit;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.request.Request;
import dev.tenure.testkit.simulation.NetworkConditions;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import dev.tenure.testkit.simulation.SimulatedDisk.Health;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import dev.tenure.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects faults whose targets and durations derive from a cluster's seed.
 *
 * <p>Faults may overlap and take any number of nodes down, but a node has one process or disk fault
 * at a time, and only one node ever loses stored data. So nothing acknowledged may be lost, and the
 * cluster must recover unaided after {@link #healFaults}.
 */
public final class FaultInjector {
  public static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final Duration MIN_FAULT_DURATION = Duration.ofMillis(5);
  private static final long MAX_FAULT_GAP_NS = 50_000_000;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final RandomOperator operator;
  private final Duration maxFaultDuration;
  private final SimulatedNode dataLossNode;
  private final List<SimulatedDisk.Image> oldImages = new ArrayList<>();
  private final Set<SimulatedNode> faultyNodes = new HashSet<>();
  private final List<Runnable> pendingRepairs = new ArrayList<>();
  private final List<PacketFilter> requestFilters = new ArrayList<>();
  private final Counters counters = new Counters();
  private Scheduler.Cancellable nextRandomFault = () -> {};

  /** Creates an injector whose faults last from 5 ms to {@code maxFaultDuration}, log-uniformly. */
  public FaultInjector(SimulatedCluster cluster, Duration maxFaultDuration) {
    this.cluster = cluster;
    this.maxFaultDuration = maxFaultDuration;
    simulation = cluster.getSimulation();
    network = cluster.getNetwork();
    random = simulation.splitRandom();
    operator = new RandomOperator(cluster, random);
    dataLossNode = operator.pickNode();
    oldImages.add(dataLossNode.getDisk().copyImage());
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
    long durationNs = (long) (MIN_FAULT_DURATION.toNanos() * Math.pow(ratio, random.nextDouble()));
    counters.increment("fault." + fault.name().toLowerCase(Locale.ROOT));
    LOG.info("{}: injecting {} for {} ms", simulation, fault, durationNs / 1_000_000);
    scheduleRepair(durationNs, startFault(fault, durationNs));
    return Duration.ofNanos(durationNs);
  }

  /** Ends every fault that is not permanent, and stops random faults. */
  public void healFaults() {
    LOG.info("{}: healing all faults", simulation);
    nextRandomFault.cancel();
    while (!pendingRepairs.isEmpty()) {
      pendingRepairs.removeFirst().run();
    }
    takeDelayedRequests().forEach(network::injectPacket);
  }

  /**
   * Ends {@link Fault#DELAYED_REQUESTS}, and returns the held packets for the caller to inject
   * later.
   */
  public List<Packet> takeDelayedRequests() {
    requestFilters.forEach(PacketFilter::stopCapture);
    List<Packet> packets =
        requestFilters.stream().flatMap(filter -> filter.getPackets().stream()).toList();
    requestFilters.clear();
    return packets;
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
      case CRASH -> failNode(node, node::crash, node::restart);
      case POWER_LOSS -> failNode(node, node::losePower, node::restart);
      case CLUSTER_POWER_LOSS -> applyPermanently(() -> cutAllPower(durationNs));
      case PARTITION -> partitionNetwork(node, network::partition);
      case ONE_WAY_PARTITION -> partitionNetwork(node, network::partitionOneWay);
      case UNRELIABLE_NETWORK -> degradeNetwork();
      case DELAYED_REQUESTS -> holdFirstCopies();
      case CLOCK_JUMP -> skewClock(node);
      case DISK_STALL -> failDisk(node, Health.STALLED, _ -> {});
      case DISK_FULL -> failDisk(node, Health.FULL, SimulatedNode::restart);
      case SYNC_FAILURE -> failDisk(node, Health.FAILING_SYNCS, FaultInjector::cyclePower);
      case EMPTY_DISK -> damageData(SimulatedDisk::eraseFiles);
      case OLD_DISK ->
          damageData(
              disk -> disk.restoreImage(oldImages.get(random.nextInt(oldImages.size() - 1))));
      case CORRUPT_DISK -> damageData(SimulatedDisk::corruptFiles);
      case NODE_LOSS -> applyPermanently(this::loseNode);
      case NODE_JOIN -> applyPermanently(cluster::addNode);
      case REBALANCE -> applyPermanently(operator::editMap);
      case CONTEXT_MOVE -> applyPermanently(operator::moveContext);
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

  private Runnable failDisk(
      SimulatedNode node, Health health, Consumer<SimulatedNode> afterRepair) {
    return failNode(
        node,
        () -> node.getDisk().setHealth(health),
        () -> {
          node.getDisk().setHealth(Health.WORKING);
          afterRepair.accept(node);
        });
  }

  /** Half of the time the boot marker survives, and contradicts the damaged directory. */
  private Runnable damageData(Consumer<SimulatedDisk> damage) {
    Runnable stop = random.nextBoolean() ? dataLossNode::crash : dataLossNode::losePower;
    return failNode(
        dataLossNode,
        () -> {
          stop.run();
          oldImages.add(dataLossNode.getDisk().copyImage());
          damage.accept(dataLossNode.getDisk());
        },
        dataLossNode::restart);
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

  private Runnable partitionNetwork(
      SimulatedNode node, BiConsumer<List<Address>, List<Address>> cut) {
    List<Address> side = new ArrayList<>(List.of(node.getAddress()));
    List<Address> otherSide = new ArrayList<>();
    boolean isIsolation = random.nextBoolean();
    // A process on neither side reaches both, as a client that still talks to a deposed leader
    // does.
    List<List<Address>> choices = List.of(side, otherSide, new ArrayList<>());
    for (SimulatedNode other : cluster.getNodes()) {
      if (!other.equals(node)) {
        (isIsolation ? otherSide : choices.get(random.nextInt(choices.size())))
            .add(other.getAddress());
      }
    }
    cluster
        .getClients()
        .forEach(client -> choices.get(random.nextInt(choices.size())).add(client.getAddress()));
    List<List<Address>> sides =
        random.nextBoolean() ? List.of(side, otherSide) : List.of(otherSide, side);
    LOG.info("{}: partition from {} to {}", simulation, sides.getFirst(), sides.getLast());
    cut.accept(sides.getFirst(), sides.getLast());
    return network::healPartitions;
  }

  private Runnable degradeNetwork() {
    network.setConditions(
        new NetworkConditions(
            Duration.ofMillis(random.nextInt(1, 5)),
            random.nextDouble(0.2),
            random.nextDouble(0.3),
            random.nextDouble(0.3),
            Duration.ofSeconds(2)));
    return () -> network.setConditions(NetworkConditions.RELIABLE);
  }

  private Runnable holdFirstCopies() {
    List<Address> clients = cluster.getClients().stream().map(SimulatedClient::getAddress).toList();
    PacketFilter filter =
        network.holdPackets(packet ->
            packet.channel() == Channel.CLIENT
                && clients.contains(packet.sender())
                && Request.readFrom(packet.openPayload()).kind() == Request.Kind.ONLY_COPY);
    requestFilters.add(filter);
    return filter::stopCapture;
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
