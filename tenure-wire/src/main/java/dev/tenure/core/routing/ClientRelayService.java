package dev.tenure.core.routing;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.ForwardingNetwork;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.routing.ClientRelayMessage.Kind;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in {@link ClientRelayNetwork}: it forwards between its clients and other members,
 * and gives its own handlers a synthetic address for each client that comes through a relay. That
 * address names the relay, so only a congested client has state. Event loop only.
 */
public final class ClientRelayService extends ForwardingNetwork {
  /** No host name has a space. */
  private static final String SEPARATOR = " via ";

  /** Replication shares the link to a member, so a longer backlog drops relayed messages. */
  private static final long MAX_BACKLOG_BYTES = 6 << 20;

  /** From this backlog on, a relayed client counts as not reading, and gets no large result. */
  private static final long CONGESTED_BACKLOG_BYTES = 1 << 20;

  /** Exceeds the reply for any result that a leader admits regardless of the backlog. */
  private static final int SMALL_REPLY_BYTES = 4 << 10;

  private static final long CONGESTION_TIMEOUT_NS = 250_000_000;

  private final Scheduler scheduler;
  private final Counters counters;

  /** From this backlog for a client on, its relay drops large replies, and the client resends. */
  private final long maxClientBacklogBytes;

  /** The expiry timer of the last congestion report, by the client's synthetic address. */
  private final Map<Address, Scheduler.Cancellable> congestionTimers = new HashMap<>();

  private final Map<Kind, Handler> handlers = new EnumMap<>(Kind.class);
  private @Nullable ClusterMap map;

  /**
   * Registers the handler of {@link Channel#CLIENT_RELAY}, which is silent until there is a map.
   */
  public ClientRelayService(
      Scheduler scheduler, Network delegate, Counters counters, long maxClientBacklogBytes) {
    super(delegate);
    this.scheduler = scheduler;
    this.counters = counters;
    this.maxClientBacklogBytes = maxClientBacklogBytes;
    delegate.registerHandler(Channel.CLIENT_RELAY, this::handleMessage);
  }

  public void updateMap(ClusterMap newMap) {
    map = newMap;
  }

  @Override
  public void registerHandler(Channel channel, Handler handler) {
    Kind kind = Kind.findKind(channel);
    if (kind != null) {
      handlers.put(kind, handler);
    }
    delegate.registerHandler(channel, handler);
  }

  @Override
  public void send(Address destination, Channel channel, Message message, Urgency urgency) {
    Address relay = findRelay(destination);
    if (relay == null) {
      delegate.send(destination, channel, message, urgency);
      return;
    }
    String host = destination.host();
    sendToMember(
        relay,
        new ClientRelayMessage(
            Objects.requireNonNull(Kind.findKind(channel)),
            Objects.requireNonNull(map).clusterId(),
            true,
            Address.parseLoop(host.substring(0, host.indexOf(SEPARATOR))),
            message.encode()));
  }

  @Override
  public long getBacklogBytes(Address destination) {
    Address relay = findRelay(destination);
    long byteCount = delegate.getBacklogBytes(relay == null ? destination : relay);
    return relay != null
            && (byteCount >= CONGESTED_BACKLOG_BYTES || congestionTimers.containsKey(destination))
        ? Long.MAX_VALUE
        : byteCount;
  }

  private static Address createRelayedAddress(Address client, Address relay) {
    return new Address(client + SEPARATOR + relay, 0);
  }

  private static @Nullable Address findRelay(Address address) {
    int index = address.port() == 0 ? address.host().indexOf(SEPARATOR) : -1;
    return index < 0
        ? null
        : Address.parseLoop(address.host().substring(index + SEPARATOR.length()));
  }

  private void handleMessage(Address sender, ByteReader reader) {
    ClientRelayMessage message = ClientRelayMessage.readFrom(reader);
    if (map == null || message.clusterId() != map.clusterId()) {
      return;
    }
    if (map.findMember(sender) != null) {
      handleMemberMessage(sender, message);
    } else if (message.peer().equals(getLocalAddress())) {
      delegate.send(sender, Channel.CLIENT_RELAY, message.createProbeReply());
    } else if (!message.isReply() && map.findMember(message.peer()) != null) {
      sendToMember(message.peer(), message.withPeer(sender));
    }
  }

  private void handleMemberMessage(Address member, ClientRelayMessage message) {
    Handler handler = handlers.get(message.kind());
    if (message.isReply()) {
      forwardReply(member, message);
    } else if (message.kind() == Kind.CONGESTION) {
      recordCongestion(createRelayedAddress(message.peer(), member));
    } else if (message.kind() == Kind.PROBE) {
      sendToMember(member, message.createProbeReply());
    } else if (handler != null) {
      try {
        handler.handleMessage(
            createRelayedAddress(message.peer(), member), new ByteReader(message.payload()));
      } catch (MalformedDataException unused) {
        // The payload is the client's, so the connection to its relay must stay open.
        counters.increment("network.dropped_messages");
      }
    }
  }

  private void forwardReply(Address member, ClientRelayMessage reply) {
    Address client = reply.peer();
    long backlogBytes = delegate.getBacklogBytes(client);
    // The other half leaves room for the replies in transit.
    if (reply.kind() == Kind.CLIENT && backlogBytes >= maxClientBacklogBytes / 2) {
      sendToMember(
          member,
          new ClientRelayMessage(Kind.CONGESTION, reply.clusterId(), false, client, new byte[0]));
      if (backlogBytes >= maxClientBacklogBytes && reply.payload().length > SMALL_REPLY_BYTES) {
        counters.increment("network.dropped_messages");
        return;
      }
    }
    delegate.send(client, Channel.CLIENT_RELAY, reply.withPeer(member));
  }

  private void recordCongestion(Address client) {
    Scheduler.Cancellable previousTimer =
        congestionTimers.put(
            client,
            scheduler.schedule(CONGESTION_TIMEOUT_NS, () -> congestionTimers.remove(client)));
    if (previousTimer != null) {
      previousTimer.cancel();
    }
  }

  private void sendToMember(Address member, ClientRelayMessage message) {
    if (delegate.getBacklogBytes(member) >= MAX_BACKLOG_BYTES) {
      counters.increment("network.dropped_messages");
      return;
    }
    if (message.kind() != Kind.PROBE && message.kind() != Kind.CONGESTION) {
      counters.increment("network.relayed_messages");
    }
    delegate.send(member, Channel.CLIENT_RELAY, message);
  }
}
