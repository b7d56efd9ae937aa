package dev.tenure.testkit.simulation;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.FailureDetector;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process's side of a {@link SimulatedNetwork}, with a send buffer for each destination. */
final class Endpoint implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(Endpoint.class);
  private static final long MAX_SOON_DELAY_NS = 3_000_000;
  private static final long MAX_BACKGROUND_DELAY_NS = 100_000_000;

  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final Address address;
  private final RandomGenerator random;
  private final Map<Channel, Handler> handlers = new EnumMap<>(Channel.class);
  private final Map<Address, SendBuffer> buffers = new HashMap<>();
  private final Map<Address, FailureDetector> failureDetectors = new HashMap<>();
  private long inputDelayNs;

  Endpoint(
      SimulatedNetwork network, SimulatedProcess process, Address address, RandomGenerator random) {
    this.network = network;
    this.process = process;
    this.address = address;
    this.random = random;
  }

  @Override
  public Address getLocalAddress() {
    return address;
  }

  @Override
  public boolean isReceivingFrom(Address sender) {
    return network.isTransmitting(sender, address);
  }

  @Override
  public long getSilenceNs(Address node) {
    FailureDetector detector =
        failureDetectors.computeIfAbsent(
            node, _ -> new FailureDetector(() -> network.requestKeepalive(this, node)));
    if (node.equals(address) || isReceivingFrom(node)) {
      detector.recordSignOfLife();
    }
    return detector.pollSilenceNs(process.getNowNs());
  }

  @Override
  public void registerHandler(Channel channel, Handler handler) {
    if (handlers.putIfAbsent(channel, handler) != null) {
      throw new IllegalStateException(
          "channel " + channel + " of " + address + " already has a handler");
    }
  }

  @Override
  public void send(Address destination, Channel channel, Message message, Urgency urgency) {
    ByteWriter writer = new ByteWriter();
    message.writeTo(writer);
    if (writer.getSize() > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message of "
              + writer.getSize()
              + " bytes on "
              + channel
              + " exceeds "
              + MAX_MESSAGE_BYTES);
    }
    Packet packet = new Packet(address, destination, channel, writer.toByteArray());
    buffers.computeIfAbsent(destination, _ -> new SendBuffer()).addPacket(packet, urgency);
  }

  /**
   * Queues {@code packet} on the loop. The network corrupts nothing, so a decoding error fails the
   * simulation.
   */
  void receivePacket(Packet packet) {
    recordSignOfLife(packet.sender());
    long arrivalNs = process.getNowNs();
    process.execute(() -> {
      inputDelayNs = process.getNowNs() - arrivalNs;
      LOG.trace("{}: {}", network.getSimulation(), packet);
      process.chargeForMessage();
      Handler handler = handlers.get(packet.channel());
      if (handler != null) {
        byte[] buffer = packet.payload().clone();
        handler.handleMessage(packet.sender(), new ByteReader(buffer));
        // A real connection reuses its buffer, which corrupts what a handler has not copied.
        Arrays.fill(buffer, (byte) -1);
      }
      inputDelayNs = 0;
    });
  }

  @Override
  public long getInputDelayNs() {
    return inputDelayNs;
  }

  SimulatedProcess getProcess() {
    return process;
  }

  void recordSignOfLife(Address sender) {
    FailureDetector detector = failureDetectors.get(sender);
    if (detector != null) {
      detector.recordSignOfLife();
    }
  }

  /** Packets that leave together, when the most urgent of them is due. */
  private final class SendBuffer {
    private List<Packet> packets = new ArrayList<>();
    private long flushDueNs = Long.MAX_VALUE;

    void addPacket(Packet packet, Urgency urgency) {
      packets.add(packet);
      long delayNs =
          switch (urgency) {
            case IMMEDIATE -> 0;
            case SOON -> random.nextLong(MAX_SOON_DELAY_NS);
            case BACKGROUND -> random.nextLong(MAX_BACKGROUND_DELAY_NS);
          };
      if (process.getNowNs() + delayNs >= flushDueNs) {
        return;
      }
      flushDueNs = process.getNowNs() + delayNs;
      if (delayNs == 0) {
        process.runAtFlush(this::flushPackets);
      } else {
        process.schedule(delayNs, () -> process.runAtFlush(this::flushPackets));
      }
    }

    private void flushPackets() {
      if (process.getNowNs() >= flushDueNs) {
        List<Packet> flushed = packets;
        packets = new ArrayList<>();
        flushDueNs = Long.MAX_VALUE;
        network.transmitPackets(flushed);
      }
    }
  }
}
