package dev.tenure.core.commit;

import dev.tenure.core.access.Acquisition;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.commit.ShardMessage.Confirm;
import dev.tenure.core.commit.ShardMessage.Granted;
import dev.tenure.core.commit.ShardMessage.OnePhase;
import dev.tenure.core.commit.ShardMessage.Prepare;
import dev.tenure.core.commit.ShardMessage.Release;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Another shard's part. Its prepares and releases are numbered, so that late ones are ignored. */
final class RemotePart extends Part {
  static final int MAX_DEMAND_BYTES = Network.MAX_MESSAGE_BYTES * 3 / 4;

  int sequence;

  /** When the pending request was sent or last answered. */
  long lastContactNs;

  /** Whether the last demand was not sent, because it exceeds the size of a message. */
  boolean isOversized;

  /** Whether the grant cannot commit a staged plan. */
  boolean isFenced;

  /** Whether the shard has applied the effects, in a {@link OnePhaseCommit}. */
  boolean isApplied;

  /**
   * Whether the next prepare is withheld, or the last still is, for {@link #sendWithheldPrepare}.
   */
  boolean isWithheld;

  /** Whether the grant was made for an earlier plan, and serves the current one unchanged. */
  private boolean isCovered;

  private final LeaderTerm leader;
  private final AttemptId attempt;
  private final RetryTimer retryTimer = new RetryTimer(0);
  private @Nullable ShardMessage request;
  private @Nullable GrantId grant;
  private boolean acceptsLateEffects;
  private boolean isInWindow;

  /** See {@link CarriedGrant#wholeContext}. Null once the carried grant is replaced. */
  private @Nullable Slice wholeContext;

  /** The time of the last demand. */
  private long timeUs;

  RemotePart(LeaderTerm leader, AttemptId attempt, int shard) {
    super(shard);
    this.leader = leader;
    this.attempt = attempt;
  }

  @Override
  void requestAccess(Demand demand, boolean isLogged) {
    boolean isDurableEnough =
        isAsked() && request instanceof Prepare last && (last.isLogged() || !isLogged);
    if (isDurableEnough && contexts.equals(demand.contexts())) {
      return;
    }

    contexts = demand.contexts();
    timeUs = demand.timeUs();
    isCovered = false;
    wholeContext = null;
    if (queuedAt != null && !includesPosition(queuedAt.position())) {
      queuedAt = null;
    }
    int prepareSequence = ++sequence;
    if (!isInWindow) {
      isInWindow = true;
      leader.getLinks().getSendWindow(shard).addMessage();
    }
    if (isWithheld) {
      sendRequest(null);
      return;
    }
    if (contexts.size() <= Acquisition.SLICE_CONTEXTS) {
      sendPrepare(demand, isLogged);
      return;
    }
    // A large demand is encoded in a task of its own, apart from those of the other shards.
    isOversized = false;
    sendRequest(null);
    leader.slices.addSlice(() -> {
      if (sequence == prepareSequence) {
        sendPrepare(demand, isLogged);
      }
    });
  }

  @Override
  void releaseAccess() {
    if (state != State.IDLE) {
      request = new Release(attempt, ++sequence);
      resendRequest();
    }
    leaveWindow();
    isCovered = false;
    super.releaseAccess();
  }

  @Override
  boolean isCovered() {
    return isCovered;
  }

  /** Sets {@link #isCovered} for a new {@code plan}, whose share is in {@link #planned}. */
  void reviewGrant(Plan plan, ClaimCoverage coverage) {
    // No exclusive writer has had the units since the grant, so a later time is valid too.
    boolean isTimeCovered =
        plan.timeUs() == Demand.NO_TIME || (timeUs != Demand.NO_TIME && timeUs <= plan.timeUs());
    isCovered =
        state == State.GRANTED
            && isTimeCovered
            && (!plan.hasEffect() || (acceptsLateEffects && LateEffects.isWithinSizeLimit(planned)))
            && coverage.coversPlan(contexts, wholeContext, planned);
    if (!isCovered && isAsked() && timeUs != plan.timeUs()) {
      state = State.OUTDATED;
    }
  }

  /** Returns whether a commit of the plan with {@code planTimeUs} replaces the grant's effects. */
  boolean needsLateEffects(long planTimeUs) {
    return isCovered
        && Plan.hasAnyEffect(contexts)
        && (timeUs != planTimeUs || !contexts.equals(planned));
  }

  /** Makes the next request a prepare, although the grant covers the plan. */
  void discardCoverage() {
    isCovered = false;
    state = State.OUTDATED;
  }

  /** Returns whether the grant is in its shard's log, and so survives a change of leader. */
  boolean isDurablyGranted() {
    return state == State.GRANTED && request instanceof Prepare last && last.isLogged();
  }

  /** Sends the prepare of {@link #plannedDemand}, which is ordinary without {@code onePhase}. */
  void sendWithheldPrepare(@Nullable OnePhase onePhase) {
    isWithheld = false;
    sendRequest(
        new Prepare(
            attempt,
            sequence,
            /* isLogged= */ true,
            Objects.requireNonNull(plannedDemand),
            onePhase));
  }

  /** Returns the term that the last prepare has allowed a {@link OnePhaseCommit}, or 0. */
  long getOnePhaseTerm() {
    return request instanceof Prepare last && last.onePhase() != null
        ? last.onePhase().participantTerm()
        : 0;
  }

  /** Frees the prepare's place in the send window at its first answer. */
  void recordAnswer() {
    if (isInWindow) {
      leader.getLinks().getSendWindow(shard).recordAnswer(lastContactNs);
    }
    leaveWindow();
  }

  void leaveWindow() {
    if (isInWindow) {
      isInWindow = false;
      leader.getLinks().getSendWindow(shard).removeMessage();
    }
  }

  void adoptGrant(CarriedGrant carried) {
    sequence = CarriedGrant.SEQUENCE;
    request = new Prepare(attempt, sequence, /* isLogged= */ true, carried.demand(), null);
    contexts = carried.demand().contexts();
    timeUs = carried.demand().timeUs();
    wholeContext = carried.wholeContext();
    grant = carried.grant();
    acceptsLateEffects = true;
    state = State.GRANTED;
  }

  void requestConfirmation() {
    sendRequest(new Confirm(attempt, getGrant()));
  }

  void recordGrant(Granted granted) {
    retryTimer.recordAnswer(leader.getLinks(), shard);
    grant = granted.grant();
    leader.getLinks().recordLeaderTerm(shard, grant.term());
    leader.getLinks().recordOnePhasePreference(shard, granted.prefersOnePhase());
    isApplied = granted.isApplied();
    isFenced = granted.isFenced();
    acceptsLateEffects = granted.acceptsLateEffects();
    state = State.GRANTED;
  }

  long getTimeUs() {
    return timeUs;
  }

  GrantId getGrant() {
    return Objects.requireNonNull(grant, "part is not granted");
  }

  /** A queued request is silent in the normal course, until a resend asks how it stands. */
  boolean isAnswerOverdue(long nowNs) {
    return queuedAt == null || nowNs - lastContactNs > 2 * RetryTimer.MAX_INTERVAL_NS;
  }

  void resendIfDue(long nowNs) {
    if (retryTimer.pollDue(leader.getLinks(), shard, nowNs)) {
      leader.incrementCounter("coordinator.resent_requests");
      resendRequest();
    }
  }

  void resendRequest() {
    if (request != null) {
      leader.sendMessage(shard, request, Urgency.IMMEDIATE);
    }
  }

  private boolean includesPosition(OwnershipOrder position) {
    return contexts.stream().anyMatch(claims -> OwnershipOrder.of(claims).equals(position));
  }

  private void sendPrepare(Demand demand, boolean isLogged) {
    isOversized = demand.countBytes() > MAX_DEMAND_BYTES;
    sendRequest(
        isOversized
            ? new Release(attempt, sequence)
            : new Prepare(attempt, sequence, isLogged, demand, null));
  }

  /** Makes the part pending, and sends {@code message} unless it is null. */
  private void sendRequest(@Nullable ShardMessage message) {
    request = message;
    state = State.PENDING;
    lastContactNs = leader.getNowNs();
    retryTimer.restart(lastContactNs);
    resendRequest();
  }
}
