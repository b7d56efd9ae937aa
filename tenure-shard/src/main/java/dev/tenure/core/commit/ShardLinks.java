package dev.tenure.core.commit;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.flow.QueueDelays;
import dev.tenure.core.flow.ResendLimiter;
import dev.tenure.core.flow.SendWindow;
import dev.tenure.core.flow.Stall;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.routing.ShardRouter;
import dev.tenure.core.unit.ShardLayout;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One node's contact with the leaders of all shards: sends to them, and notices which are silent.
 */
public final class ShardLinks {

  /** After this long without an answer, a shard's leader is looked up again. */
  static final long SILENCE_TIMEOUT_NS = 100_000_000;

  /** A shard that has been silent for this long has failed to elect a leader many times over. */
  private static final long UNREACHABLE_TIMEOUT_NS = 4_000_000_000L;

  /** How long an event waits for an unreachable shard, in case it has just returned. */
  private static final long MIN_WAIT_NS = 400_000_000;

  static final long MIN_STUCK_TIMEOUT_NS = 25_000_000;
  private static final long MAX_STUCK_TIMEOUT_NS = 1_000_000_000;

  private static final int INQUIRY_INTERVAL_PER_LAG = 16;

  private static final long MAX_REPORT_GAP_NS = 1_000_000_000;

  private static final class Link {
    final SendWindow sendWindow;
    final SendWindow handDownWindow;
    final ResendLimiter resends;
    long lastHeardNs;
    long answeringUntilNs;

    /** The term of the shard's current leader, if a prepare or a grant has shown it, else 0. */
    long leaderTerm;

    /** The delay that the leader has last reported for its loop, if that is saturated, else 0. */
    long lagNs;

    long lastReportNs;
    long silentSinceNs;
    boolean isSilent;
    boolean prefersOnePhase;

    Link(Scheduler scheduler, int shardCount) {
      long nowNs = scheduler.getNowNs();
      this.sendWindow = new SendWindow(scheduler, shardCount);
      this.handDownWindow = new SendWindow(scheduler, shardCount);
      this.lastHeardNs = nowNs;
      this.answeringUntilNs = nowNs;
      this.resends = new ResendLimiter(nowNs);
    }
  }

  private final Environment environment;
  private final ShardRouter router;
  private final @Nullable Link[] links;
  private ShardLayout layout;

  /** The moving average of the time in which any shard answers a prepare or a fetch. */
  private long meanRoundTripNs;

  public ShardLinks(Environment environment, ShardRouter router, int shardCount) {
    this.environment = environment;
    this.router = router;
    this.layout = ShardLayout.of(shardCount);
    this.links = new Link[layout.getCapacity()];
    for (int shard = 0; shard < shardCount; shard++) {
      recordContact(shard);
    }
  }

  public ShardLayout getShardLayout() {
    return layout;
  }

  /** Records added shards. The constructor's {@code shardCount} stays that of the hash shards. */
  public void setShardLayout(ShardLayout newLayout) {
    layout = newLayout;
    for (Link link : links) {
      if (link != null) {
        link.sendWindow.setShardCount(layout.openShardCount());
        link.handDownWindow.setShardCount(layout.openShardCount());
      }
    }
  }

  private Link getLink(int shard) {
    Link link = links[shard];
    if (link == null) {
      link = new Link(environment.scheduler(), layout.openShardCount());
      links[shard] = link;
    }
    return link;
  }

  public SendWindow getSendWindow(int shard) {
    return getLink(shard).sendWindow;
  }

  /** Returns the window of the hand-downs to {@code shard} whose events have not started. */
  public SendWindow getHandDownWindow(int shard) {
    return getLink(shard).handDownWindow;
  }

  /** Notes the {@code delays} of a message from {@code shard}, before the message is handled. */
  public void recordQueueDelays(int shard, QueueDelays delays) {
    Link link = getLink(shard);
    link.lagNs = delays.isSaturated() ? delays.loopNs() : 0;
    link.sendWindow.setReceiverDelay(delays.loopNs());
    link.handDownWindow.setReceiverDelay(delays.handDownNs());
  }

  /** Returns the refusal of an event because too many others wait for {@code shard}. */
  public Refusal createBacklogRefusal(int shard) {
    return createBacklogRefusal(shard, getLink(shard).sendWindow, createOverloadRefusal(shard));
  }

  /** Returns the refusal of an event because too many others wait to be handed to {@code shard}. */
  public Refusal createHandDownRefusal(int shard) {
    return createBacklogRefusal(
        shard,
        getLink(shard).handDownWindow,
        isSilent(shard)
            ? createOverloadRefusal(shard)
            : RefusalCause.PREPARE_BACKLOG.createRefusal(
                "overloaded: a context on shard "
                    + shard
                    + " receives more events than it can finish"));
  }

  private Refusal createBacklogRefusal(int shard, SendWindow window, Refusal overloadRefusal) {
    Link link = getLink(shard);
    return link.isSilent && link.lastReportNs - link.silentSinceNs > MAX_REPORT_GAP_NS
        ? createUnreachableRefusal(shard)
        : window.addRetryAfter(overloadRefusal);
  }

  private Refusal createOverloadRefusal(int shard) {
    return RefusalCause.PREPARE_BACKLOG.createRefusal(
        "overloaded: shard "
            + shard
            + (isSilent(shard)
                ? " is silent: its leader answers no prepare or fetch"
                : " receives more prepares than it can answer"));
  }

  /** Returns the refusal of an event with {@code stall} because too many events are stalled. */
  public Refusal createStallRefusal(Stall stall) {
    return stall.isShardSilent()
        ? createBacklogRefusal(stall.shard())
        : RefusalCause.ACCESS_QUEUE.createRefusal(
            "overloaded: too many events wait for access on shard " + stall.shard());
  }

  /**
   * Returns whether {@link #checkSilence} has found {@code shard} silent since its last message.
   */
  public boolean isSilent(int shard) {
    return getLink(shard).isSilent;
  }

  public boolean isAnyShardSilent() {
    return IntStream.range(0, getShardCount()).anyMatch(this::isSilent);
  }

  /** Notes that {@code shard} has answered a prepare or a hand-down. */
  public void recordRoundTrip(int shard) {
    getLink(shard).answeringUntilNs = environment.scheduler().getNowNs() + SILENCE_TIMEOUT_NS;
  }

  /**
   * Returns whether {@code shard} has answered a prepare or a hand-down within the silence timeout.
   */
  boolean isAnswering(int shard) {
    return environment.scheduler().getNowNs() - getLink(shard).answeringUntilNs < 0;
  }

  void recordLeaderTerm(int shard, long term) {
    getLink(shard).leaderTerm = Math.max(getLink(shard).leaderTerm, term);
  }

  void recordOnePhasePreference(int shard, boolean isPreferred) {
    getLink(shard).prefersOnePhase = isPreferred;
  }

  /**
   * Returns whether to offer {@code shard} a {@link OnePhaseCommit}. An event that has done so
   * cannot be refused until that shard answers.
   */
  boolean acceptsOnePhase(int shard) {
    return getLink(shard).prefersOnePhase && getLeaderTerm(shard) != 0 && isAnswering(shard);
  }

  public void forgetLeaderTerm(int shard) {
    getLink(shard).leaderTerm = 0;
  }

  long getLeaderTerm(int shard) {
    return getLink(shard).leaderTerm;
  }

  /** Returns how often to tell {@code shard} that others wait for one of its attempts. */
  long getInquiryIntervalNs(int shard) {
    return getStuckTimeoutNs() + INQUIRY_INTERVAL_PER_LAG * getLink(shard).lagNs;
  }

  /** Returns whether {@code shard} has no leader that shows any sign of life. */
  boolean isLeaderLost(int shard) {
    return isLeaderMissing(shard) || environment.network().isSuspected(getLeader(shard));
  }

  boolean isLeaderMissing(int shard) {
    return router.isLeaderMissing(shard);
  }

  /** Returns the number of shards that may hold contexts, which can rise within a term. */
  public int getShardCount() {
    return layout.openShardCount();
  }

  /** Notes a message from the leader of {@code shard}. */
  public void recordContact(int shard) {
    getLink(shard).lastHeardNs = environment.scheduler().getNowNs();
    getLink(shard).isSilent = false;
  }

  /**
   * Reports that an answer from {@code shard} has been due since {@code sinceNs}, and returns
   * whether the shard is silent. Called on every tick while the answer is due.
   */
  public boolean checkSilence(int shard, long sinceNs, long nowNs) {
    Link link = getLink(shard);
    // While all shards are slow, a search for each leader would only make them slower.
    long timeoutNs = Math.max(SILENCE_TIMEOUT_NS, getStuckTimeoutNs());
    if (nowNs - sinceNs < timeoutNs || nowNs - link.lastHeardNs < timeoutNs) {
      return false;
    }
    // After a gap nobody was asking, or this node was itself paused, so the silence proves nothing.
    if (!link.isSilent || nowNs - link.lastReportNs > MAX_REPORT_GAP_NS) {
      link.isSilent = true;
      link.silentSinceNs = nowNs;
    }
    link.lastReportNs = nowNs;
    router.suspectLeader(shard);
    return true;
  }

  /**
   * Returns whether to refuse an event that has waited for a silent {@code shard} since {@code
   * sinceNs}.
   */
  public boolean isUnreachable(int shard, long sinceNs, long nowNs) {
    return router.isMajorityLost(shard, sinceNs)
        || (nowNs - getLink(shard).silentSinceNs > UNREACHABLE_TIMEOUT_NS
            && nowNs - sinceNs > MIN_WAIT_NS
            && router.hasSearchedSince(shard, sinceNs));
  }

  /**
   * Checks for silence, and returns why to give up an event that was handed to {@code shard} at
   * {@code sinceNs}, or null.
   */
  public @Nullable Refusal findHandDownRefusal(
      int shard, long sinceNs, long deadlineNs, long nowNs) {
    if (checkSilence(shard, sinceNs, nowNs) && isUnreachable(shard, sinceNs, nowNs)) {
      return createUnreachableRefusal(shard);
    }
    return nowNs - deadlineNs >= 0
        ? RefusalCause.DEADLINE.createRefusal("deadline exceeded, waiting for shard " + shard)
        : null;
  }

  /**
   * Returns for how long an attempt may make no progress before it counts as stuck. On a slow
   * cluster a fixed timeout would make every attempt seem stuck, and slow it further.
   */
  public long getStuckTimeoutNs() {
    return Math.clamp(4 * meanRoundTripNs, MIN_STUCK_TIMEOUT_NS, MAX_STUCK_TIMEOUT_NS);
  }

  void recordAnswer(int shard, long sentNs) {
    meanRoundTripNs += (environment.scheduler().getNowNs() - sentNs - meanRoundTripNs) / 64;
    getLink(shard).resends.recordAnswer(sentNs);
  }

  /** Returns whether to resend a request whose answer has been overdue since {@code dueNs}. */
  boolean tryResend(int shard, long dueNs, long nowNs) {
    return getLink(shard).resends.tryResend(dueNs, getLink(shard).lagNs > 0, nowNs);
  }

  /** Returns why a silent {@code shard} causes a refusal. Its leader may still answer queries. */
  public Refusal createUnreachableRefusal(int shard) {
    if (router.isLeaderAnswering(shard)) {
      return createOverloadRefusal(shard);
    }
    String reason = "shard " + shard + " has no reachable leader";
    return router.isMajorityLossReported(shard)
        ? RefusalCause.NO_MAJORITY.createRefusal("no majority: " + reason)
        : RefusalCause.SILENT_SHARD.createRefusal("deadline exceeded: " + reason);
  }

  public Address getLeader(int shard) {
    return router.getLeader(shard);
  }

  public void sendToLeader(Envelope envelope, Urgency urgency) {
    sendToNode(getLeader(envelope.toShard()), envelope, urgency);
  }

  /** Sends {@code envelope} to each replica of its shard, since any may lead or be about to. */
  public void sendToReplicas(Envelope envelope, Urgency urgency) {
    Set<Address> nodes = new LinkedHashSet<>(router.getHosts(envelope.toShard()));
    nodes.add(getLeader(envelope.toShard()));
    nodes.forEach(node -> sendToNode(node, envelope, urgency));
  }

  void sendToNode(Address node, Envelope envelope, Urgency urgency) {
    environment.network().send(node, Channel.COMMIT, envelope, urgency);
  }
}
