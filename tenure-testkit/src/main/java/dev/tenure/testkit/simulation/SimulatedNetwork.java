package dev.tenure.testkit.simulation;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Carries packets between simulated processes.
 *
 * <p>A flushed packet passes the filters, the partitions and the random {@link NetworkConditions},
 * in that order. It is delivered to whichever process has the destination address when it arrives,
 * so a restarted node can receive what was sent to its previous process. Packets between the loops
 * of one process pass only the filters.
 */
public final class SimulatedNetwork {
  private static final long RETRANSMISSION_TIMEOUT_NS = 200_000_000;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Map<Address, Endpoint> endpoints = new HashMap<>();
  private final Map<Route, Link> links = new LinkedHashMap<>();
  private final Set<Route> blockedRoutes = new HashSet<>();
  private final List<PacketFilter> filters = new CopyOnWriteArrayList<>();
  private final List<ExtraConditions> extraConditions = new ArrayList<>();
  private final List<Redirection> redirections = new ArrayList<>();
  private final List<SegmentLoss> segmentLosses = new ArrayList<>();
  private NetworkConditions baseConditions = NetworkConditions.RELIABLE;
  private long linkBytesPerSecond;

  private record ExtraConditions(Predicate<Packet> predicate, NetworkConditions conditions) {}

  private record SegmentLoss(Address address, double probability) {}

  private record Redirection(Predicate<Packet> predicate, Address destination) {}

  private record Route(Address sender, Address destination) {}

  /** One direction between two addresses. */
  private static final class Link {
    long lastArrivalNs;
    long transmissionEndNs;
    long retransmissionNs;
    long sentBytes;

    /** Whether the last packet was held or lost, which stops keepalives as it would in TCP. */
    boolean isInterrupted;
  }

  public SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.splitRandom();
  }

  /** Gives {@code address} to {@code process}, and returns that process's environment. */
  public Environment attachProcess(SimulatedProcess process, Address address) {
    Endpoint endpoint = new Endpoint(this, process, address, random);
    endpoints.put(address, endpoint);
    return new Environment(process, endpoint, process, simulation.splitRandom(), new Counters());
  }

  public void setConditions(NetworkConditions conditions) {
    baseConditions = conditions;
  }

  /** Limits each direction between two addresses to {@code bytesPerSecond}; 0 is no limit. */
  public void limitBandwidth(long bytesPerSecond) {
    linkBytesPerSecond = bytesPerSecond;
  }

  /** Returns the payload bytes that have been transmitted in order, or are queued for that. */
  public long getSentBytes(Address sender, Address destination) {
    return getLink(sender, destination).sentBytes;
  }

  /** Applies the faults of {@code conditions} to matching packets too, until the result is run. */
  public Runnable addConditions(Predicate<Packet> predicate, NetworkConditions conditions) {
    ExtraConditions extra = new ExtraConditions(predicate, conditions);
    extraConditions.add(extra);
    return () -> extraConditions.remove(extra);
  }

  /**
   * Loses each write from or to {@code address} with {@code probability}, until the result is run.
   * As in TCP, it is retransmitted after 200 ms, and later writes on its link wait for it.
   */
  public Runnable loseSegments(Address address, double probability) {
    SegmentLoss loss = new SegmentLoss(address, probability);
    segmentLosses.add(loss);
    return () -> segmentLosses.remove(loss);
  }

  /**
   * Drops what {@code senders} send to {@code destinations}. The opposite direction is not
   * affected.
   */
  public void partitionOneWay(Collection<Address> senders, Collection<Address> destinations) {
    for (Address sender : senders) {
      for (Address destination : destinations) {
        blockedRoutes.add(new Route(sender.getProcess(), destination.getProcess()));
      }
    }
  }

  /** Drops what either side sends to the other. Partitions add up until they are healed. */
  public void partition(Collection<Address> side, Collection<Address> otherSide) {
    partitionOneWay(side, otherSide);
    partitionOneWay(otherSide, side);
  }

  public void healPartitions() {
    blockedRoutes.clear();
  }

  /** Withholds matching packets until the filter releases them. Never releasing them drops them. */
  public PacketFilter holdPackets(Predicate<Packet> predicate) {
    return addFilter(predicate, true);
  }

  /**
   * Delivers matching packets as usual and keeps a copy, to inspect or to release as a duplicate.
   */
  public PacketFilter copyPackets(Predicate<Packet> predicate) {
    return addFilter(predicate, false);
  }

  /**
   * Sends matching packets to {@code destination} instead, as a wrong leader hint would, until the
   * result is run.
   */
  public Runnable redirectPackets(Predicate<Packet> predicate, Address destination) {
    Redirection redirection = new Redirection(predicate, destination);
    redirections.add(redirection);
    return () -> redirections.remove(redirection);
  }

  /** Delivers {@code packet} now, regardless of filters, partitions and conditions. */
  public void injectPacket(Packet packet) {
    Endpoint endpoint = endpoints.get(packet.destination());
    if (endpoint != null) {
      simulation.recordInTrace(
          ((long) packet.destination().hashCode() << 32) ^ Arrays.hashCode(packet.payload()));
      endpoint.receivePacket(packet);
    }
  }

  Simulation getSimulation() {
    return simulation;
  }

  void removeFilter(PacketFilter filter) {
    filters.remove(filter);
  }

  /** Sends {@code packets}, which one process has flushed to one destination in a single write. */
  void transmitPackets(List<Packet> packets) {
    Packet first = packets.getFirst();
    boolean isLoopback = first.sender().sharesProcessWith(first.destination());
    boolean isBlocked = isBlocked(first.sender(), first.destination());
    Link link = getLink(first.sender(), first.destination());
    List<Packet> inOrder = new ArrayList<>(packets.size());
    for (Packet packet : packets) {
      if (!passFilters(packet)) {
        link.isInterrupted = true;
      } else if (isLoopback || !isBlocked) {
        link.isInterrupted = !isLoopback && isLost(packet);
        if (isLoopback || (!link.isInterrupted && passReordering(packet))) {
          inOrder.add(packet);
        }
      }
    }
    inOrder.forEach(packet -> link.sentBytes += packet.payload().length);
    long nowNs = simulation.getNowNs();
    // The writes that wait for a retransmission leave with it.
    if (!isLoopback && link.retransmissionNs <= nowNs && isSegmentLost(first)) {
      link.retransmissionNs = nowNs + RETRANSMISSION_TIMEOUT_NS;
      link.lastArrivalNs = Math.max(link.lastArrivalNs, link.retransmissionNs);
    }
    if (linkBytesPerSecond == 0 || isLoopback) {
      deliverInOrder(link, inOrder, nowNs + (isLoopback ? 0 : drawLatencyNs()));
      return;
    }
    for (Packet packet : inOrder) {
      link.transmissionEndNs =
          Math.max(link.transmissionEndNs, nowNs)
              + packet.payload().length * 1_000_000_000L / linkBytesPerSecond;
      deliverInOrder(link, List.of(packet), link.transmissionEndNs + drawLatencyNs());
    }
  }

  boolean isTransmitting(Address sender, Address destination) {
    return linkBytesPerSecond > 0
        && getLink(sender, destination).transmissionEndNs > simulation.getNowNs();
  }

  /** The loop {@code node} answers at no cost, however long its queue, as soon as it runs. */
  void requestKeepalive(Endpoint requester, Address node) {
    Address origin = requester.getLocalAddress();
    Runnable answer = () -> transmitKeepalive(node, origin, () -> requester.recordSignOfLife(node));
    transmitKeepalive(
        origin,
        node,
        () -> {
          Endpoint endpoint = endpoints.get(node);
          if (endpoint != null) {
            endpoint.getProcess().runBelowQueue(answer);
          }
        });
  }

  private void transmitKeepalive(Address sender, Address destination, Runnable onArrival) {
    Link link = getLink(sender, destination);
    if (sender.sharesProcessWith(destination)) {
      onArrival.run();
    } else if (!link.isInterrupted && !isBlocked(sender, destination)) {
      long waitNs = Math.max(0, link.retransmissionNs - simulation.getNowNs());
      simulation.schedule(waitNs + baseConditions.maxLatency().toNanos(), onArrival);
    }
  }

  private boolean isBlocked(Address sender, Address destination) {
    return blockedRoutes.contains(new Route(sender.getProcess(), destination.getProcess()));
  }

  private boolean isSegmentLost(Packet packet) {
    for (SegmentLoss loss : segmentLosses) {
      if ((loss.address().sharesProcessWith(packet.sender())
              || loss.address().sharesProcessWith(packet.destination()))
          && random.nextDouble() < loss.probability()) {
        return true;
      }
    }
    return false;
  }

  private void deliverInOrder(Link link, List<Packet> packets, long earliestArrivalNs) {
    link.lastArrivalNs = Math.max(link.lastArrivalNs, earliestArrivalNs);
    simulation.schedule(
        link.lastArrivalNs - simulation.getNowNs(), () -> packets.forEach(this::injectPacket));
  }

  private boolean passFilters(Packet packet) {
    for (PacketFilter filter : filters) {
      if (filter.capturePacket(packet)) {
        return false;
      }
    }
    for (Redirection redirection : redirections) {
      if (redirection.predicate().test(packet)) {
        deliverLate(
            new Packet(
                packet.sender(), redirection.destination(), packet.channel(), packet.payload()),
            Duration.ZERO);
        return false;
      }
    }
    return true;
  }

  private boolean isLost(Packet packet) {
    for (ExtraConditions extra : extraConditions) {
      if (extra.conditions().lossProbability() > 0
          && extra.predicate().test(packet)
          && random.nextDouble() < extra.conditions().lossProbability()) {
        return true;
      }
    }
    return random.nextDouble() < baseConditions.lossProbability();
  }

  /** Draws the delays of {@code packet}, and returns whether it is to be delivered in order. */
  private boolean passReordering(Packet packet) {
    for (ExtraConditions extra : extraConditions) {
      if (extra.predicate().test(packet) && !passReordering(packet, extra.conditions())) {
        return false;
      }
    }
    return passReordering(packet, baseConditions);
  }

  private boolean passReordering(Packet packet, NetworkConditions conditions) {

    if (packet.channel() != Channel.CLIENT
        && packet.channel() != Channel.CLIENT_RELAY
        && random.nextDouble() < conditions.duplicateProbability()) {
      deliverLate(packet, conditions.maxDelay());
    }
    if (random.nextDouble() < conditions.delayProbability()) {
      deliverLate(packet, conditions.maxDelay());
      return false;
    }
    return true;
  }

  private void deliverLate(Packet packet, Duration maxDelay) {
    // Delays spread over three orders of magnitude, to race with single messages and with
    // failovers.
    long delayNs = random.nextLong(1 + (maxDelay.toNanos() >> random.nextInt(10)));
    simulation.schedule(drawLatencyNs() + delayNs, () -> injectPacket(packet));
  }

  private long drawLatencyNs() {
    long maxNs = baseConditions.maxLatency().toNanos();
    return random.nextLong(maxNs / 2, maxNs + 1);
  }

  private PacketFilter addFilter(Predicate<Packet> predicate, boolean isBlocking) {
    PacketFilter filter = new PacketFilter(this, predicate, isBlocking);
    filters.add(filter);
    return filter;
  }

  private Link getLink(Address sender, Address destination) {
    return links.computeIfAbsent(new Route(sender, destination), _ -> new Link());
  }
}
