package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Network;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.request.SubmissionTime;
import dev.tenure.core.routing.ShardRouter;
import org.jspecify.annotations.Nullable;

/**
 * A client's failure detector for the leader of one shard.
 *
 * <p>Contact is <em>fresh</em> while the presumed leader has answered a probe with READY and has
 * been heard from within {@link #MAX_SILENCE_NS}. Requests are sent only then. That bounds the
 * window in which a failure can make outcomes unknown, and keeps the epoch of new ids far younger
 * than {@link RequestId#MAX_EPOCH_AGE_NS}.
 */
final class LeaderContact {
  private static final long MAX_SILENCE_NS = MILLISECONDS.toNanos(500);
  private static final long SUSPICION_TIMEOUT_NS = MILLISECONDS.toNanos(100);
  private static final long MIN_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(10);

  /** Far below where the network drops messages, which would leave their outcomes unknown. */
  private static final long MAX_BACKLOG_BYTES = 2 << 20;

  private static final long EPOCH_QUERY_INTERVAL_NS = RequestId.MIN_EPOCH_NS / 2;

  /** Fits twice into the time for which a request waits for a missing leader. */
  private static final long LEADERLESS_EPOCH_QUERY_INTERVAL_NS = MILLISECONDS.toNanos(2_000);

  private static final long PROBE_SEQUENCE_MASK = (1 << 30) - 1;

  private final int shard;
  private final Network network;
  private final ShardRouter router;
  private final RequestLimiter limiter;

  private boolean isConfirmed;
  private long heardNs;
  private volatile long epoch;
  private long term;

  /** When {@link #epoch} or {@link #term} last changed. */
  private long changedNs;

  private @Nullable Long epochQueryNs;
  private long nextProbeNs;
  private long denialBackoffNs = MIN_PROBE_INTERVAL_NS;

  LeaderContact(int shard, Network network, ShardRouter router, RequestLimiter limiter) {
    this.shard = shard;
    this.network = network;
    this.router = router;
    this.limiter = limiter;
  }

  boolean isFresh(long nowNs) {
    return isConfirmed && nowNs - heardNs < MAX_SILENCE_NS;
  }

  boolean isMajorityLost(long sinceNs) {
    return router.isMajorityLost(shard, sinceNs);
  }

  boolean isMajorityLossReported() {
    return router.isMajorityLossReported(shard);
  }

  boolean isLagging() {
    return router.getLagNs(shard) > 0;
  }

  boolean isLeaderMissing() {
    return router.isLeaderMissing(shard);
  }

  boolean isConfirmed() {
    return isConfirmed;
  }

  /** Any thread may call this. */
  long getEpoch() {
    return epoch;
  }

  SubmissionTime computeSubmissionTime(long submittedNs) {
    long pauseNs = changedNs - submittedNs - PendingRequest.CLIENT_TIMEOUT_NS;
    if (pauseNs <= 0) {
      return SubmissionTime.create(epoch, term, submittedNs - changedNs);
    }
    // A pause of this process has outlasted the call, so the epoch and term may be later ones.
    long minEpoch = epoch - Math.ceilDiv(pauseNs, RequestId.MIN_EPOCH_NS);
    return SubmissionTime.create(Math.max(0, minEpoch), /* term= */ 0, /* elapsedNs= */ 0);
  }

  /** Returns whether earlier requests are still waiting to leave this process. */
  boolean isBacklogFull() {
    return network.getBacklogBytes(router.getLeader(shard)) >= MAX_BACKLOG_BYTES;
  }

  /** Returns whether a large reply is arriving, which may answer any sent request. */
  boolean isReceivingReply() {
    return network.isReceivingFrom(router.getLeader(shard));
  }

  void sendRequest(Request request) {
    network.send(router.getLeader(shard), Channel.CLIENT, request);
  }

  /** Starts to expect answers after an idle period, whose silence is no reason for suspicion. */
  void startMonitoring(long nowNs) {
    if (isFresh(nowNs)) {
      nextProbeNs = nowNs + SUSPICION_TIMEOUT_NS;
    } else {
      sendProbe(nowNs);
    }
  }

  /** Suspects and probes a silent leader. Called periodically while answers are expected. */
  void checkSilence(long nowNs) {
    if (nowNs - nextProbeNs >= 0) {
      discoverLeader(nowNs);
    }
  }

  /**
   * Probes the presumed leader, and has the router ask the replicas for the leader and its term.
   */
  void discoverLeader(long nowNs) {
    router.suspectLeader(shard);
    sendProbe(nowNs);
  }

  /** Asks which of the encoded {@code contexts} live on this shard. */
  void sendHomeProbe(byte[] contexts, long nowNs) {
    if (!isFresh(nowNs)) {
      checkSilence(nowNs);
    }
    sendRequest(
        new Request(
            Request.Kind.LOCATE, RequestId.createAnonymous(shard), 0, 0, 0, false, contexts));
  }

  /** Probes at once if contact has gone stale since the last probe. */
  void refreshContact(long nowNs) {
    if (isConfirmed && !isFresh(nowNs)) {
      sendProbe(nowNs);
    }
  }

  /**
   * Asks every replica for its epoch, unless contact is fresh. The epoch dates the id of a keyed
   * request that cannot be sent.
   */
  void refreshEpoch(long nowNs) {
    long intervalNs =
        isLeaderMissing() ? LEADERLESS_EPOCH_QUERY_INTERVAL_NS : EPOCH_QUERY_INTERVAL_NS;
    if (!isFresh(nowNs) && (epochQueryNs == null || nowNs - epochQueryNs >= intervalNs)) {
      epochQueryNs = nowNs;
      router.refreshTerm(shard);
      router.getHosts(shard).forEach(host -> network.send(host, Channel.CLIENT, createProbe()));
    }
  }

  void handleLeaderChange(long nowNs) {
    if (router.getTerm(shard) != term) {
      term = router.getTerm(shard);
      changedNs = nowNs;
    }
    isConfirmed = false;
    denialBackoffNs = MIN_PROBE_INTERVAL_NS;
  }

  void handleReply(Address sender, Reply reply, long nowNs) {
    if (reply.epoch() > epoch && !isFresh(nowNs)) {
      setEpoch(reply.epoch(), nowNs);
    }
    if (!sender.equals(router.getLeader(shard))) {
      return;
    }
    if (reply.status() == Reply.Status.NOT_LEADER) {
      handleDenial(nowNs);
    } else if (isConfirmed || reply.status() == Reply.Status.READY) {
      // Only READY confirms: a deposed leader still reports the outcomes of its earlier entries.
      isConfirmed = true;
      limiter.setLeaderSaturated(reply.isSaturated());
      if (reply.status() == Reply.Status.READY && reply.copy() > 0) {
        long laterCount = (limiter.getSentSequence() - reply.copy() + 1) & PROBE_SEQUENCE_MASK;
        limiter.acknowledgeUpTo(limiter.getSentSequence() - laterCount, nowNs);
      }
      heardNs = nowNs;
      setEpoch(reply.epoch(), nowNs);
      nextProbeNs = nowNs + SUSPICION_TIMEOUT_NS;
      denialBackoffNs = MIN_PROBE_INTERVAL_NS;
    }
  }

  private void setEpoch(long newEpoch, long nowNs) {
    if (newEpoch != epoch) {
      epoch = newEpoch;
      changedNs = nowNs;
    }
  }

  /** A new leader denies until its first entry commits, so the first probes follow quickly. */
  private void handleDenial(long nowNs) {
    isConfirmed = false;
    nextProbeNs = nowNs + Math.min(denialBackoffNs, nextProbeNs - nowNs);
    router.suspectLeader(shard);
  }

  private void sendProbe(long nowNs) {
    isConfirmed = isFresh(nowNs);
    if (!isConfirmed) {
      router.refreshGeneration(shard);
    }
    // Probes to a leader that lags would only add to its backlog.
    nextProbeNs = nowNs + Math.clamp(router.getLagNs(shard), SUSPICION_TIMEOUT_NS, MAX_SILENCE_NS);
    denialBackoffNs = Math.min(denialBackoffNs * 2, SUSPICION_TIMEOUT_NS);
    sendRequest(createProbe());
  }

  private Request createProbe() {
    RequestId id = RequestId.createAnonymous(shard);
    // The answer repeats the copy number, and so acknowledges the requests before the probe.
    int copy = 1 + (int) (limiter.getSentSequence() & PROBE_SEQUENCE_MASK);
    return new Request(Request.Kind.PROBE, id, copy, 0, 0, false, new byte[0]);
  }

  @Nullable String describeHandshakeFailure() {
    return router.describeHandshakeFailure(shard);
  }
}
