package dev.tenure.testkit;

import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.request.Request;
import dev.tenure.testkit.simulation.NetworkConditions;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts random network faults. Each method returns the action that ends its fault and no other.
 */
final class NetworkFaults {
  private static final Logger LOG = LoggerFactory.getLogger(NetworkFaults.class);
  private static final Duration LATENCY = NetworkConditions.RELIABLE.maxLatency();
  private static final NetworkConditions TOTAL_LOSS =
      new NetworkConditions(LATENCY, 1, 0, 0, Duration.ZERO);

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final List<PacketFilter> requestFilters = new ArrayList<>();

  NetworkFaults(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    this.random = random;
  }

  /**
   * Cuts {@code node} off from all other nodes, or a random side with it from a random other side.
   */
  Runnable partitionNetwork(SimulatedNode node, boolean isOneWay) {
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
    LOG.info("Partition from {} to {}", sides.getFirst(), sides.getLast());
    Predicate<Packet> isForward = matchRoute(sides.getFirst(), sides.getLast());
    return network.addConditions(
        isOneWay ? isForward : isForward.or(matchRoute(sides.getLast(), sides.getFirst())),
        TOTAL_LOSS);
  }

  /** Drops what {@code sender} sends to {@code destination}, and half of the time the reverse. */
  Runnable cutLink(SimulatedNode sender, SimulatedNode destination) {
    List<Address> from = List.of(sender.getAddress());
    List<Address> to = List.of(destination.getAddress());
    boolean isOneWay = random.nextBoolean();
    LOG.info(
        "The link from {} to {} is cut {}",
        sender,
        destination,
        isOneWay ? "one way" : "both ways");
    return network.addConditions(
        isOneWay ? matchRoute(from, to) : matchRoute(from, to).or(matchRoute(to, from)),
        TOTAL_LOSS);
  }

  /** Drops the replication messages from and to {@code node}, and no others. */
  Runnable cutReplication(SimulatedNode node) {
    LOG.info("Replication is cut at {}", node);
    return network.addConditions(
        matchChannel(Channel.REPLICATION).and(matchEndpoint(node)), TOTAL_LOSS);
  }

  /**
   * Keeps sending {@code node} part of what is meant for the leaders of the shards that it leads
   * now.
   */
  Runnable freezeLeaderHints(SimulatedNode node) {
    Map<Integer, SimulatedLoop> leaders = new HashMap<>();
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      Optional<SimulatedLoop> leader = cluster.findLeaderLoop(shard);
      if (leader.isPresent()) {
        leaders.put(shard, leader.get());
      }
    }
    // One write that cannot commit blocks all later reads, and so would hide a stale one.
    Predicate<Packet> isMisrouted =
        random.nextBoolean() ? NetworkFaults::isRead : _ -> random.nextBoolean();
    List<Runnable> repairs = new ArrayList<>();
    for (SimulatedLoop loop : node.getLoops()) {
      repairs.add(
          network.redirectPackets(
              isMisrouted.and(packet -> loop.equals(leaders.get(findRoutedShard(packet)))),
              loop.getAddress()));
    }
    return () -> repairs.forEach(Runnable::run);
  }

  Runnable degradeAllMessages() {
    return network.addConditions(
        _ -> true,
        new NetworkConditions(
            LATENCY,
            random.nextDouble(0.2) / (1 << random.nextInt(6)),
            random.nextDouble(0.3),
            random.nextDouble(0.3),
            drawMaxDelay()));
  }

  /** Delays or duplicates most messages of a few kinds, so that all others overtake them. */
  Runnable reorderSelectedMessages(SimulatedNode node) {
    Predicate<Packet> isSelected =
        switch (random.nextInt(9)) {
          case 0 -> matchChannel(Channel.CLIENT);
          case 1 -> matchChannel(Channel.ROUTING);
          case 2 -> matchChannel(Channel.REPLICATION).and(matchEndpoint(node));
          case 3 -> matchChannel(Channel.COMMIT).and(matchEndpoint(node));
          case 4 -> matchChannel(Channel.CLUSTER).and(matchEndpoint(node));
          default -> matchRandomShardMessages();
        };
    return network.addConditions(
        isSelected,
        new NetworkConditions(
            LATENCY, 0, random.nextInt(3) / 2.0, random.nextInt(3) / 2.0, drawMaxDelay()));
  }

  /** Holds the first copies of requests. Ending the fault stops holding, but releases nothing. */
  Runnable holdFirstCopies() {

    PacketFilter filter =
        network.holdPackets(packet ->
            isRequest(packet)
                && Request.readFrom(packet.openPayload()).kind() == Request.Kind.ONLY_COPY);
    requestFilters.add(filter);
    return filter::stopCapture;
  }

  List<Packet> takeHeldRequests() {
    requestFilters.forEach(PacketFilter::stopCapture);
    List<Packet> packets =
        requestFilters.stream().flatMap(filter -> filter.getPackets().stream()).toList();
    requestFilters.clear();
    return packets;
  }

  /**
   * Returns the shard to whose presumed leader {@code packet} was sent, or -1 for a reply or
   * another channel.
   */
  private int findRoutedShard(Packet packet) {
    return switch (packet.findShardMessage()) {
      case null -> isRequest(packet) ? Request.readFrom(packet.openPayload()).id().shard() : -1;
      case ShardMessage.Prepare _,
          ShardMessage.Release _,
          ShardMessage.Commit _,
          ShardMessage.Confirm _,
          ShardMessage.Inquire _,
          ShardMessage.Fetch _,
          ShardMessage.HandDown _ ->
          packet.readEnvelope().toShard();
      default -> -1;
    };
  }

  private boolean isRequest(Packet packet) {
    return packet.channel() == Channel.CLIENT
        && cluster.getClients().stream()
            .anyMatch(client -> client.getAddress().equals(packet.sender()));
  }

  private static boolean isRead(Packet packet) {
    ShardMessage message = packet.findShardMessage();
    return message instanceof ShardMessage.Confirm
        || (message instanceof ShardMessage.Prepare prepare && !prepare.isLogged());
  }

  private Duration drawMaxDelay() {
    return Duration.ofMillis(4_000 >> random.nextInt(8));
  }

  private Predicate<Packet> matchRandomShardMessages() {
    Map<Class<?>, Boolean> isSelectedByType = new HashMap<>();
    return packet -> {
      ShardMessage message = packet.findShardMessage();
      return message != null
          && isSelectedByType.computeIfAbsent(message.getClass(), _ -> random.nextInt(3) == 0);
    };
  }

  private static Predicate<Packet> matchChannel(Channel channel) {
    return packet -> packet.channel() == channel;
  }

  private static Predicate<Packet> matchEndpoint(SimulatedNode node) {
    return packet ->
        packet.sender().sharesProcessWith(node.getAddress())
            || packet.destination().sharesProcessWith(node.getAddress());
  }

  private static Predicate<Packet> matchRoute(List<Address> senders, List<Address> destinations) {
    return packet ->
        senders.contains(packet.sender().getProcess())
            && destinations.contains(packet.destination().getProcess());
  }
}
