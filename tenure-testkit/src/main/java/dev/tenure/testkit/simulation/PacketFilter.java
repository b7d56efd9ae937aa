package dev.tenure.testkit.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Captures the packets that match a predicate as they are flushed, for a scripted test. */
public final class PacketFilter {
  private final SimulatedNetwork network;
  private final Predicate<Packet> predicate;
  private final boolean isBlocking;
  private final List<Packet> packets = new ArrayList<>();

  PacketFilter(SimulatedNetwork network, Predicate<Packet> predicate, boolean isBlocking) {
    this.network = network;
    this.predicate = predicate;
    this.isBlocking = isBlocking;
  }

  /**
   * Returns the captured packets, oldest first, each of which {@link SimulatedNetwork#injectPacket}
   * can deliver.
   */
  public List<Packet> getPackets() {
    return List.copyOf(packets);
  }

  public boolean hasPackets() {
    return !packets.isEmpty();
  }

  /** Stops capturing. Held packets are dropped unless they are released or injected later. */
  public void stopCapture() {
    network.removeFilter(this);
  }

  /** Stops capturing and delivers the captured packets in order. Copies arrive as duplicates. */
  public void releasePackets() {
    stopCapture();
    packets.forEach(network::injectPacket);
    packets.clear();
  }

  /** Captures {@code packet} if it matches, and returns whether that prevents its delivery. */
  boolean capturePacket(Packet packet) {
    if (!predicate.test(packet)) {
      return false;
    }
    packets.add(packet);
    return isBlocking;
  }
}
