package dev.tenure.core.commit;

import dev.tenure.core.access.Acquisition;
import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.LoggedDemand;
import dev.tenure.core.access.Wait;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.ShardMessage.Answer;
import dev.tenure.core.commit.ShardMessage.Awaited;
import dev.tenure.core.commit.ShardMessage.Commit;
import dev.tenure.core.commit.ShardMessage.Confirm;
import dev.tenure.core.commit.ShardMessage.Confirmed;
import dev.tenure.core.commit.ShardMessage.Granted;
import dev.tenure.core.commit.ShardMessage.Inquire;
import dev.tenure.core.commit.ShardMessage.Pin;
import dev.tenure.core.commit.ShardMessage.Prepare;
import dev.tenure.core.commit.ShardMessage.Release;
import dev.tenure.core.commit.ShardMessage.Stale;
import dev.tenure.core.commit.ShardMessage.Waiting;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A shard's side of the events that other shards coordinate.
 *
 * <p>A <em>grant</em> is what one attempt holds or awaits here. A logged grant is answered only
 * once its record is committed, and the next leader recovers it. A participant never decides alone:
 * a grant ends only on word from the coordinator's shard, which it asks about every grant that
 * grows old. That also ends the grants that delayed or duplicated prepares create.
 */
public final class Participant {

  /** A commit that waits for its predecessor in the {@link PublicationOrder}. */
  private record BlockedCommit(Address sender, Commit commit) {}

  private final LeaderTerm leader;
  private final TermFences fences;

  private final OnePhaseCommit onePhaseCommit;
  private final AttemptTable<Grant> grants = new AttemptTable<>();
  private final Queue<BlockedCommit> unblockedCommits = new ArrayDeque<>();

  private long lastGrantNumber;

  public Participant(LeaderTerm leader) {
    this.leader = leader;
    this.fences = new TermFences(leader);
    this.onePhaseCommit = new OnePhaseCommit(leader, fences);
    leader.getStore().getAllUnits(SystemContexts.PREPARES).forEach(this::recoverGrant);
  }

  public int getGrantCount() {
    return grants.getSize();
  }

  public void handlePrepare(Address sender, Prepare prepare) {
    leader.getLinks().recordLeaderTerm(prepare.attempt().shard(), prepare.attempt().term());
    Grant known = grants.findEntry(prepare.attempt());
    if (prepare.onePhase() != null && prepare.onePhase().participantTerm() > leader.getTerm()) {
      // Any answer of this deposed leader would claim that its successor has applied nothing.
      return;
    } else if (known != null && prepare.sequence() < known.sequence) {
      leader.incrementCounter("participant.late_prepares");
      return;
    } else if (known != null && prepare.sequence() == known.sequence) {
      known.coordinator = sender;
      known.resendAnswer();
      return;
    }
    Demand demand = PublicationOrder.shareWithCoordinator(prepare.demand(), prepare.attempt());
    leader.units.prefetchContexts(demand.contexts());
    Grant grant = known == null ? addGrant(prepare.attempt(), demand) : known;
    grant.coordinator = sender;
    grant.withdrawAnswer();
    grant.sequence = prepare.sequence();
    grant.isLogged = prepare.isLogged();
    grant.isAwaited = false;
    if (known == null && onePhaseCommit.tryApplyEffects(prepare, grant.acquisition)) {
      grant.demand = OnePhaseCommit.NO_DEMAND;
      grant.grantAccess();
      return;
    }
    grant.demand = demand;
    grant.acquisition.requestAccessInSlices(demand);
    grant.onProgress();
  }

  /** Logs a {@link CarriedGrant} of {@code demand} if that is free and valid, else returns null. */
  @Nullable GrantId tryGrantAtOnce(AttemptId attempt, Demand demand) {
    if (SlicedValidation.isNeeded(demand, leader.borrowCursor())) {
      return null;
    }
    Grant grant = addGrant(attempt, demand);
    grant.acquisition.requestAccessInSlices(demand);
    if (grant.acquisition.isSubmitting()
        || grant.acquisition.getWait() != null
        || grant.acquisition.isTurnedBack()
        || !leader.units.validateClaims(demand, /* isHeld= */ true, false).isEmpty()) {
      removeGrant(grant);
      return null;
    }
    grant.sequence = CarriedGrant.SEQUENCE;
    grant.isLogged = true;
    grant.grantAccess();
    return grant.id;
  }

  public void handlePin(Address sender, Pin pin) {
    AttemptId attempt = pin.attempt();
    Grant grant = grants.findEntry(attempt);
    if (pin.onePhaseTerm() > leader.getTerm()) {
      return; // As for the prepare.
    } else if (grant != null && grant.sequence == Pin.SEQUENCE) {
      grant.coordinator = sender;
      grant.resendAnswer();
    } else if (grant != null && grant.sequence == pin.sequence() && grant.id != null) {
      grant.coordinator = sender;
      grant.sequence = Pin.SEQUENCE;
      grant.grantAccess();
    } else {
      // A prepare that is still queued would otherwise be granted later, and so would a late one.
      onePhaseCommit.denyPin(pin);
      Stale denial = new Stale(attempt, Pin.SEQUENCE, List.of());
      leader
          .getLog()
          .runAfterCommit(
              () -> leader.sendReply(sender, attempt.shard(), denial, Urgency.IMMEDIATE));
    }
  }

  public void handleRelease(Release release) {
    Grant grant = grants.findEntry(release.attempt());
    if (grant == null) {
      return;
    }
    if (release.sequence() > grant.sequence) {
      removeGrant(grant);
      applyUnblockedCommits();
    } else {
      leader.incrementCounter("participant.late_releases");
    }
  }

  /** Deletes the receipt of {@code attempt}, whose coordinator has durably applied its own part. */
  void removeReceipt(AttemptId attempt) {
    Grant grant = grants.findEntry(attempt);
    if (grant != null) {
      removeGrant(grant);
    }
  }

  public void handleCommit(Address sender, Commit commit) {
    applyCommit(sender, commit);
    applyUnblockedCommits();
  }

  private void applyUnblockedCommits() {
    while (!unblockedCommits.isEmpty()) {
      BlockedCommit next = unblockedCommits.remove();
      applyCommit(next.sender(), next.commit());
    }
  }

  private void applyCommit(Address sender, Commit commit) {
    if (commit.grant().term() > leader.getTerm()) {
      // This leader is deposed and has never seen the grant, so it cannot say that it is applied.
      return;
    }
    Grant grant = grants.findEntry(commit.attempt());
    AttemptId predecessorId = grant == null ? null : commit.predecessor();
    Grant predecessor = predecessorId == null ? null : grants.findEntry(predecessorId);
    if (predecessor != null) {
      leader.incrementCounter("participant.blocked_commits");
      predecessor.successor = new BlockedCommit(sender, commit);
      return;
    }
    if (grant != null && grant.isReceipt()) {
      removeGrant(grant);
    } else if (grant != null) {
      if (commit.grant().equals(grant.id)) {
        leader.units.applyEffects(
            LateEffects.selectDecidedDemand(grant.demand, commit.lateEffects(), leader.getShard()),
            commit.outcome(),
            false,
            grant.acquisition::releaseAccess);
        if (commit.outcome() != null) {
          leader.getLinks().recordRoundTrip(commit.attempt().shard());
        }
        if (commit.summary() != null) {
          leader.history.recordCommit(commit.attempt(), leader.getShard(), commit.summary());
        }
        forgetGrant(grant);
      } else {
        leader.incrementCounter("participant.duplicate_grants");
        removeGrant(grant);
      }
    }
    leader.getLog().endAtomicWrites();
    leader.acknowledgments.addAttempt(sender, commit.attempt().shard(), commit.attempt());
  }

  public void handleConfirm(Address sender, Confirm confirm) {
    AttemptId attempt = confirm.attempt();
    Grant grant = grants.findEntry(attempt);
    if (grant == null || !confirm.grant().equals(grant.id)) {
      leader.sendReply(sender, attempt.shard(), new Confirmed(attempt, false), Urgency.IMMEDIATE);
      return;
    }
    removeGrant(grant);
    leader
        .getLog()
        .runAfterConfirmation(() ->
            leader.sendReply(
                sender, attempt.shard(), new Confirmed(attempt, true), Urgency.IMMEDIATE));
  }

  /** Asks the new leader of {@code shard} about the grants that its predecessors left. */
  public void onLeaderChanged(int shard) {
    for (Grant grant : grants.listEntries()) {
      if (grant.attemptId.shard() == shard) {
        grant.sendInquiry(false);
      }
    }
  }

  /** Acknowledges decisions, asks about old grants, and returns whether there are any grants. */
  public boolean checkTimeouts(long nowNs) {
    leader.acknowledgments.sendWhenDurable();
    for (Grant grant = grants.getOldest(); grant != null; grant = grant.newer) {
      if (nowNs - grant.createdNs < RetryTimer.INITIAL_INTERVAL_NS) {
        break;
      }
      leader.getLinks().checkSilence(grant.attemptId.shard(), grant.createdNs, nowNs);
      if (grant.inquiryTimer == null) {
        grant.inquiryTimer = new RetryTimer(grant.createdNs);
      }
      if (grant.inquiryTimer.pollDue(leader.getLinks(), grant.attemptId.shard(), nowNs)) {
        grant.sendInquiry(false);
      }
    }
    return !grants.isEmpty();
  }

  public void close() {
    grants.listEntries().forEach(grant -> grant.acquisition.releaseAccess());
  }

  private void recoverGrant(Unit record) {
    ByteReader reader = new ByteReader(record.value());
    Grant grant =
        addGrant(
            AttemptId.readFrom(new ByteReader(record.key())),
            LoggedDemand.readDemand(reader, leader.getShard()));
    grant.sequence = reader.readVarInt();
    grant.id = GrantId.readFrom(reader);
    grant.isLogged = true;
    grant.answer = grant.createAnswer(grant.id);
    grant.acquisition.restoreAccess(grant.demand);
    leader.incrementCounter("participant.recovered_grants");
    grant.sendInquiry(false);
  }

  /** Returns as many corrections as fit in a message. The next plan is told the others. */
  private static List<Correction> limitSize(List<Correction> corrections) {
    int count = 0;
    for (long bytes = 0;
        count < corrections.size() && bytes < Network.MAX_MESSAGE_BYTES / 4;
        count++) {
      bytes += corrections.get(count).countBytes();
    }
    return corrections.subList(0, count);
  }

  private Grant addGrant(AttemptId attempt, Demand demand) {
    Grant grant = new Grant(attempt, demand);
    grants.addEntry(grant);
    leader.requestTick();
    return grant;
  }

  private void removeGrant(Grant grant) {
    forgetGrant(grant);
    grant.acquisition.releaseAccess();
  }

  private void forgetGrant(Grant grant) {
    grant.withdrawAnswer();
    grants.removeEntry(grant);
    if (grant.successor != null) {
      unblockedCommits.add(grant.successor);
    }
  }

  private final class Grant extends AttemptTable.Entry<Grant> implements AttemptAccess {
    final Acquisition acquisition = new Acquisition(leader.getAccessTable(), this);
    final long createdNs = leader.getNowNs();
    long lastInquiryNs = createdNs;
    Demand demand;
    int sequence;
    boolean isLogged;

    /** Whether a request has waited for the access of the current prepare. */
    boolean isAwaited;

    boolean hasQueued;

    @Nullable Address coordinator;

    /** Set once the access is held and validated. */
    @Nullable GrantId id;

    @Nullable Answer answer;
    @Nullable SlicedValidation validation;
    @Nullable RetryTimer inquiryTimer;
    @Nullable BlockedCommit successor;

    Grant(AttemptId attemptId, Demand demand) {
      super(attemptId);
      this.demand = demand;
    }

    @Override
    public AttemptId getAttemptId() {
      return attemptId;
    }

    @Override
    public void onProgress() {
      if (acquisition.isSubmitting()) {
        return;
      }
      Wait wait = acquisition.getWait();
      if (wait != null && hasOutdatedBounds()) {
        acquisition.releaseAccess();
        answerStale(leader.units.validateClaims(demand, /* isHeld= */ false, false));
      } else if (wait != null) {
        hasQueued = true;
        sendAnswer(new Waiting(attemptId, sequence, wait));
      } else if (SlicedValidation.isNeeded(demand, leader.borrowCursor())) {
        validation = new SlicedValidation(leader, demand, false, this::answerPrepare);
      } else {
        answerPrepare(leader.units.validateClaims(demand, !acquisition.isTurnedBack(), false));
      }
    }

    void answerPrepare(List<Correction> corrections) {
      if (!acquisition.isTurnedBack() && corrections.isEmpty()) {
        grantAccess();
        return;
      }
      // A plan that has queued keeps its turn, or a backlog would pass through each queue twice.
      if (demand.rank() == Demand.SHARED_RANK
          && ((sequence == 1 && !hasQueued)
              || hasOutdatedBounds()
              || demand.contexts().stream()
                  .anyMatch(leader.getAccessTable().getValidator()::isOutdatedBySplit))) {
        acquisition.releaseAccess();
      }
      answerStale(corrections);
    }

    /**
     * Returns whether this is a first plan whose escrow may have the bounds of an outdated limit.
     * It would wait for valid plans or block them, and so make an idle counter seem contended.
     */
    boolean hasOutdatedBounds() {
      return sequence == 1
          && demand.rank() == Demand.SHARED_RANK
          && !SlicedValidation.isNeeded(demand, leader.borrowCursor())
          && demand.contexts().stream()
              .anyMatch(leader.getAccessTable().getValidator()::hasOutdatedBounds);
    }

    void answerStale(List<Correction> corrections) {
      List<Correction> sent = limitSize(corrections);
      // The answer is retained for resends until the next plan, and nothing reserves its memory.
      Stale retained =
          new Stale(attemptId, sequence, sent.stream().map(Correction::omitLargeValue).toList());
      if (sent.stream().anyMatch(Correction::isDeparture)) {
        // Until a move has committed, the next plan would find the context nowhere.
        sendAfterCommit(retained);
      } else {
        sendAnswer(new Stale(attemptId, sequence, sent));
        answer = retained;
      }
    }

    Granted createAnswer(GrantId grantId) {
      return new Granted(
          attemptId,
          sequence,
          grantId,
          fences.isFenced(attemptId),
          isLogged && LateEffects.areAccepted(leader, demand.contexts()),
          isReceipt(),
          onePhaseCommit.isPreferred());
    }

    boolean isReceipt() {
      return demand.contexts().isEmpty();
    }

    void grantAccess() {
      id = new GrantId(leader.getTerm(), ++lastGrantNumber);
      Granted granted = createAnswer(id);
      if (isLogged) {
        logGrant(granted);
      } else {
        sendAnswer(granted);
      }
    }

    @Override
    public void onAwaited() {
      if (!isAwaited) {
        isAwaited = true;
        sendAwaited();
      }
    }

    @Override
    public void onContention() {
      if (leader.getNowNs() - lastInquiryNs
          >= leader.getLinks().getInquiryIntervalNs(attemptId.shard())) {
        sendInquiry(true);
      }
    }

    @Override
    public boolean needsSilentShard() {
      return leader.getLinks().isSilent(attemptId.shard());
    }

    void logGrant(Granted granted) {
      ByteWriter record = leader.records.startRecord(attemptId);
      LoggedDemand.writeDemand(record, demand, leader.borrowCursor());
      granted.grant().writeTo(record.writeVarInt(sequence));
      leader.records.putRecord(SystemContexts.PREPARES);
      answer = null;
      leader
          .getLog()
          .runAfterCommit(() -> {
            if (granted.grant().equals(id)) {
              sendAnswer(granted);
            }
          });
    }

    void withdrawAnswer() {
      if (validation != null) {
        validation.cancel();
        validation = null;
      }
      if (isLogged && id != null) {
        leader.records.deleteRecord(SystemContexts.PREPARES, attemptId);
      }
      id = null;
      answer = null;
    }

    void sendAfterCommit(Stale stale) {
      answer = null;
      leader
          .getLog()
          .runAfterCommit(() -> {
            if (sequence == stale.sequence()) {
              sendAnswer(stale);
            }
          });
    }

    void sendAnswer(Answer next) {
      answer = next;
      resendAnswer();
    }

    void resendAnswer() {
      if (answer != null && coordinator != null) {
        leader.sendReply(coordinator, attemptId.shard(), answer, Urgency.IMMEDIATE);
      }
    }

    void sendAwaited() {
      leader.sendMessage(attemptId.shard(), new Awaited(attemptId), Urgency.IMMEDIATE);
    }

    void sendInquiry(boolean isContended) {
      // Progress depends on the report, which may have been lost. A contended inquiry implies it.
      if (isAwaited && !isContended) {
        sendAwaited();
      }
      lastInquiryNs = leader.getNowNs();
      leader.incrementCounter("participant.inquiries");
      leader.sendMessage(
          attemptId.shard(), new Inquire(attemptId, sequence, isContended), Urgency.IMMEDIATE);
    }
  }
}
