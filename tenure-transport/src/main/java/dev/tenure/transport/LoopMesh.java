package dev.tenure.transport;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.ProcessTally;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The networks of the event loops of one node process, which share a port and all connections.
 * Thread-safe.
 */
public final class LoopMesh {
  private final int loopCount;
  private final List<TcpNetwork> networks = new CopyOnWriteArrayList<>();
  private final AtomicLong clientBacklogBytes = new AtomicLong();
  private volatile @Nullable ConnectionPool pool;

  public LoopMesh(int loopCount) {
    this.loopCount = loopCount;
  }

  /**
   * Creates the network of the loop at {@code address}. Call it in the order of the loops. Every
   * loop needs one before any sends, and before loop 0 calls {@link TcpNetwork#listen} for all.
   * Closing loop 0 closes all connections.
   */
  public TcpNetwork createNetwork(
      EventLoop loop, Address address, Credentials credentials, Counters counters) {
    if (TcpNetwork.isClientAddress(address)) {
      throw new IllegalArgumentException("a node's port must not be 0, got " + address);
    }
    return addNetwork(loop, address, credentials, counters);
  }

  TcpNetwork addNetwork(
      EventLoop loop, Address address, Credentials credentials, Counters counters) {
    if (address.loop() != networks.size()) {
      throw new IllegalArgumentException(
          "expected the address of loop " + networks.size() + ", got " + address);
    }
    if (address.loop() == 0) {
      EventLoop ioLoop = getLoopCount() == 1 ? loop : loop.createIoLoop("tenure-network");
      pool =
          loop.callAndWait(() -> new ConnectionPool(ioLoop, this, address, credentials, counters));
    }
    ConnectionPool sharedPool = Objects.requireNonNull(pool);
    TcpNetwork network =
        loop.callAndWait(() -> new TcpNetwork(loop, address, counters, sharedPool));
    networks.add(network);
    if (address.loop() == 0) {
      // This flusher follows those of the network, whose output it writes.
      EventLoop ioLoop = sharedPool.getLoop();
      ioLoop.callAndWait(() -> {
        ioLoop.addFlusher(sharedPool::flushOutput);
        ioLoop.setLongInputListener(sharedPool.getConnector()::answerUnreadRequests);
        return true;
      });
    }
    return network;
  }

  int getLoopCount() {
    return loopCount;
  }

  /** Returns the networks that have been created so far. */
  List<TcpNetwork> listNetworks() {
    return networks;
  }

  @Nullable TcpNetwork findNetwork(int loopIndex) {
    return loopIndex < networks.size() ? networks.get(loopIndex) : null;
  }

  ProcessTally createClientBacklogTally() {
    return new ProcessTally(clientBacklogBytes);
  }
}
