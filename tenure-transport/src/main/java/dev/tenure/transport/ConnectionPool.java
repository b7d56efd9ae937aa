package dev.tenure.transport;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Counters.Counter;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.ClusterVersion;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections of one process, and what they share. Used on the <em>I/O loop</em>, unless a
 * method says otherwise. That is the process's only loop, or else a thread of its own that runs no
 * handler, so that a busy loop cannot delay the traffic of its siblings. See journal/packets.md.
 */
final class ConnectionPool implements WritePacer.Host {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionPool.class);
  private static final int TRANSFER_BUFFER_BYTES = 128 << 10;
  private static final long MAX_UNDECODED_REQUEST_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final long ERROR_LOG_INTERVAL_NS = 1_000_000_000;
  private static final int MAX_LOGGED_REASON_LENGTH = 400;

  private final EventLoop loop;
  private final LoopMesh mesh;
  private final Address localAddress;
  private final Credentials credentials;
  private final Connector connector = new Connector(this);
  private final WritePacer writePacer;
  private final Map<Address, RemoteProcess> processes = new HashMap<>();
  private final ByteWriter fragmentBuffer = new ByteWriter();
  private final ByteWriter segmentBuffer = new ByteWriter();
  private final ByteBuffer transferBuffer = ByteBuffer.allocateDirect(TRANSFER_BUFFER_BYTES);
  private final AtomicLong undecodedRequestBytes = new AtomicLong();

  // These belong to loop 0, which only reads them, and may see a slightly stale value.
  private final Counter writes;
  private final Counter writtenBytes;
  private final Counter writeDuration;
  private final Counter connectionErrors;

  private long clusterId = ClusterMap.NO_CLUSTER;
  private int activeVersion = ClusterVersion.OLDEST;
  private byte[] readBuffer = new byte[0];
  private long nextErrorLogNs;

  /** Must be called on the loop that owns {@code counters}. */
  ConnectionPool(
      EventLoop loop,
      LoopMesh mesh,
      Address localAddress,
      Credentials credentials,
      Counters counters) {
    this.loop = loop;
    this.mesh = mesh;
    this.localAddress = localAddress;
    this.credentials = credentials;
    writePacer = new WritePacer(this, mesh.getLoopCount());
    writes = counters.getCounter("network.writes");
    writtenBytes = counters.getCounter("network.written_bytes");
    writeDuration = counters.getCounter("network.write_ns");
    connectionErrors = counters.getCounter("network.connection_errors");
    counters.registerGauge(
        "network.write_interval_microseconds", () -> writePacer.getIntervalNs() / 1_000);
    nextErrorLogNs = loop.getNowNs();
  }

  @Override
  public long getNowNs() {
    return loop.getNowNs();
  }

  @Override
  public double getCoreScarcity() {
    double scarcity = 0;
    for (TcpNetwork network : mesh.listNetworks()) {
      scarcity = Math.max(scarcity, network.getLoop().getPacer().getCoreScarcity());
    }
    return scarcity;
  }

  @Override
  public void scheduleIteration(long delayNs) {
    loop.schedule(delayNs, () -> {});
  }

  /** Thread-safe. */
  EventLoop getLoop() {
    return loop;
  }

  LoopMesh getMesh() {
    return mesh;
  }

  Address getLocalAddress() {
    return localAddress;
  }

  Credentials getCredentials() {
    return credentials;
  }

  /** Thread-safe. */
  Connector getConnector() {
    return connector;
  }

  WritePacer getWritePacer() {
    return writePacer;
  }

  RemoteProcess getRemoteProcess(Address address) {
    return processes.computeIfAbsent(
        address.getProcess(), process -> new RemoteProcess(this, process));
  }

  /** Confines the connections of clients to one cluster, from now on. */
  void setClusterId(long newClusterId) {
    if (clusterId != newClusterId) {
      clusterId = newClusterId;
      connector.closeInvalidConnections(handshake -> handshake.isValidInCluster(newClusterId));
    }
  }

  /** Refuses nodes and administrators whose build is older than {@code version}, from now on. */
  void raiseActiveVersion(int version) {
    if (version > activeVersion) {
      activeVersion = version;
      connector.closeInvalidConnections(Handshake::hasValidVersion);
    }
  }

  Handshake createHandshake() {
    return new Handshake(
        credentials, localAddress, mesh.getLoopCount(), clusterId, () -> activeVersion);
  }

  /** Returns the array in which all connections decode their input. */
  byte[] getReadBuffer(int minLength) {
    if (readBuffer.length < minLength) {
      readBuffer = new byte[2 * minLength];
    }
    return readBuffer;
  }

  /** Returns the buffer through which all connections write; see {@link SocketWriter}. */
  ByteBuffer getTransferBuffer() {
    return transferBuffer;
  }

  /** Returns the buffer in which all connections encode their fragments. */
  ByteWriter getFragmentBuffer() {
    return fragmentBuffer;
  }

  /** Returns the buffer in which all connections encode their segments. */
  ByteWriter getSegmentBuffer() {
    return segmentBuffer;
  }

  /** Counts the segments of clients that no loop has decoded yet. Thread-safe. */
  void addUndecodedRequests(int byteCount) {
    undecodedRequestBytes.addAndGet(byteCount);
  }

  boolean hasTooManyUndecodedRequests() {
    return undecodedRequestBytes.get() > MAX_UNDECODED_REQUEST_BYTES;
  }

  void countWrite(int byteCount, long durationNs) {
    writes.increment();
    writtenBytes.add(byteCount);
    writeDuration.add(durationNs);
    loop.getPacer().countWrite();
  }

  /** Counts every error, and logs at most one per second so that a peer cannot fill the disk. */
  void reportConnectionError(Object remoteAddress, String reason) {
    connectionErrors.increment();
    if (loop.getNowNs() - nextErrorLogNs >= 0) {
      nextErrorLogNs = loop.getNowNs() + ERROR_LOG_INTERVAL_NS;
      String excerpt = reason.substring(0, Math.min(reason.length(), MAX_LOGGED_REASON_LENGTH));
      LOG.warn("Connection with {}: {}", remoteAddress, excerpt.replaceAll("\\p{Cntrl}", "?"));
    }
  }

  /** Runs last in each iteration of the I/O loop. */
  void flushOutput() {
    writePacer.writeDueSlots();
    loop.getPacer().setPollInterval(writePacer.getPollIntervalNs());
    mesh.listNetworks().forEach(network -> network.getInbox().flushTasks());
  }
}
