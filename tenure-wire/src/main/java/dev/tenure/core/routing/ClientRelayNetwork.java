package dev.tenure.core.routing;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.ForwardingNetwork;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.routing.ClientRelayMessage.Kind;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A client's network, which sends through a <em>relay</em> while its link to a live node is cut.
 * Event loop only.
 *
 * <p>A probe that returns through a relay installs a route, and one that returns directly removes
 * it. {@link ClientRelayService} is the nodes' part.
 */
public final class ClientRelayNetwork extends ForwardingNetwork {
  private static final long DIRECT_PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Route(Address relay, long nextProbeNs) {}

  private final Scheduler scheduler;
  private final Map<Kind, Handler> handlers = new EnumMap<>(Kind.class);
  private final Map<Address, Route> routes = new HashMap<>();

  /** By node, the relays since its link was cut. A reply returns through that of its request. */
  private final Map<Address, Set<Address>> usedRelays = new HashMap<>();

  /** By node, when its last message arrived through a relay. */
  private final Map<Address, Long> lastRelayedNs = new HashMap<>();

  private long clusterId = ClusterMap.NO_CLUSTER;

  /** Registers the handler of {@link Channel#CLIENT_RELAY} with {@code delegate}. */
  public ClientRelayNetwork(Scheduler scheduler, Network delegate) {
    super(delegate);
    this.scheduler = scheduler;
    delegate.registerHandler(Channel.CLIENT_RELAY, this::handleMessage);
  }

  /** Finds routes to the nodes that {@code router}, which must use this network, cannot reach. */
  public void attachRouter(ClusterRouter router) {
    clusterId = router.getMap().clusterId();
    router.setRelayProber(this::sendProbe);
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
    Route route = routes.get(destination);
    Kind kind = route == null ? null : Kind.findKind(channel);
    if (route == null || kind == null) {
      delegate.send(destination, channel, message, urgency);
      return;
    }
    long nowNs = scheduler.getNowNs();
    if (nowNs - route.nextProbeNs() >= 0) {
      routes.put(destination, new Route(route.relay(), nowNs + DIRECT_PROBE_INTERVAL_NS));
      sendProbe(destination, destination);
    }
    delegate.send(
        route.relay(),
        Channel.CLIENT_RELAY,
        new ClientRelayMessage(kind, clusterId, false, destination, message.encode()),
        urgency);
  }

  @Override
  public long getBacklogBytes(Address destination) {
    Route route = routes.get(destination);
    return delegate.getBacklogBytes(route == null ? destination : route.relay());
  }

  /** A relay forwards no keepalives, so only the relayed messages of a node show its life. */
  @Override
  public long getSilenceNs(Address node) {
    long directNs = delegate.getSilenceNs(node);
    Long relayedNs = lastRelayedNs.get(node);
    return relayedNs == null ? directNs : Math.min(directNs, scheduler.getNowNs() - relayedNs);
  }

  @Override
  public boolean isReceivingFrom(Address sender) {
    return delegate.isReceivingFrom(sender)
        || usedRelays.getOrDefault(sender, Set.of()).stream().anyMatch(delegate::isReceivingFrom);
  }

  private void sendProbe(Address node, Address nextHop) {
    delegate.send(
        nextHop,
        Channel.CLIENT_RELAY,
        new ClientRelayMessage(Kind.PROBE, clusterId, false, node, new byte[0]));
  }

  private void handleMessage(Address sender, ByteReader reader) {
    ClientRelayMessage message = ClientRelayMessage.readFrom(reader);
    Address node = message.peer();
    lastRelayedNs.put(node, scheduler.getNowNs());
    if (message.kind() != Kind.PROBE) {
      Handler handler = handlers.get(message.kind());
      if (handler != null) {
        handler.handleMessage(node, new ByteReader(message.payload()));
      }
    } else if (sender.equals(node)) {
      routes.remove(node);
      usedRelays.remove(node);
      lastRelayedNs.remove(node);
    } else {
      routes.put(node, new Route(sender, scheduler.getNowNs()));
      usedRelays.computeIfAbsent(node, unused -> new HashSet<>()).add(sender);
    }
  }
}
