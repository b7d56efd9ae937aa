package dev.tenure.core.event;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.commit.CarriedGrant;
import dev.tenure.core.commit.CarryRequest;
import dev.tenure.core.commit.Coordinator;
import dev.tenure.core.commit.Fetcher;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ShardMessage.Contended;
import dev.tenure.core.commit.ShardMessage.HandDown;
import dev.tenure.core.commit.ShardMessage.Moved;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.EventTrace;
import dev.tenure.core.read.SnapshotReads;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.relocation.RelocationController;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.share.CounterSplitter;
import dev.tenure.core.share.ShareEventStarter;
import dev.tenure.core.share.ShareMonitor;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the events that one shard's leader coordinates, and holds what they share. */
public final class EventCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(EventCoordinator.class);

  final LeaderTerm leader;
  final Coordinator coordinator;
  final Fetcher fetcher;
  final NodeState nodeState;
  final EventRunner runner;
  final ContendedUnits contendedUnits;
  final LargeRunQueue largeRuns;
  final SnapshotReads snapshotReads;
  final LocalReads localReads;
  final RepeatedReads repeatedReads;
  final ContentionMonitor contention;
  final StandingAccess standingAccess;
  final RelocationController relocation;
  final ShareMonitor shares;
  final Anchors anchors = new Anchors(this);
  final Counters.Counter runCounter;
  final EventDiagnostics diagnostics;

  private final List<Consumer<AttemptId>> observers = new ArrayList<>();

  public EventCoordinator(
      LeaderTerm leader,
      Coordinator coordinator,
      Fetcher fetcher,
      NodeState nodeState,
      EventRunner runner,
      ContendedUnits contendedUnits,
      LargeRunQueue largeRuns) {
    this.leader = leader;
    this.coordinator = coordinator;
    this.fetcher = fetcher;
    this.nodeState = nodeState;
    this.runner = runner;
    this.contendedUnits = contendedUnits;
    this.largeRuns = largeRuns;
    this.snapshotReads = new SnapshotReads(leader, nodeState);
    this.contention = new ContentionMonitor(leader, contendedUnits);
    this.standingAccess = new StandingAccess(leader, coordinator, nodeState.getCache());
    ShareEventStarter shareEvents = new ShareEventStarter(leader, this::startSystemEvent);
    this.shares = new ShareMonitor(leader, nodeState.getCache(), shareEvents);
    this.relocation =
        new RelocationController(
            leader, nodeState, fetcher, this::startMove, new CounterSplitter(leader, shareEvents));
    this.localReads = new LocalReads(leader, relocation);
    this.repeatedReads = new RepeatedReads(this);
    this.runCounter = leader.getEnvironment().counters().getCounter("event.runs");
    this.diagnostics = new EventDiagnostics(leader, runner);
  }

  public SnapshotReads getSnapshotReads() {
    return snapshotReads;
  }

  public RelocationController getRelocation() {
    return relocation;
  }

  public ShareMonitor getShares() {
    return shares;
  }

  /** See {@link LeaderTerm#releaseCursors}. */
  public void releaseCursors() {
    standingAccess.releaseCursor();
  }

  public LocalReads getLocalReads() {
    return localReads;
  }

  public Coordinator getCoordinator() {
    return coordinator;
  }

  public int getActiveVersion() {
    return nodeState.getActiveVersion();
  }

  public EventDiagnostics getDiagnostics() {
    return diagnostics;
  }

  /**
   * Coordinates an event. {@code onEnd} runs at most once, possibly before this method returns. It
   * does not run if leadership ends after the decision is appended and before it is committed.
   */
  public RunningEvent startEvent(EventSpec spec, Consumer<EventEnd> onEnd) {
    return startTracedEvent(spec, null, null, onEnd);
  }

  /**
   * Like {@link #startEvent(EventSpec, Consumer)}, for the event that {@code fromShard} has sent in
   * {@code handDown}. It continues the attempt {@code adopted}.
   */
  public RunningEvent startHandedEvent(
      EventSpec spec,
      int fromShard,
      HandDown handDown,
      @Nullable Attempt adopted,
      Consumer<EventEnd> onEnd) {
    HandedState state =
        new HandedState(this, fromShard, handDown.slices(), handDown.carriedGrant());
    return startTracedEvent(spec, adopted, state, onEnd);
  }

  private RunningEvent startTracedEvent(
      EventSpec spec,
      @Nullable Attempt adopted,
      @Nullable HandedState state,
      Consumer<EventEnd> onEnd) {
    EventTrace trace = leader.getEnvironment().tracer().startTrace(spec.getInvocation());
    return startEvent(
        spec,
        trace,
        leader.getNowNs(),
        adopted,
        state,
        end -> {
          trace.endTrace(
              end instanceof EventEnd.Completed completed
                  ? completed.outcome().status().name()
                  : "ABORTED");
          onEnd.accept(end);
        });
  }

  /**
   * Coordinates an event that has queued since {@code arrivalNs}, as a part of {@code trace}, which
   * the caller ends.
   */
  public RunningEvent startEvent(
      EventSpec spec, EventTrace trace, long arrivalNs, Consumer<EventEnd> onEnd) {
    relocation.recordAdmission(leader.getNowNs() - arrivalNs);
    return startEvent(spec, trace, arrivalNs, null, null, onEnd);
  }

  private RunningEvent startEvent(
      EventSpec spec,
      EventTrace trace,
      long arrivalNs,
      @Nullable Attempt adopted,
      @Nullable HandedState state,
      Consumer<EventEnd> onEnd) {
    Event event = new Event(this, spec, trace, arrivalNs, adopted, state, onEnd);
    event.start();
    return event;
  }

  /** Returns why this shard's application cannot run a client's {@code payload}, if it cannot. */
  public @Nullable Refusal findVersionRefusal(byte[] payload) {
    return runner.findVersionRefusal(payload, leader.getStore()::getValue);
  }

  /** Returns {@code request}, with the aliases of its call if it has an idempotency key. */
  public Request addAliases(Request request) {
    RequestId id = request.id();
    return id.isKeyed() && request.kind() == Request.Kind.RETRY && !id.fingerprint().isAbsent()
        ? request.withId(id.withAliasHashes(runner.computeAliasHashes(request.payload())))
        : request;
  }

  /** Reports that {@code fromShard} handed an event down for {@code context}. */
  public void recordHandDown(int fromShard, ContextKey context) {
    contention.recordHandDown(fromShard, context);
  }

  public void handleContended(Contended notice) {
    contendedUnits.renewMark(notice, leader.getNowNs());
  }

  /** Corrects the cached routes, so that no plan has to fail at the contexts' former shard. */
  public void handleMoved(Moved notice) {
    notice.newHomes().forEach(nodeState::recordMove);
    // Each node would otherwise hold these across round trips until it has queued too.
    notice.contended().forEach(context -> handleContended(new Contended(context, UnitKeys.HEADER)));
  }

  /** Returns the state to hand down for {@code carry}, apart from what {@code grant} carries. */
  public byte[] encodeState(CarryRequest carry, @Nullable CarriedGrant grant) {
    Slice whole = grant == null ? null : grant.wholeContext();
    return HandedState.encodeState(
        carry.runs(),
        grant == null || !carry.runs().isEmpty()
            ? ProvisionalPlans.NONE
            : ProvisionalPlans.encodePlan(carry.plan(), grant),
        carry.routingContext(),
        carry.fetchedSlices(),
        carry.plan(),
        whole == null ? null : whole.context(),
        leader);
  }

  /** Forgets what is cached about a context that no longer lives on {@code shard}. */
  public void forgetContext(int shard, ContextKey context) {
    nodeState.getCache().forgetContext(shard, context);
  }

  /** Forgets the cached outbox unit {@code key} of {@code shard}, which no other event reads. */
  public void forgetFollowUp(int shard, byte[] key) {
    nodeState.getCache().forgetRange(shard, SystemContexts.OUTBOX, key, UnitKeys.getSuccessor(key));
  }

  /** Passes the id of every later attempt to {@code observer}. */
  public void addObserver(Consumer<AttemptId> observer) {
    observers.add(observer);
  }

  public void removeObserver(Consumer<AttemptId> observer) {
    observers.remove(observer);
  }

  /** Starts a move with exclusive admission, which puts it ahead of the queue that it is to end. */
  private void startMove(byte[] payload, Consumer<byte @Nullable []> onEnd) {
    startSystemEvent(payload, /* isExclusive= */ true, onEnd);
  }

  private void startSystemEvent(
      byte[] payload, boolean isExclusive, Consumer<byte @Nullable []> onEnd) {
    startEvent(
        EventSpec.createSystemEvent(payload, isExclusive, leader.getNowNs()),
        end -> {
          EventOutcome outcome =
              end instanceof EventEnd.Completed completed ? completed.outcome() : null;
          if (outcome != null && outcome.status() == Reply.Status.COMMITTED) {
            onEnd.accept(outcome.body());
            return;
          }
          if (outcome != null) {
            Refusal refusal = outcome.findRefusal();
            LOG.info(
                "An automatic move from shard {} failed: {}",
                leader.getShard(),
                refusal == null ? outcome.status() : refusal.reason());
          }
          onEnd.accept(null);
        });
  }

  void reportAttempt(Attempt attempt) {
    if (!observers.isEmpty()) {
      observers.forEach(observer -> observer.accept(attempt.getId()));
    }
  }
}
