package dev.tenure.testkit.simulation;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Environment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Carries packets between simulated processes.
 *
 * <p>A flushed packet passes the filters, the partitions and the random {@link NetworkConditions},
 * in that order. It is delivered to whichever process has the destination address when it arrives,
 * so a restarted node can receive what was sent to its previous process.
 */
public final class SimulatedNetwork {
  private final Simulation simulation;
  private final RandomGenerator random;
  private final Map<Address, Endpoint> endpoints = new HashMap<>();
  private final Map<Route, Link> links = new LinkedHashMap<>();
  private final List<PacketFilter> filters = new CopyOnWriteArrayList<>();
  private NetworkConditions conditions = NetworkConditions.RELIABLE;

  private record Route(Address sender, Address destination) {}

  /** One direction between two addresses. */
  private static final class Link {
    long lastArrivalNs;
    boolean isBlocked;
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
    this.conditions = conditions;
  }

  /**
   * Drops what {@code senders} send to {@code destinations}. The opposite direction is not
   * affected.
   */
  public void partitionOneWay(Collection<Address> senders, Collection<Address> destinations) {
    for (Address sender : senders) {
      for (Address destination : destinations) {
        getLink(sender, destination).isBlocked = true;
      }
    }
  }

  /** Drops what either side sends to the other. Partitions add up until they are healed. */
  public void partition(Collection<Address> side, Collection<Address> otherSide) {
    partitionOneWay(side, otherSide);
    partitionOneWay(otherSide, side);
  }

  public void healPartitions() {
    links.values().forEach(link -> link.isBlocked = false);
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
    boolean isLoopback = first.sender().equals(first.destination());
    Link link = getLink(first.sender(), first.destination());
    List<Packet> inOrder = new ArrayList<>(packets.size());
    for (Packet packet : packets) {
      if (passFilters(packet) && (isLoopback || (!link.isBlocked && passConditions(packet)))) {
        inOrder.add(packet);
      }
    }
    long nowNs = simulation.getNowNs();
    link.lastArrivalNs = Math.max(link.lastArrivalNs, nowNs + (isLoopback ? 0 : drawLatencyNs()));
    simulation.schedule(link.lastArrivalNs - nowNs, () -> inOrder.forEach(this::injectPacket));
  }

  private boolean passFilters(Packet packet) {
    for (PacketFilter filter : filters) {
      if (filter.capturePacket(packet)) {
        return false;
      }
    }
    return true;
  }

  /** Draws the faults of {@code packet}, and returns whether it is to be delivered in order. */
  private boolean passConditions(Packet packet) {
    if (random.nextDouble() < conditions.lossProbability()) {
      return false;
    }
    if (packet.channel() != Channel.CLIENT
        && random.nextDouble() < conditions.duplicateProbability()) {
      deliverLate(packet);
    }
    if (random.nextDouble() < conditions.delayProbability()) {
      deliverLate(packet);
      return false;
    }
    return true;
  }

  private void deliverLate(Packet packet) {
    // Delays spread over three orders of magnitude, to race with single messages and with
    // failovers.
    long delayNs = random.nextLong(1 + (conditions.maxDelay().toNanos() >> random.nextInt(10)));
    simulation.schedule(drawLatencyNs() + delayNs, () -> injectPacket(packet));
  }

  private long drawLatencyNs() {
    long maxNs = conditions.maxLatency().toNanos();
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
