package dev.tenure.core.shard;

import dev.tenure.core.admission.FollowUpScheduler;
import dev.tenure.core.admission.HandedEvents;
import dev.tenure.core.admission.RequestAdmission;
import dev.tenure.core.cache.ReadAhead;
import dev.tenure.core.cache.RequestedCollections;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.cache.SliceReader;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.CommitHistory;
import dev.tenure.core.commit.Coordinator;
import dev.tenure.core.commit.FetchAnswers;
import dev.tenure.core.commit.Fetcher;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Participant;
import dev.tenure.core.commit.RecoveryMarker;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.commit.ShardMessage.Answer;
import dev.tenure.core.commit.ShardMessage.Applied;
import dev.tenure.core.commit.ShardMessage.Awaited;
import dev.tenure.core.commit.ShardMessage.CensusReport;
import dev.tenure.core.commit.ShardMessage.Commit;
import dev.tenure.core.commit.ShardMessage.Confirm;
import dev.tenure.core.commit.ShardMessage.Confirmed;
import dev.tenure.core.commit.ShardMessage.Contended;
import dev.tenure.core.commit.ShardMessage.Fetch;
import dev.tenure.core.commit.ShardMessage.FetchPage;
import dev.tenure.core.commit.ShardMessage.Fetched;
import dev.tenure.core.commit.ShardMessage.FetchedPage;
import dev.tenure.core.commit.ShardMessage.FollowUpHandBack;
import dev.tenure.core.commit.ShardMessage.Gather;
import dev.tenure.core.commit.ShardMessage.HandBack;
import dev.tenure.core.commit.ShardMessage.HandDown;
import dev.tenure.core.commit.ShardMessage.Inquire;
import dev.tenure.core.commit.ShardMessage.Moved;
import dev.tenure.core.commit.ShardMessage.NotLeader;
import dev.tenure.core.commit.ShardMessage.Pin;
import dev.tenure.core.commit.ShardMessage.Prepare;
import dev.tenure.core.commit.ShardMessage.Release;
import dev.tenure.core.commit.ShardMessage.ShareReport;
import dev.tenure.core.commit.ShardMessage.SnapshotStep;
import dev.tenure.core.commit.ShardMessage.StorageReport;
import dev.tenure.core.commit.ShardMessage.WarmingPlan;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventEnd;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.event.EventSpec;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.request.Reply;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ClaimCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Wires together the components that lead one shard for one term, and dispatches to them. */
public final class ShardLeader implements LeaderTerm.Hooks {
  private static final long TIMEOUT_CHECK_INTERVAL_NS = 40_000_000;

  final RequestAdmission admission;
  final CensusPublisher censusPublisher;
  final WatchServer watches;

  private final CensusRegistry censusRegistry;
  private final CacheWarmer cacheWarmer;
  private final LeaderTerm leader;
  private final Participant participant;
  private final Coordinator coordinator;
  private final UnitCache cache;
  private final Fetcher fetcher;
  private final ReadAhead readAhead;
  private final RequestedCollections requestedCollections;
  private final EventCoordinator events;
  private final HandedEvents handedEvents;

  /** Null if the term is fenced; see {@link RecoveryMarker}. */
  private final @Nullable FollowUpScheduler followUps;

  private final List<Consumer<EventOutcome>> systemCallbacks = new ArrayList<>();
  private long lastTimeoutCheckNs;

  ShardLeader(ShardHost host, int shard, long term, ShardLog log) {
    this.leader =
        new LeaderTerm(
            shard, term, host.environment, host.links, host.options, log, host.memory, this);
    this.watches = new WatchServer(leader);
    this.participant = new Participant(leader);
    this.coordinator = new Coordinator(leader, participant);
    this.cache = host.nodeState.getCache();
    this.fetcher = new Fetcher(leader, cache);
    this.requestedCollections = new RequestedCollections(log.getStore());
    this.readAhead = new ReadAhead(log.getStore());
    this.censusPublisher =
        new CensusPublisher(leader, host.nodeState.getCache().getMaxWarmContextCount());
    this.censusRegistry =
        new CensusRegistry(leader, host.nodeState.getCache().getMaxWarmContextCount());
    this.cacheWarmer = host.cacheWarmer;
    this.events =
        new EventCoordinator(
            leader,
            coordinator,
            fetcher,
            host.nodeState,
            host.runner,
            host.contendedUnits,
            host.largeRuns);
    this.admission = new RequestAdmission(leader, coordinator, events);
    this.handedEvents = new HandedEvents(leader, events);
    this.followUps =
        RecoveryMarker.isFenced(log.getStore(), term)
            ? null
            : new FollowUpScheduler(leader, events, host.longRunSlots);
    this.lastTimeoutCheckNs = leader.getNowNs();
    if (followUps != null && !RestoreMarker.readFrom(log.getStore()).isFenced()) {
      CommitHistory.trimHistory(leader);
    }
  }

  public LeaderTerm getLeaderTerm() {
    return leader;
  }

  public EventCoordinator getEventCoordinator() {
    return events;
  }

  /** See {@link Coordinator#fenceCarriedGrants}. */
  public void fenceCarriedGrants(int shard, long generation) {
    coordinator.fenceCarriedGrants(shard, generation);
  }

  /** See {@link Coordinator#listAttemptKeys}. */
  public List<byte[]> listAttemptKeys() {
    return coordinator.listAttemptKeys();
  }

  public int getGrantCount() {
    return participant.getGrantCount();
  }

  public int getPendingRequestCount() {
    return admission.getPendingCount();
  }

  /** Returns whether no request, attempt, grant or access remains on this shard. */
  public boolean isIdle() {
    return admission.getPendingCount() == 0
        && coordinator.getAttemptCount() == 0
        && participant.getGrantCount() == 0
        && events.getSnapshotReads().isIdle()
        && leader.getMemory().getSmallEventAccount().getReservedBytes() == 0
        && leader.getAccessTable().getContextCount() == 0;
  }

  @Override
  public boolean onTick(long nowNs) {
    leader.releaseCursors();
    events.releaseCursors();
    cacheWarmer.requestCheck();
    leader.getAccessTable().reviewWaiters();
    admission.reviewQueue();
    boolean isPending = handedEvents.reviewQueues();
    leader.updateQueueDelays(handedEvents.getWaitNs(), events.getRelocation().isRelievingShard());
    if (nowNs - lastTimeoutCheckNs < TIMEOUT_CHECK_INTERVAL_NS) {
      return true;
    }
    lastTimeoutCheckNs = nowNs;
    leader.getMemory().setCacheBytes(cache.getByteCount());
    leader.getMemory().setGrantBytes(leader.getStore().getMaxGrantBytes());
    isPending |= participant.checkTimeouts(nowNs);
    isPending |= coordinator.checkTimeouts(nowNs);
    isPending |= events.getLocalReads().checkTimeouts(nowNs);
    isPending |= fetcher.checkTimeouts(nowNs);
    isPending |= admission.checkTimeouts(nowNs);
    isPending |= followUps != null && followUps.checkTimeouts(nowNs);
    return isPending;
  }

  @Override
  public boolean isOutcomeOpen(ClaimCursor claim, boolean isCoordinatedHere) {
    return admission.isOutcomeOpen(claim, isCoordinatedHere);
  }

  @Override
  public void storeOutcome(ClaimCursor claim, byte[] outcome, boolean isCoordinatedHere) {
    admission.storeOutcome(claim, outcome, isCoordinatedHere);
  }

  @Override
  public void onOutboxChanged(List<Claim> claims) {
    if (followUps != null) {
      followUps.onOutboxChanged(claims);
    }
  }

  @Override
  public boolean isDominatorRefresh(byte[] followUp) {
    return SystemEvents.isDominatorRefresh(followUp);
  }

  void handleMessage(Address sender, int fromShard, ShardMessage message) {
    switch (message) {
      case Prepare prepare -> {
        events.getRelocation().recordPrepare(prepare);
        participant.handlePrepare(sender, prepare);
      }
      case Commit commit -> participant.handleCommit(sender, commit);
      case Applied applied -> coordinator.handleApplied(fromShard, applied);
      case Answer answer -> coordinator.handleAnswer(fromShard, answer);
      case Fetch fetch -> answerFetch(sender, fromShard, fetch);
      case Fetched fetched -> fetcher.handleFetched(fromShard, fetched);
      case CensusReport report -> censusRegistry.handleCensus(sender, fromShard, report.census());
      case WarmingPlan plan -> cacheWarmer.handlePlan(plan);
      case FetchPage request ->
          leader.sendReply(
              sender, fromShard, censusPublisher.answerRequest(request), Urgency.IMMEDIATE);
      case FetchedPage page -> cacheWarmer.handlePage(fromShard, page);
      case SnapshotStep step -> events.getSnapshotReads().handleStep(sender, fromShard, step);
      case Pin pin -> participant.handlePin(sender, pin);
      case Release release -> participant.handleRelease(release);
      case Confirm confirm -> participant.handleConfirm(sender, confirm);
      case Confirmed confirmed -> coordinator.handleConfirmed(fromShard, confirmed);
      case Inquire inquiry -> coordinator.handleInquiry(sender, fromShard, inquiry);
      case Awaited awaited -> coordinator.handleAwaited(fromShard, awaited.attempt());
      case HandDown handDown -> handedEvents.handleHandDown(sender, fromShard, handDown);
      case Contended contended -> events.handleContended(contended);
      case Moved moved -> events.handleMoved(moved);
      case Gather gather -> events.getRelocation().handleGather(fromShard, gather);
      case ShareReport report -> events.getShares().handleReport(report);
      case HandBack handBack -> admission.handleHandBack(handBack);
      case FollowUpHandBack handBack -> {
        if (followUps != null) {
          followUps.handleHandBack(fromShard, handBack);
        }
      }
      case NotLeader _, StorageReport _ ->
          throw new IllegalArgumentException(message + " is for the host, not for a shard");
    }
  }

  private void answerFetch(Address sender, int fromShard, Fetch fetch) {
    SliceReader.Answer answer =
        FetchAnswers.createAnswer(
            leader,
            sender,
            leader.getStore(),
            requestedCollections.addPredictedReads(fetch.reads()));
    if (answer == null) {
      return;
    }
    List<Slice> summaries = fetch.acceptsReadAhead() ? readAhead.takeSummaries(sender) : List.of();
    readAhead.recordFetch(sender, answer.slices());
    leader.sendReply(
        sender,
        fromShard,
        new Fetched(fetch.fetchId(), answer.slices(), summaries, answer.remainingReads()),
        Urgency.IMMEDIATE);
  }

  void onLeaderChanged(int shard) {
    participant.onLeaderChanged(shard);
    coordinator.onLeaderChanged(shard);
    fetcher.onLeaderChanged(shard);
    censusRegistry.onLeaderChanged(shard);
    admission.onLeaderChanged(shard);
    if (followUps != null) {
      followUps.onLeaderChanged(shard);
    }
  }

  /** Moves about {@code byteCount} bytes of small subtrees to {@code destinationShard}. */
  public void splitShard(int destinationShard, long byteCount) {
    events.getRelocation().splitShard(destinationShard, byteCount);
  }

  void submitSystemEvent(byte[] payload, boolean isExclusive, Consumer<EventOutcome> callback) {
    systemCallbacks.add(callback);
    events.startEvent(
        EventSpec.createSystemEvent(payload, isExclusive, leader.getNowNs()),
        end -> {
          systemCallbacks.remove(callback);
          callback.accept(
              end instanceof EventEnd.Completed completed
                  ? completed.outcome()
                  : EventOutcome.ofStatus(Reply.Status.NOT_LEADER));
        });
  }

  void close() {
    leader.endTerm();
    if (followUps != null) {
      followUps.close();
    }
    coordinator.close();
    events.getLocalReads().close();
    participant.close();
    admission.close();
    // These events are decided, and only the next leader knows whether the decision survives.
    systemCallbacks.forEach(
        callback -> callback.accept(EventOutcome.ofStatus(Reply.Status.EXPIRED)));
  }
}
