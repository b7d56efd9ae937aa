package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.FailureDetector;
import dev.tenure.core.environment.Network;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.request.SubmissionTime;
import dev.tenure.core.routing.ShardRouter;
import org.jspecify.annotations.Nullable;

/**
 * What a client knows of the leader of one shard. The network's failure detector says whether its
 * node is alive, and the node itself whether it leads, so a slow leader causes no search.
 *
 * <p>Contact is <em>fresh</em> while the presumed leader has answered a probe with READY, and was
 * alive within {@link #MAX_SILENCE_NS}. Requests are sent only then, which bounds the window in
 * which a failure can make outcomes unknown.
 */
final class LeaderContact {
  private static final long MAX_SILENCE_NS = MILLISECONDS.toNanos(500);

  /** Keeps the epoch of new ids far younger than {@link RequestId#MAX_EPOCH_AGE_NS}. */
  private static final long CONFIRMATION_TTL_NS = MILLISECONDS.toNanos(5_000);

  private static final long MIN_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(10);
  private static final long MAX_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(200);

  /** The time after which a probe to a live node may have been lost. It doubles twice. */
  private static final long PROBE_TIMEOUT_NS = MILLISECONDS.toNanos(500);

  /** Far below where the network drops messages, which would leave their outcomes unknown. */
  private static final long MAX_BACKLOG_BYTES = 2 << 20;

  private static final long EPOCH_QUERY_INTERVAL_NS = RequestId.MIN_EPOCH_NS / 2;

  /** Fits twice into the time for which a request waits for a missing leader. */
  private static final long LEADERLESS_EPOCH_QUERY_INTERVAL_NS = MILLISECONDS.toNanos(2_000);

  private static final long PROBE_SEQUENCE_MASK = (1 << 30) - 1;

  private final int shard;
  private final Network network;
  private final ShardRouter router;
  private final RequestWindow window;

  /** The node that the requests of {@link #window} were sent to. */
  private @Nullable Address destination;

  private boolean isConfirmed;
  private boolean isSuspected;
  private boolean isShardRefusing;
  private long interruptedSequence;

  /** When the leader last answered for this shard, and when its node last showed any life. */
  private long heardNs;

  private long aliveNs = Long.MIN_VALUE;
  private long polledNs = Long.MIN_VALUE;
  private volatile long epoch;
  private long term;

  /** When {@link #epoch} or {@link #term} last changed. */
  private long changedNs;

  private @Nullable Long epochQueryNs;
  private long nextProbeNs = Long.MIN_VALUE;
  private int unansweredProbeCount;
  private long denialBackoffNs = MIN_PROBE_INTERVAL_NS;

  LeaderContact(int shard, Network network, ShardRouter router, RequestWindow window) {
    this.shard = shard;
    this.network = network;
    this.router = router;
    this.window = window;
  }

  boolean isFresh(long nowNs) {
    return isRecentlyConfirmed(nowNs) && nowNs < aliveNs + MAX_SILENCE_NS;
  }

  /** A request with an external id would be unknown even unsent, so it needs only the epoch. */
  boolean isFreshFor(PendingRequest request, long nowNs) {
    return request.hasExternalId() ? isRecentlyConfirmed(nowNs) : isFresh(nowNs);
  }

  private boolean isRecentlyConfirmed(long nowNs) {
    return isConfirmed && !isSuspected && nowNs - heardNs < CONFIRMATION_TTL_NS;
  }

  /**
   * Keepalives queue behind the requests, so a silence within the window's horizon is no outage.
   */
  boolean isInOutage(long nowNs) {
    return !isFresh(nowNs) && nowNs > aliveNs + window.getHorizonNs();
  }

  boolean isMajorityLost(long sinceNs) {
    return router.isMajorityLost(shard, sinceNs);
  }

  boolean isMajorityLossReported() {
    return router.isMajorityLossReported(shard);
  }

  /** Returns whether the leader's last answer showed that it has no time for more messages. */
  boolean isLeaderLoaded() {
    return isShardRefusing || window.isLeaderSaturated();
  }

  /** Returns whether the leader was suspected after the copy with {@code sequence} had left. */
  boolean wasInterruptedAfter(long sequence) {
    return sequence <= interruptedSequence;
  }

  void setShardRefusing(boolean isRefusing) {
    isShardRefusing = isRefusing;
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
    destination = router.getLeader(shard);
    network.send(destination, Channel.CLIENT, request);
  }

  /** Starts a search if the leader's node is suspected. Call it while answers are expected. */
  void pollDetector(long nowNs) {
    long silenceNs = network.getSilenceNs(router.getLeader(shard));
    boolean wasSuspected = isSuspected;
    isSuspected = silenceNs >= Network.SUSPICION_TIMEOUT_NS;
    if (isSuspected) {
      interruptedSequence = window.getSentSequence();
      router.suspectLeader(shard);
    } else if (wasSuspected) {
      resetProbes(nowNs); // The outage may have lost them.
    }
    if (silenceNs < Math.min(nowNs - polledNs, FailureDetector.KEEPALIVE_INTERVAL_NS)) {
      aliveNs = Math.max(aliveNs, polledNs); // A sign of life came after the previous poll.
    }
    polledNs = nowNs;
  }

  /**
   * Works toward fresh contact. The detector's keepalive takes longer than a probe, but adds no
   * load to the leader.
   */
  void refreshContact(long nowNs) {
    pollDetector(nowNs);
    if (!isFresh(nowNs) && !(isLeaderLoaded() && isRecentlyConfirmed(nowNs))) {
      probeIfDue(nowNs);
    }
  }

  /**
   * Probes the presumed leader, and has the router ask the replicas for the leader and its term.
   */
  void discoverLeader(long nowNs) {
    isConfirmed = isFresh(nowNs);
    router.suspectLeader(shard);
    resetProbes(nowNs);
    probeIfDue(nowNs);
  }

  /** Asks which of the encoded {@code contexts} live on this shard. */
  void sendHomeProbe(byte[] contexts, long nowNs) {
    refreshContact(nowNs);
    sendRequest(
        new Request(
            Request.Kind.LOCATE, RequestId.createAnonymous(shard), 0, 0, 0, false, contexts));
  }

  /** A leader whose answers still arrive acknowledges the later requests without a probe. */
  void probeUnlessHeardSince(long sinceNs, long nowNs) {
    if (heardNs <= sinceNs) {
      probeIfDue(nowNs);
    }
  }

  /** Sends a probe, unless the previous one may still be queued. */
  void probeIfDue(long nowNs) {
    if (nowNs < nextProbeNs) {
      return;
    }
    if (unansweredProbeCount >= 2 && nowNs - heardNs >= 2 * PROBE_TIMEOUT_NS) {
      router.suspectLeader(shard); // The node is alive, but may serve no shard.
    }
    if (!isConfirmed || nowNs - heardNs >= CONFIRMATION_TTL_NS) {
      isConfirmed = false;
      router.refreshGeneration(shard);
    }
    nextProbeNs = nowNs + (PROBE_TIMEOUT_NS << Math.min(unansweredProbeCount++, 2));
    sendRequest(createProbe());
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
    // If only the term is new, the requests still queue on the way to that node.
    if (!router.getLeader(shard).equals(destination)) {
      window.handleLeaderChange();
    }
    if (router.getTerm(shard) != term) {
      term = router.getTerm(shard);
      changedNs = nowNs;
    }
    isConfirmed = false;
    isSuspected = false;
    denialBackoffNs = MIN_PROBE_INTERVAL_NS;
    resetProbes(nowNs);
  }

  void handleReply(Address sender, Reply reply, long nowNs) {
    if (reply.epoch() > epoch && !isFresh(nowNs)) {
      setEpoch(reply.epoch(), nowNs);
    }
    if (!sender.equals(router.getLeader(shard))) {
      return;
    }
    isSuspected = false;
    if (reply.status() == Reply.Status.NOT_LEADER) {
      handleDenial(nowNs);
    } else if (isConfirmed || reply.status() == Reply.Status.READY) {
      // Only READY confirms: a deposed leader still reports the outcomes of its earlier entries.
      isConfirmed = true;
      window.setLeaderSaturated(reply.isSaturated());
      if (reply.status() == Reply.Status.READY && reply.copy() > 0) {
        long laterCount = (window.getSentSequence() - reply.copy() + 1) & PROBE_SEQUENCE_MASK;
        window.acknowledgeUpTo(window.getSentSequence() - laterCount, nowNs);
        resetProbes(nowNs);
      }
      heardNs = nowNs;
      aliveNs = nowNs;
      setEpoch(reply.epoch(), nowNs);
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
    if (unansweredProbeCount > 0 || nextProbeNs <= nowNs) {
      resetProbes(nowNs + denialBackoffNs);
      denialBackoffNs = Math.min(denialBackoffNs * 2, MAX_PROBE_INTERVAL_NS);
    }
    router.suspectLeader(shard);
  }

  private void resetProbes(long dueNs) {
    unansweredProbeCount = 0;
    nextProbeNs = dueNs;
  }

  private Request createProbe() {
    RequestId id = RequestId.createAnonymous(shard);
    // The answer repeats the copy number, and so acknowledges the requests before the probe.
    int copy = 1 + (int) (window.getSentSequence() & PROBE_SEQUENCE_MASK);
    return new Request(Request.Kind.PROBE, id, copy, 0, 0, false, new byte[0]);
  }

  @Nullable String describeHandshakeFailure() {
    return router.describeHandshakeFailure(shard);
  }
}
