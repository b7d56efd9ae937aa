package dev.tenure.transport;

import dev.tenure.core.codec.MalformedDataException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Bounds the memory of a node's client connections, and of the frames that they are receiving.
 *
 * <p>A session reserves the whole of a large frame when it sees the header. If that does not fit,
 * the session is not read until it does, in order of arrival. Event loop only.
 */
final class ClientInput {
  /** Frames up to this size need no reservation: {@link #BYTES_PER_CONNECTION} covers them. */
  static final int SMALL_FRAME_BYTES = 32 << 10;

  private static final int BYTES_PER_CONNECTION = 256 << 10;

  private final long maxConnectionCount;
  private final long maxReservedBytes;
  private final Set<Session> sessions = new HashSet<>();
  private final Map<Session, Integer> reservations = new LinkedHashMap<>();
  private final SequencedMap<Session, Integer> waiters = new LinkedHashMap<>();
  private long reservedBytes;

  ClientInput(long heapBytes) {
    this.maxConnectionCount = heapBytes / BYTES_PER_CONNECTION;
    // While the buffer of a frame grows, its old and new arrays together exceed the reservation.
    this.maxReservedBytes = heapBytes / 32;
  }

  /** Counts {@code session}, or throws if the node has as many as its memory allows. */
  void addSession(Session session) {
    if (sessions.size() >= maxConnectionCount) {
      throw new MalformedDataException(
          "overloaded: the node has reached its limit of "
              + maxConnectionCount
              + " client connections");
    }
    sessions.add(session);
  }

  void removeSession(Session session) {
    sessions.remove(session);
    releaseFrame(session);
  }

  /** Calls {@link Session#resumeFrame}, now or once {@code frameBytes} are reserved. */
  void reserveFrame(Session session, int frameBytes) {
    waiters.put(session, frameBytes);
    admitWaiters();
  }

  void releaseFrame(Session session) {
    waiters.remove(session);
    Integer frameBytes = reservations.remove(session);
    reservedBytes -= frameBytes == null ? 0 : frameBytes;
    admitWaiters();
  }

  private void admitWaiters() {
    while (!waiters.isEmpty()
        && (reservations.isEmpty()
            || reservedBytes + waiters.firstEntry().getValue() <= maxReservedBytes)) {
      Map.Entry<Session, Integer> waiter = waiters.pollFirstEntry();
      reservations.put(waiter.getKey(), waiter.getValue());
      reservedBytes += waiter.getValue();
      waiter.getKey().resumeFrame();
    }
  }
}
