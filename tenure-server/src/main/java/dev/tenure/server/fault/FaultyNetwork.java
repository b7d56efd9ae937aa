package dev.tenure.server.fault;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.ForwardingNetwork;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.node.ClusterNetwork;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Drops and holds messages as the node's {@link NodeFault}s require. */
final class FaultyNetwork extends ForwardingNetwork {
  /** The size from which a prepare counts as large. */
  static final int LARGE_DEMAND_BYTES = 8 << 10;

  /** Further messages are lost, as on any network. */
  private static final int MAX_HELD_MESSAGES = 65_536;

  private final FaultInjection faults;
  private final Queue<Runnable> heldDeliveries = new ArrayDeque<>();
  private @Nullable AttemptId largeAttempt;

  FaultyNetwork(Network delegate, FaultInjection faults) {
    super(delegate);
    this.faults = faults;
  }

  @Override
  public void registerHandler(Channel channel, Handler handler) {
    delegate.registerHandler(
        channel,
        (sender, reader) -> {
          if (isDropped(sender, channel, NodeFault.DROP_FROM_NODES, NodeFault.DROP_FROM_CLIENTS)) {
            faults.incrementCounter("fault.dropped_messages");
            reader.skipBytes(reader.getRemaining());
          } else if (channel == Channel.COMMIT && isHoldingMessages()) {
            deliverOrHold(handler, sender, reader.readRaw(reader.getRemaining()));
          } else {
            handler.handleMessage(sender, reader);
          }
        });
  }

  @Override
  public void send(Address destination, Channel channel, Message message, Urgency urgency) {
    if (isDropped(destination, channel, NodeFault.DROP_TO_NODES, NodeFault.DROP_TO_CLIENTS)) {
      faults.incrementCounter("fault.dropped_messages");
      return;
    }
    if (channel == Channel.COMMIT && faults.isActive(NodeFault.HOLD_LARGE_GRANTS)) {
      detectLargeAttempt(message);
    }
    delegate.send(destination, channel, message, urgency);
  }

  /** Adapts the failure detector to {@code active}. Empty {@code peers} stands for all nodes. */
  void updateKeepalives(Set<NodeFault> active, List<Address> peers) {
    boolean cutsNodes =
        active.contains(NodeFault.DROP_FROM_NODES) || active.contains(NodeFault.DROP_TO_NODES);
    boolean cutsClients =
        active.contains(NodeFault.DROP_FROM_CLIENTS) || active.contains(NodeFault.DROP_TO_CLIENTS);
    dropKeepalives(peer ->
        peer.port() == 0
            ? cutsClients
            : cutsNodes
                && !peer.sharesProcessWith(getLocalAddress())
                && (peers.isEmpty() || peers.contains(peer.getProcess())));
  }

  void deliverHeldMessages() {
    while (!heldDeliveries.isEmpty()) {
      heldDeliveries.remove().run();
      faults.incrementCounter("fault.released_messages");
    }
  }

  private void detectLargeAttempt(Message message) {
    byte[] encoded = message.encode();
    if (encoded.length >= LARGE_DEMAND_BYTES
        && decodeMessage(encoded) instanceof ShardMessage.Prepare prepare) {
      largeAttempt = prepare.attempt();
    }
  }

  private static ShardMessage decodeMessage(byte[] envelope) {
    return ClusterNetwork.decodeCommitMessage(envelope).message();
  }

  private boolean isDropped(
      Address peer, Channel channel, NodeFault nodeFault, NodeFault clientFault) {
    boolean isClient = peer.port() == 0;
    return faults.isActive(isClient ? clientFault : nodeFault)
        && (isClient || faults.affectsPeer(peer))
        && channel != Channel.ADMIN
        && !peer.sharesProcessWith(getLocalAddress());
  }

  private boolean isHoldingMessages() {
    return isDroppingCachePages()
        || faults.isActive(NodeFault.HOLD_GRANTS)
        || faults.isActive(NodeFault.HOLD_LARGE_GRANTS)
        || faults.isActive(NodeFault.HOLD_PREPARES_AND_COMMITS);
  }

  private boolean isDroppingCachePages() {
    return faults.isActive(NodeFault.HOLD_FETCH_RESULTS)
        || faults.isActive(NodeFault.DROP_CACHE_PAGES);
  }

  private void deliverOrHold(Handler handler, Address sender, byte[] envelope) {
    Runnable delivery = () -> handler.handleMessage(sender, new ByteReader(envelope));
    ShardMessage message = decodeMessage(envelope);
    if (message instanceof ShardMessage.FetchedPage && isDroppingCachePages()) {
      faults.incrementCounter("fault.dropped_messages");
    } else if (!isHeld(message)) {
      delivery.run();
    } else if (heldDeliveries.size() < MAX_HELD_MESSAGES) {
      faults.incrementCounter("fault.held_messages");
      heldDeliveries.add(delivery);
    }
  }

  private boolean isHeld(ShardMessage message) {
    return switch (message) {
      case ShardMessage.Fetched _ -> faults.isActive(NodeFault.HOLD_FETCH_RESULTS);
      case ShardMessage.Granted granted ->
          faults.isActive(NodeFault.HOLD_GRANTS)
              || (faults.isActive(NodeFault.HOLD_LARGE_GRANTS)
                  && granted.attempt().equals(largeAttempt));
      case ShardMessage.Prepare _, ShardMessage.Commit _ ->
          faults.isActive(NodeFault.HOLD_PREPARES_AND_COMMITS);
      default -> false;
    };
  }
}
