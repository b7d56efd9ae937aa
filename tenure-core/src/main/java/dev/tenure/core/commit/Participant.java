package dev.tenure.core.commit;

import dev.tenure.core.access.Acquisition;
import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.Wait;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.ShardMessage.Answer;
import dev.tenure.core.commit.ShardMessage.Applied;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  private final LeaderTerm leader;
  private final TermFences fences;

  /** In order of creation. */
  private final Map<AttemptId, Grant> grants = new LinkedHashMap<>();

  private long lastGrantNumber;

  public Participant(LeaderTerm leader) {
    this.leader = leader;
    this.fences = new TermFences(leader);
    leader.getStore().getAllUnits(SystemContexts.PREPARES).forEach(this::recoverGrant);
  }

  public int getGrantCount() {
    return grants.size();
  }

  public void handlePrepare(Address sender, Prepare prepare) {
    Demand demand = Demand.readFrom(new ByteReader(prepare.demand()), leader.getShard());
    ShardUnits.prefetchContexts(leader, demand.contexts());
    leader.getHooks().onPrepare(demand.contexts());
    Grant grant = grants.computeIfAbsent(prepare.attempt(), attempt -> new Grant(attempt, demand));
    if (prepare.sequence() < grant.sequence) {
      leader.incrementCounter("participant.late_prepares");
      return;
    }
    grant.coordinator = sender;
    if (prepare.sequence() == grant.sequence) {
      grant.resendAnswer();
      return;
    }
    grant.withdrawAnswer();
    grant.sequence = prepare.sequence();
    grant.isLogged = prepare.isLogged();
    grant.demand = demand;
    grant.acquisition.requestAccess(demand);
    grant.onProgress();
  }

  public void handlePin(Address sender, Pin pin) {
    AttemptId attempt = pin.attempt();
    Grant grant = grants.get(attempt);
    if (grant != null && grant.sequence == Pin.SEQUENCE) {
      grant.coordinator = sender;
      grant.resendAnswer();
    } else if (grant != null && grant.sequence == pin.sequence() && grant.id != null) {
      grant.coordinator = sender;
      grant.sequence = Pin.SEQUENCE;
      grant.grantAccess();
    } else {
      // A prepare that is still queued would otherwise be granted later, and so would a late one.
      fences.fenceTerm(attempt);
      Stale denial = new Stale(attempt, Pin.SEQUENCE, List.of());
      leader
          .getLog()
          .runAfterCommit(
              () -> leader.sendReply(sender, attempt.shard(), denial, Urgency.IMMEDIATE));
    }
  }

  public void handleRelease(Release release) {
    Grant grant = grants.get(release.attempt());
    if (grant == null) {
      return;
    }
    if (release.sequence() > grant.sequence) {
      removeGrant(grant);
    } else {
      leader.incrementCounter("participant.late_releases");
    }
  }

  public void handleCommit(Address sender, Commit commit) {
    if (commit.grant().term() > leader.getTerm()) {
      // This leader is deposed and has never seen the grant, so it cannot say that it is applied.
      return;
    }
    Grant grant = grants.get(commit.attempt());
    if (grant != null) {
      if (commit.grant().equals(grant.id)) {
        ShardUnits.applyEffects(leader, grant.demand.contexts(), commit.outcome(), false);
      } else {
        leader.incrementCounter("participant.duplicate_grants");
      }
      removeGrant(grant);
    }
    // The coordinator forgets its decision on this answer, so the effects must be durable first.
    leader
        .getLog()
        .runAfterLazyCommit(() ->
            leader.sendReply(
                sender,
                commit.attempt().shard(),
                new Applied(commit.attempt()),
                Urgency.BACKGROUND));
  }

  public void handleConfirm(Address sender, Confirm confirm) {
    AttemptId attempt = confirm.attempt();
    Grant grant = grants.get(attempt);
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
    for (Grant grant : grants.values()) {
      if (grant.attempt.shard() == shard) {
        grant.sendInquiry(false);
      }
    }
  }

  /** Asks about old grants, and returns whether there are any grants. */
  public boolean checkTimeouts(long nowNs) {
    for (Grant grant : grants.values()) {
      if (nowNs - grant.createdNs < RetryTimer.INITIAL_INTERVAL_NS) {
        break;
      }
      leader.getLinks().checkSilence(grant.attempt.shard(), grant.createdNs, nowNs);
      if (grant.inquiryTimer.pollDue(leader.getLinks(), grant.attempt.shard(), nowNs)) {
        grant.sendInquiry(false);
      }
    }
    return !grants.isEmpty();
  }

  public void close() {
    grants.values().forEach(grant -> grant.acquisition.releaseAccess());
  }

  private void recoverGrant(Unit record) {
    ByteReader reader = new ByteReader(record.value());
    Grant grant =
        new Grant(
            AttemptId.readFrom(new ByteReader(record.key())),
            Demand.readFrom(reader, leader.getShard()));
    grant.sequence = reader.readVarInt();
    grant.id = GrantId.readFrom(reader);
    grant.isLogged = true;
    grant.answer =
        new Granted(grant.attempt, grant.sequence, grant.id, fences.isFenced(grant.attempt));
    ShardUnits.recoverAccess(grant.acquisition, grant.demand, grant.attempt);
    grants.put(grant.attempt, grant);
    leader.incrementCounter("participant.recovered_grants");
    grant.sendInquiry(false);
  }

  /** Returns as many corrections as fit in a message. The next plan is told the others. */
  private static List<Correction> limitSize(List<Correction> corrections) {
    int count = 0;
    for (long bytes = 0;
        count < corrections.size() && bytes < Network.MAX_MESSAGE_BYTES / 4;
        count++) {
      byte[] value = corrections.get(count).value();
      bytes += corrections.get(count).key().length + (value == null ? 0 : value.length);
    }
    return corrections.subList(0, count);
  }

  private void removeGrant(Grant grant) {
    grant.withdrawAnswer();
    grant.acquisition.releaseAccess();
    grants.remove(grant.attempt);
  }

  private final class Grant implements AttemptAccess {
    final AttemptId attempt;
    final Acquisition acquisition = new Acquisition(leader.getAccessTable(), this);
    final long createdNs = leader.getNowNs();
    final RetryTimer inquiryTimer = new RetryTimer(createdNs);
    long lastInquiryNs = createdNs;
    Demand demand;
    int sequence;
    boolean isLogged;
    @Nullable Address coordinator;

    /** Set once the access is held and validated. */
    @Nullable GrantId id;

    @Nullable Answer answer;

    Grant(AttemptId attempt, Demand demand) {
      this.attempt = attempt;
      this.demand = demand;
      leader.requestTick();
    }

    @Override
    public AttemptId getAttemptId() {
      return attempt;
    }

    @Override
    public void onProgress() {
      Wait wait = acquisition.getWait();
      if (wait != null) {
        sendAnswer(new Waiting(attempt, sequence, wait));
        return;
      }
      List<Correction> corrections = ShardUnits.validateClaims(leader, demand.contexts(), false);
      if (acquisition.isTurnedBack() || !corrections.isEmpty()) {
        sendAnswer(new Stale(attempt, sequence, limitSize(corrections)));
        return;
      }
      grantAccess();
    }

    void grantAccess() {
      id = new GrantId(leader.getTerm(), ++lastGrantNumber);
      Granted granted = new Granted(attempt, sequence, id, fences.isFenced(attempt));
      if (isLogged) {
        logGrant(granted);
      } else {
        sendAnswer(granted);
      }
    }

    @Override
    public void onContention() {
      if (leader.getNowNs() - lastInquiryNs >= leader.getLinks().getStuckTimeoutNs()) {
        sendInquiry(true);
      }
    }

    void logGrant(Granted granted) {
      ByteWriter record = new ByteWriter(256);
      demand.writeTo(record, true);
      granted.grant().writeTo(record.writeVarInt(sequence));
      leader.getLog().writeUnit(SystemContexts.PREPARES, attempt.toKey(), record.toByteArray());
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
      if (isLogged && id != null) {
        leader.getLog().writeUnit(SystemContexts.PREPARES, attempt.toKey(), null);
      }
      id = null;
      answer = null;
    }

    void sendAnswer(Answer next) {
      answer = next;
      resendAnswer();
    }

    void resendAnswer() {
      if (answer != null && coordinator != null) {
        leader.sendReply(coordinator, attempt.shard(), answer, Urgency.IMMEDIATE);
      }
    }

    void sendInquiry(boolean isContended) {
      lastInquiryNs = leader.getNowNs();
      leader.incrementCounter("participant.inquiries");
      leader.sendMessage(
          attempt.shard(), new Inquire(attempt, sequence, isContended), Urgency.IMMEDIATE);
    }
  }
}
