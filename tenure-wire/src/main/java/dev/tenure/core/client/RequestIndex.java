package dev.tenure.core.client;

import dev.tenure.core.request.RequestId;
import dev.tenure.core.request.SubmissionTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Gives ids to a client's requests to one shard, and finds the pending request of a reply. */
final class RequestIndex {
  private static final int MAX_UNSENT_COUNT = ClientProtocol.MAX_PENDING_COUNT_PER_SHARD;

  private final int shard;
  private final RandomGenerator random;
  private final List<Session> closedSessions = new ArrayList<>();

  /**
   * The requests with an external id, which belong to no session of this client. Ids that differ
   * only in their epochs are separate, since one may have expired and the other not.
   */
  private final Map<RequestId, PendingRequest> externalRequests = new HashMap<>();

  /** When the latest keyed requests that ended unsent were submitted. Their epochs may be stale. */
  private final SequencedMap<RequestId, Long> unsentSubmittedNs = new LinkedHashMap<>();

  private Session session;
  private int nextCopyOffset;

  RequestIndex(int shard, RandomGenerator random) {
    this.shard = shard;
    this.random = random;
    this.session = new Session(shard, random);
  }

  /** Assigns the id of {@code request}. Returns the request that already has that id, if any. */
  @Nullable PendingRequest addRequest(PendingRequest request, long epoch, long nowNs) {
    if (session.isClosed()) {
      closedSessions.add(session);
      closedSessions.removeIf(closed -> !closed.hasPendingRequests());
      session = new Session(shard, random);
    }
    if (request.isLookUp()) {
      request.setEpoch(computeLookUpEpoch(Objects.requireNonNull(request.getId()), epoch, nowNs));
    }
    request.assignId(session, epoch);
    if (!request.hasExternalId()) {
      return null;
    }
    if (Objects.requireNonNull(request.getId()).isKeyed()) {
      request.setCopyOffset(nextCopyOffset);
      nextCopyOffset = (nextCopyOffset + PendingRequest.MAX_COPY_COUNT) & Integer.MAX_VALUE;
    }
    return addExternalRequest(request);
  }

  /** Adds {@code request} unless another has its external id, which is then returned. */
  @Nullable PendingRequest addExternalRequest(PendingRequest request) {
    RequestId id = Objects.requireNonNull(request.getId());
    PendingRequest original = findRequest(id);
    return original != null ? original : externalRequests.put(id, request);
  }

  /** Records that {@code request} ends without a copy, so that its look-up can be dated. */
  void recordUnsentRequest(PendingRequest request, LeaderContact contact) {
    RequestId id = request.getId();
    if (id == null || request.isLookUp()) {
      return;
    }
    Long firstEpoch = request.findFirstEpoch();
    if (firstEpoch != null) {
      request.setEpoch(firstEpoch);
      return;
    }
    request.setEpoch(contact.computeSubmissionTime(request.getSubmittedNs()).encodeAsEpoch());
    recordSubmissionTime(Objects.requireNonNull(request.getId()), request.getSubmittedNs());
  }

  /** {@code id} is that of an unsent call, and has a {@link SubmissionTime}. */
  void recordSubmissionTime(RequestId id, long submittedNs) {
    unsentSubmittedNs.putIfAbsent(id, submittedNs);
    if (unsentSubmittedNs.size() > MAX_UNSENT_COUNT) {
      unsentSubmittedNs.pollFirstEntry();
    }
  }

  /**
   * Returns the epoch for a look-up of {@code id}. Unlike the shard, this client can date its own
   * unsent calls across a change of leader.
   */
  private long computeLookUpEpoch(RequestId id, long currentEpoch, long nowNs) {
    SubmissionTime time = SubmissionTime.findInId(id);
    Long submittedNs = unsentSubmittedNs.get(id);
    return time == null || submittedNs == null
        ? id.epoch()
        : Math.max(
            time.epoch(), currentEpoch - Math.ceilDiv(nowNs - submittedNs, RequestId.MIN_EPOCH_NS));
  }

  @Nullable PendingRequest findRequest(RequestId id) {
    PendingRequest request = session.findRequest(id);
    for (int index = 0; request == null && index < closedSessions.size(); index++) {
      request = closedSessions.get(index).findRequest(id);
    }
    return request != null ? request : externalRequests.get(id);
  }

  /** Call this before {@code request} completes. A session removes its own requests then. */
  void removeRequest(PendingRequest request) {
    RequestId id = request.getId();
    if (request.hasExternalId() && id != null) {
      externalRequests.remove(id, request);
    }
  }
}
