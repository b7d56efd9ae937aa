package dev.tenure.transport;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.ProcessTally;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The networks of the event loops of one node process, which share a port. Thread-safe. */
public final class LoopMesh {
  private final AtomicReferenceArray<@Nullable TcpNetwork> networks;
  private final AtomicLong clientBacklogBytes = new AtomicLong();

  public LoopMesh(int loopCount) {
    networks = new AtomicReferenceArray<>(loopCount);
  }

  /**
   * Creates the network of the loop at {@code address}. Every loop needs one before any sends, and
   * before loop 0 calls {@link TcpNetwork#listen} for all.
   */
  public TcpNetwork createNetwork(
      EventLoop loop, Address address, Credentials credentials, Counters counters) {
    if (TcpNetwork.isClientAddress(address)) {
      throw new IllegalArgumentException("a node's port must not be 0, got " + address);
    }
    TcpNetwork network =
        loop.callAndWait(() -> new TcpNetwork(loop, address, credentials, counters, this));
    networks.set(address.loop(), network);
    return network;
  }

  int getLoopCount() {
    return networks.length();
  }

  @Nullable TcpNetwork findNetwork(int loopIndex) {
    return loopIndex < networks.length() ? networks.get(loopIndex) : null;
  }

  ProcessTally createClientBacklogTally() {
    return new ProcessTally(clientBacklogBytes);
  }
}
