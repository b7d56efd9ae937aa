package dev.tenure.chaos;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.server.fault.NodeFault;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Partitions, and invalid input on a node's port. */
final class NetworkFaults {
  static final NodeFault[] ISOLATION = {
    NodeFault.DROP_FROM_NODES,
    NodeFault.DROP_TO_NODES,
    NodeFault.DROP_FROM_CLIENTS,
    NodeFault.DROP_TO_CLIENTS
  };

  /** The phases of a flapping link range from well below to well above an election timeout. */
  private static final int MIN_FLAP_PHASE_MS = 50;

  private static final int MAX_FLAP_PHASE_MS = 700;

  private static final int RANDOM_FRAME_COUNT = 30;
  private static final int MAX_RANDOM_PAYLOAD_BYTES = 200;
  private static final int FRAME_TYPE_BOUND = 16;
  private static final int SOCKET_TIMEOUT_MS = 60_000;

  private NetworkFaults() {}

  static String isolateNode(Injection injection) throws IOException {
    return dropMessages(injection, ISOLATION);
  }

  static String dropInbound(Injection injection) throws IOException {
    return dropMessages(injection, NodeFault.DROP_FROM_NODES, NodeFault.DROP_FROM_CLIENTS);
  }

  static String dropOutbound(Injection injection) throws IOException {
    return dropMessages(injection, NodeFault.DROP_TO_NODES, NodeFault.DROP_TO_CLIENTS);
  }

  /** Clients still reach the deposed leader, so this is the partition that provokes stale reads. */
  static String isolateFromPeers(Injection injection) throws IOException {
    return dropMessages(injection, NodeFault.DROP_FROM_NODES, NodeFault.DROP_TO_NODES);
  }

  static String flapNode(Injection injection) throws IOException {
    LocalNode node = injection.selectLeader();
    int partitionCount = 0;
    for (Duration remaining = injection.settings.duration();
        remaining.isPositive();
        partitionCount++) {
      Duration phase =
          Duration.ofMillis(injection.random.nextInt(MIN_FLAP_PHASE_MS, MAX_FLAP_PHASE_MS));
      injection.cluster.setFaults(node, ISOLATION);
      Polling.sleepFor(phase);
      injection.cluster.setFaults(node);
      Polling.sleepFor(phase);
      remaining = remaining.minus(phase.multipliedBy(2));
    }
    return "isolated " + partitionCount + " times";
  }

  /** Sends oversized, truncated and random frames, each on a connection of its own. */
  static String sendMalformedFrames(Injection injection) throws IOException {
    LocalNode node = injection.selectLeader();
    RandomGenerator random = injection.random;
    List<byte[]> frames = new ArrayList<>();
    frames.add(createFrame(Integer.MAX_VALUE, 0, random));
    frames.add(createFrame(-1, 0, random));
    frames.add(createFrame(MAX_RANDOM_PAYLOAD_BYTES, 1, random));
    random
        .ints(RANDOM_FRAME_COUNT, 0, MAX_RANDOM_PAYLOAD_BYTES)
        .forEach(length -> frames.add(createFrame(length, length, random)));
    for (byte[] frame : frames) {
      sendFrame(node, frame);
    }
    return "the node closed all " + frames.size() + " connections";
  }

  private static String dropMessages(Injection injection, NodeFault... faults) throws IOException {
    return "%,d messages were dropped"
        .formatted(injection.applyNodeFaults("fault.dropped_messages", faults));
  }

  private static byte[] createFrame(int declaredLength, int actualLength, RandomGenerator random) {
    byte[] payload = new byte[actualLength];
    random.nextBytes(payload);
    return new ByteWriter()
        .writeInt(declaredLength)
        .writeByte(random.nextInt(FRAME_TYPE_BOUND))
        .writeRaw(payload)
        .toByteArray();
  }

  /** Returns when the node has closed the connection. */
  private static void sendFrame(LocalNode node, byte[] frame) throws IOException {
    try (Socket socket = new Socket(node.getAddress().host(), node.getAddress().port())) {
      socket.setSoTimeout(SOCKET_TIMEOUT_MS);
      try {
        socket.getOutputStream().write(frame);
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      } catch (SocketException _) {
        // A close with unread input arrives as a reset. A timeout is not a SocketException.
      }
    }
  }
}
