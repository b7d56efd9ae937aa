package dev.tenure.core.placement;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.ForwardingNetwork;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends through a third node, the <em>relay</em>, while the link to a live node is cut. Handovers
 * alone are not enough: a shard whose majority is at one end of the cut must be led from there.
 *
 * <p>The {@link LinkMonitor} probes each silent node through a relay. An answer installs a route,
 * which expires unless further answers renew it. Replication is never relayed, so a leader always
 * has direct links to a majority.
 */
public final class RelayNetwork extends ForwardingNetwork {
  private static final long ROUTE_TTL_NS = TimeUnit.SECONDS.toNanos(1);

  /** Leaves room for the two addresses of a {@link Header}. */
  private static final int MAX_PAYLOAD_BYTES = Network.MAX_MESSAGE_BYTES - (4 << 10);

  /** The order of the constants is part of the wire format. */
  private enum Kind {
    PROBE(null),
    /** A probe on a route that is in use. The receiver adopts it, since a cut may be one-way. */
    RENEWAL(null),
    PROBE_REPLY(null),
    CLUSTER(Channel.CLUSTER),
    COMMIT(Channel.COMMIT),
    ROUTING(Channel.ROUTING);

    private static final Kind[] VALUES = values();

    /** The channel of the payload, or null if there is none. */
    private final @Nullable Channel channel;

    Kind(@Nullable Channel channel) {
      this.channel = channel;
    }

    static @Nullable Kind findKind(Channel channel) {
      for (Kind kind : VALUES) {
        if (kind.channel == channel) {
          return kind;
        }
      }
      return null;
    }
  }

  private record Header(Kind kind, Address origin, Address destination) implements Message {
    static Header readFrom(ByteReader reader) {
      return new Header(
          reader.readEnum(Kind.VALUES), Address.readFrom(reader), Address.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      origin.writeTo(writer.writeEnum(kind));
      destination.writeTo(writer);
    }
  }

  private record Route(Address relay, long expiryNs) {}

  private final Scheduler scheduler;
  private final Counters counters;
  private final Map<Channel, Handler> handlers = new EnumMap<>(Channel.class);
  private final Map<Address, Route> routes = new HashMap<>();
  private final Set<Address> probedNodes = new HashSet<>();

  /** Registers the handler of {@link Channel#RELAY} with the network of {@code environment}. */
  public RelayNetwork(Environment environment) {
    super(environment.network());
    scheduler = environment.scheduler();
    counters = environment.counters();
    delegate.registerHandler(Channel.RELAY, this::handleMessage);
  }

  @Override
  public void registerHandler(Channel channel, Handler handler) {
    handlers.put(channel, handler);
    delegate.registerHandler(channel, handler);
  }

  @Override
  public void send(Address destination, Channel channel, Message message, Urgency urgency) {
    Address relay = routes.isEmpty() ? null : findRelay(destination);
    Kind kind = relay == null ? null : Kind.findKind(channel);
    if (relay != null && kind != null) {
      byte[] payload = message.encode();
      if (payload.length <= MAX_PAYLOAD_BYTES) {
        counters.increment("network.relayed_messages");
        sendPayload(relay, new Header(kind, getLocalAddress(), destination), payload);
        return;
      }
    }
    delegate.send(destination, channel, message, urgency);
  }

  /** A route shows that its node has recently answered through the relay. */
  @Override
  public long getSilenceNs(Address node) {
    return routes.isEmpty() || findRelay(node) == null ? delegate.getSilenceNs(node) : 0;
  }

  /** Returns the network without relays. */
  Network getDirectNetwork() {
    return delegate;
  }

  /** Probes {@code node} through its current relay, or else through {@code candidate}. */
  void probeNode(Address node, Address candidate) {
    probedNodes.add(node);
    Address relay = findRelay(node);
    delegate.send(
        relay == null ? candidate : relay,
        Channel.RELAY,
        new Header(relay == null ? Kind.PROBE : Kind.RENEWAL, getLocalAddress(), node));
  }

  /** Ends the relaying to {@code node}, which has answered directly. */
  void removeRoute(Address node) {
    probedNodes.remove(node);
    routes.remove(node);
  }

  private @Nullable Address findRelay(Address destination) {
    Route route = routes.get(destination);
    if (route != null && scheduler.getNowNs() - route.expiryNs() > 0) {
      routes.remove(destination);
      return null;
    }
    return route == null ? null : route.relay();
  }

  private void handleMessage(Address sender, ByteReader reader) {
    Header header = Header.readFrom(reader);
    Channel channel = header.kind().channel;
    Handler handler = channel == null ? null : handlers.get(channel);
    if (!header.destination().equals(getLocalAddress())) {
      byte[] payload = reader.readRaw(reader.getRemaining());
      // One hop only, so that two nodes that disagree about an address form no loop.
      if (sender.equals(header.origin())) {
        sendPayload(header.destination(), header, payload);
      }
    } else if (channel == null) {
      handleProbe(sender, header);
    } else if (handler != null) {
      handler.handleMessage(header.origin(), reader);
    } else {
      reader.skipBytes(reader.getRemaining());
    }
  }

  private void handleProbe(Address relay, Header header) {
    Address node = header.origin();
    if (header.kind() == Kind.RENEWAL
        || (header.kind() == Kind.PROBE_REPLY && probedNodes.contains(node))) {
      routes.put(node, new Route(relay, scheduler.getNowNs() + ROUTE_TTL_NS));
    }
    if (header.kind() != Kind.PROBE_REPLY) {
      delegate.send(relay, Channel.RELAY, new Header(Kind.PROBE_REPLY, getLocalAddress(), node));
    }
  }

  private void sendPayload(Address nextHop, Header header, byte[] payload) {
    delegate.send(
        nextHop,
        Channel.RELAY,
        writer -> {
          header.writeTo(writer);
          writer.writeRaw(payload);
        });
  }
}
