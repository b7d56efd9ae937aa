package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Counters.Counter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.ProcessTally;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.map.ClusterMap;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The {@link Network} of a real node or client, over authenticated TCP connections.
 *
 * <p>Messages are serialized into one buffer per {@link Peer}, which is flushed at the end of the
 * loop iteration, or later if its messages are not urgent. The loops of a process share one {@link
 * ConnectionPool}. The factory methods may be called on any thread; closing the {@link EventLoop}
 * closes the network.
 */
public final class TcpNetwork implements Network {
  private static final long MAX_NODE_BACKLOG_BYTES = 48 << 20;

  /** Above the eighth of the heap at which admission refuses large results. */
  private static final long MAX_CLIENT_BACKLOG_BYTES = Runtime.getRuntime().maxMemory() / 5;

  private static final long PRECONNECT_INTERVAL_NS = 100_000_000;
  private static final int MAX_PRECONNECT_COUNT = 64;

  private final EventLoop loop;
  private final Address localAddress;
  private final ConnectionPool pool;
  private final Mailbox outbox;
  private final Mailbox inbox;
  private final LoopMesh mesh;
  private final ClientInput clientInput;
  private final ProcessTally clientBacklog;
  private final Map<Channel, Handler> handlers = new EnumMap<>(Channel.class);
  private final Map<Address, Peer> peers = new HashMap<>();
  private final FlushQueue[] flushQueues = new FlushQueue[Urgency.values().length];
  private final ByteWriter localMessageBuffer = new ByteWriter();
  private final Counter sentMessages;
  private final Counter receivedMessages;
  private final Counter droppedMessages;
  private BiConsumer<Address, String> rejectionListener = (unused, unused2) -> {};
  private volatile Predicate<Address> isCutOff = unused -> false;
  private long nodeBacklogBytes;

  /** The size of the undelivered messages between this loop's own shards. */
  private long localBacklogBytes;

  /** Starts at random, so that a restarted node does not reuse the address of an earlier client. */
  private long nextClientNumber = ThreadLocalRandom.current().nextLong(1L << 48);

  TcpNetwork(EventLoop loop, Address localAddress, Counters counters, ConnectionPool pool) {
    this.loop = loop;
    this.pool = pool;
    mesh = pool.getMesh();
    outbox = new Mailbox(loop, pool.getLoop());
    inbox = new Mailbox(pool.getLoop(), loop);
    clientInput = new ClientInput(Runtime.getRuntime().maxMemory() / mesh.getLoopCount());
    clientBacklog = mesh.createClientBacklogTally();
    this.localAddress = localAddress;
    sentMessages = counters.getCounter("network.sent_messages");
    receivedMessages = counters.getCounter("network.received_messages");
    droppedMessages = counters.getCounter("network.dropped_messages");
    for (Urgency urgency : Urgency.values()) {
      flushQueues[urgency.ordinal()] = new FlushQueue(loop, urgency);
    }
    loop.addFlusher(getFlushQueue(Urgency.IMMEDIATE)::flushPeers);
    loop.addFlusher(outbox::flushTasks);
  }

  /** Creates the network of a client or an administrator, which accepts no connections. */
  public static TcpNetwork createForClient(
      EventLoop loop, Credentials credentials, Counters counters) {
    return new LoopMesh(1).addNetwork(loop, new Address("client", 0), credentials, counters);
  }

  /**
   * Creates the network of a node with one loop, which accepts connections after {@link #listen}.
   */
  public static TcpNetwork createForNode(
      EventLoop loop, Address address, Credentials credentials, Counters counters) {
    return new LoopMesh(1).createNetwork(loop, address, credentials, counters);
  }

  /**
   * Resolves an address to listen on.
   *
   * @throws IllegalArgumentException if it is not a loopback address and {@code credentials} have
   *     no certificates
   */
  public static InetSocketAddress resolveListenAddress(Address address, Credentials credentials) {
    InetSocketAddress resolved = Connector.resolveAddress(address);
    if (resolved.isUnresolved()) {
      throw new IllegalArgumentException("the host name of " + address + " does not resolve");
    }
    if (!resolved.getAddress().isLoopbackAddress() && !credentials.usesTls()) {
      throw new IllegalArgumentException(
          address
              + " is not a loopback address, so it requires TLS; create certificates with"
              + " 'tenure credentials create DIRECTORY --hosts HOST,...'");
    }
    return resolved;
  }

  /** Starts to accept connections on {@code listenAddress}. Must be called off the loop. */
  public void listen(Address listenAddress) {
    pool.getConnector().listen(resolveListenAddress(listenAddress, pool.getCredentials()));
  }

  /**
   * Sets the listener that receives, on the loop, the node and the reason whenever a handshake
   * fails over credentials, certificates, the cluster id or versions.
   */
  public void setRejectionListener(BiConsumer<Address, String> listener) {
    rejectionListener = listener;
  }

  /**
   * Adopts the cluster id, the active version and the members' IP addresses. Must be called on the
   * loop.
   */
  public void updateMap(ClusterMap map) {
    setClusterId(map.clusterId());
    outbox.postTask(() -> pool.raiseActiveVersion(map.activeVersion()));
    outbox.postTask(() -> pool.getConnector().setReportedIpAddresses(map.members()));
  }

  /** Confines the connections of clients to one cluster, from now on. */
  void setClusterId(long clusterId) {
    outbox.postTask(() -> pool.setClusterId(clusterId));
  }

  /**
   * Connects, one at a time, to a bounded number of the addresses that follow the local one in the
   * ring {@code nodes}. Must be called on the loop.
   *
   * <p>A node that begins to lead a shard needs most nodes at once, and that many TLS handshakes
   * would stall the loop of a new process. See journal/separate-machines.md.
   */
  public void preconnectToNodes(List<Address> nodes) {
    int localIndex = nodes.indexOf(localAddress);
    for (int step = 1; step <= Math.min(nodes.size() - 1, MAX_PRECONNECT_COUNT); step++) {
      Address node = nodes.get((localIndex + step) % nodes.size());
      loop.schedule(step * PRECONNECT_INTERVAL_NS, () -> getOrCreatePeer(node).openConnection());
    }
  }

  @Override
  public void probeListener(Address node, Consumer<Boolean> callback) {
    Consumer<Boolean> reporter = isListening -> inbox.postTask(() -> callback.accept(isListening));
    outbox.postTask(() -> pool.getConnector().probeListener(node.getProcess(), reporter));
  }

  @Override
  public Address getLocalAddress() {
    return localAddress;
  }

  @Override
  public boolean isReceivingFrom(Address sender) {
    Peer peer = peers.get(sender);
    return peer != null && peer.isReceivingFrame();
  }

  @Override
  public long getInputDelayNs() {
    return loop.getInputDelayNs();
  }

  @Override
  public long getSilenceNs(Address node) {
    return node.equals(localAddress) || isClientAddress(node)
        ? 0
        : getOrCreatePeer(node).pollSilenceNs();
  }

  @Override
  public void dropKeepalives(Predicate<Address> newIsCutOff) {
    isCutOff = newIsCutOff;
  }

  @Override
  public void registerHandler(Channel channel, Handler handler) {
    handlers.put(channel, handler);
  }

  @Override
  public void send(Address destination, Channel channel, Message message, Urgency urgency) {
    Peer peer = peers.get(destination);
    if (peer == null && destination.equals(localAddress)) {
      sendLocally(channel, message);
      return;
    }
    if (peer == null && !isClientAddress(destination)) {
      peer = getOrCreatePeer(destination);
    }
    boolean isBuffered = peer != null && peer.appendMessage(channel, message, urgency);
    (isBuffered ? sentMessages : droppedMessages).increment();
  }

  @Override
  public long getBacklogBytes(Address destination) {
    if (destination.equals(localAddress)) {
      return localBacklogBytes;
    }
    Peer peer = peers.get(destination);
    return peer == null ? 0 : peer.getBacklogBytes();
  }

  @Override
  public long getNodeBacklogBytes() {
    return nodeBacklogBytes + localBacklogBytes;
  }

  @Override
  public long getClientBacklogBytes() {
    return clientBacklog.getTotalBytes();
  }

  /** Returns whether {@code address} is the synthetic address of a client's connection. */
  static boolean isClientAddress(Address address) {
    return address.port() == 0;
  }

  /** Thread-safe. */
  boolean dropsKeepalives(Address peer) {
    return isCutOff.test(peer);
  }

  EventLoop getLoop() {
    return loop;
  }

  ConnectionPool getPool() {
    return pool;
  }

  /** Returns the mailbox from this loop to the I/O loop. */
  Mailbox getOutbox() {
    return outbox;
  }

  /** Returns the mailbox from the I/O loop to this loop. */
  Mailbox getInbox() {
    return inbox;
  }

  ClientInput getClientInput() {
    return clientInput;
  }

  FlushQueue getFlushQueue(Urgency urgency) {
    return flushQueues[urgency.ordinal()];
  }

  /** See {@link RemoteProcess.SessionRequest}. */
  void requestSession(Address address, Runnable onEnd) {
    var request = new RemoteProcess.SessionRequest(this, address, onEnd);
    outbox.postTask(() -> pool.getRemoteProcess(address).requestSession(request));
  }

  /** Returns the peer for an authenticated connection. Only nodes choose their address. */
  Peer acceptPeer(Handshake handshake, int remoteLoop) {
    return getOrCreatePeer(
        handshake.getRemoteRole() == Role.NODE
            ? handshake.getRemoteAddress().withLoop(remoteLoop)
            : handshake.getCaller().createAddress("client-" + nextClientNumber++));
  }

  void removePeer(Address address) {
    peers.remove(address);
  }

  void deliverMessage(Address sender, Channel channel, ByteReader payload) {
    Handler handler = handlers.get(channel);
    if (handler != null && !loop.isStopped()) {
      receivedMessages.increment();
      handler.handleMessage(sender, payload);
    }
  }

  /**
   * Clients and nodes have separate limits, so that unread replies cannot stop replication. A
   * client process limits its pending requests itself.
   */
  boolean isBacklogFull(boolean isClient) {
    return isClient
        ? clientBacklog.getTotalBytes() >= MAX_CLIENT_BACKLOG_BYTES
        : nodeBacklogBytes >= MAX_NODE_BACKLOG_BYTES && !isClientAddress(localAddress);
  }

  void addBacklog(boolean isClient, int byteCount) {
    if (isClient) {
      clientBacklog.addBytes(byteCount);
    } else {
      nodeBacklogBytes += byteCount;
    }
  }

  void reportConnectionError(Address address, String reason) {
    outbox.postTask(() -> pool.reportConnectionError(address, reason));
  }

  /** Thread-safe. */
  void reportRejection(Address node, String reason) {
    loop.execute(() -> rejectionListener.accept(node, reason));
  }

  private Peer getOrCreatePeer(Address address) {
    Peer peer = peers.get(address);
    return peer != null ? peer : peers.computeIfAbsent(address, this::createPeer);
  }

  private Peer createPeer(Address address) {
    TcpNetwork sibling =
        address.sharesProcessWith(localAddress) ? mesh.findNetwork(address.loop()) : null;
    return new Peer(this, address, sibling == null ? null : new LoopLink(localAddress, sibling));
  }

  private void sendLocally(Channel channel, Message message) {
    boolean isBounded = channel == Channel.COMMIT;
    if (isBounded && localBacklogBytes >= MAX_PEER_BACKLOG_BYTES) {
      droppedMessages.increment();
      return;
    }
    localMessageBuffer.clear();
    message.writeTo(localMessageBuffer);
    ByteReader payload = new ByteReader(localMessageBuffer.takeBytes());
    int byteCount = isBounded ? payload.getRemaining() : 0;
    localBacklogBytes += byteCount;
    loop.execute(() -> {
      localBacklogBytes -= byteCount;
      deliverMessage(localAddress, channel, payload);
    });
  }
}
