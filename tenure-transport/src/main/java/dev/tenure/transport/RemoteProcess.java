package dev.tenure.transport;

import dev.tenure.core.environment.Address;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one node process, which all local loops share. Used on the I/O loop only.
 *
 * <p>Whichever connection exists carries both directions, so that TCP acknowledgments travel with
 * replies. If two nodes connect to each other at once, both write to the connection that the lower
 * address initiated. The other one stays open and idle, because closing it could lose messages.
 */
final class RemoteProcess {
  /**
   * A loop's demand for a {@link Session} with {@code address}. {@code onEnd} runs on that loop,
   * when the attempt fails or the session's connection closes.
   */
  record SessionRequest(TcpNetwork network, Address address, Runnable onEnd) {
    void reportEnd() {
      network.getInbox().postTask(onEnd);
    }
  }

  private final ConnectionPool pool;
  private final Address address;
  private final List<SessionRequest> waitingRequests = new ArrayList<>();
  private @Nullable Connection outbound;
  private @Nullable Connection inbound;

  /** True from the start of a connection attempt until it fails or its socket closes. */
  private boolean hasOutboundSocket;

  RemoteProcess(ConnectionPool pool, Address address) {
    this.pool = pool;
    this.address = address;
  }

  /** Returns whether {@code local} writes to its own connection, if {@code remote} has one too. */
  static boolean prefersOutbound(Address local, Address remote) {
    return local.compareTo(remote) < 0;
  }

  Address getAddress() {
    return address;
  }

  void requestSession(SessionRequest request) {
    Connection connection =
        outbound != null && (inbound == null || prefersOutbound(pool.getLocalAddress(), address))
            ? outbound
            : inbound;
    if (address.equals(pool.getLocalAddress())) {
      // The existing loops of this process need no connection.
      rejectMissingLoop(request);
    } else if (connection == null) {
      waitingRequests.add(request);
      if (!hasOutboundSocket) {
        hasOutboundSocket = true;
        pool.getConnector().connect(this, this::handleOutboundEnd);
      }
    } else if (request.address.loop() < connection.getHandshake().getRemoteLoopCount()) {
      connection.openSession(request);
    } else {
      rejectMissingLoop(request);
    }
  }

  void addConnection(Connection connection) {
    Connection opposite = connection.isOutbound() ? inbound : outbound;
    Connection previous = connection.isOutbound() ? outbound : inbound;
    if (connection.isOutbound()) {
      outbound = connection;
    } else {
      inbound = connection;
    }
    // The other end connects again only after it has lost its previous connection.
    if (previous != null) {
      previous.close();
    }
    if (opposite != null) {
      connection.openSessionsOf(opposite);
    }
    takeWaitingRequests().forEach(this::requestSession);
  }

  void removeConnection(Connection connection) {
    if (connection.equals(outbound)) {
      outbound = null;
    } else if (connection.equals(inbound)) {
      inbound = null;
    }
  }

  /** Tells the waiting loops why the handshake has failed. */
  void reportRejection(String reason) {
    waitingRequests.forEach(request -> request.network.reportRejection(request.address, reason));
  }

  private void rejectMissingLoop(SessionRequest request) {
    String reason = "node " + address + " does not run loop " + request.address.loop();
    pool.reportConnectionError(request.address, reason);
    request.network.reportRejection(request.address, reason);
    request.reportEnd();
  }

  private void handleOutboundEnd() {
    hasOutboundSocket = false;
    takeWaitingRequests().forEach(SessionRequest::reportEnd);
  }

  private List<SessionRequest> takeWaitingRequests() {
    List<SessionRequest> requests = List.copyOf(waitingRequests);
    waitingRequests.clear();
    return requests;
  }
}
