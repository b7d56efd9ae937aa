package dev.tenure.core.client;

import dev.tenure.core.request.RequestId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Gives ids to a client's requests to one shard, and finds the pending request of a reply. */
final class RequestIndex {
  /** The part of a {@link RequestId} that identifies a request within its shard. */
  private record RequestKey(UUID session, long sequence, long fingerprint) {
    RequestKey(RequestId id) {
      this(id.session(), id.sequence(), id.fingerprint());
    }
  }

  private final int shard;
  private final RandomGenerator random;
  private final List<Session> closedSessions = new ArrayList<>();

  /** The requests with an external id, which belong to no session of this client. */
  private final Map<RequestKey, PendingRequest> externalRequests = new HashMap<>();

  private Session session;

  RequestIndex(int shard, RandomGenerator random) {
    this.shard = shard;
    this.random = random;
    this.session = new Session(shard, random);
  }

  /** Assigns the id of {@code request}. Returns the request that already has that id, if any. */
  @Nullable PendingRequest addRequest(PendingRequest request, long epoch) {
    if (session.isClosed()) {
      closedSessions.add(session);
      closedSessions.removeIf(closed -> !closed.hasPendingRequests());
      session = new Session(shard, random);
    }
    RequestId id = request.assignId(session, epoch);
    if (!request.hasExternalId()) {
      return null;
    }
    PendingRequest original = findRequest(id);
    return original != null ? original : externalRequests.put(new RequestKey(id), request);
  }

  @Nullable PendingRequest findRequest(RequestId id) {
    PendingRequest request = session.findRequest(id);
    for (int index = 0; request == null && index < closedSessions.size(); index++) {
      request = closedSessions.get(index).findRequest(id);
    }
    return request != null ? request : externalRequests.get(new RequestKey(id));
  }

  /** Call this before {@code request} completes. A session removes its own requests then. */
  void removeRequest(PendingRequest request) {
    RequestId id = request.getId();
    if (request.hasExternalId() && id != null) {
      externalRequests.remove(new RequestKey(id), request);
    }
  }
}
