package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.ShardMessage.Answer;
import dev.tenure.core.commit.ShardMessage.Applied;
import dev.tenure.core.commit.ShardMessage.Confirmed;
import dev.tenure.core.commit.ShardMessage.Inquire;
import dev.tenure.core.environment.Address;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that a shard's leader coordinates: creates them, and passes them messages and time.
 */
public final class Coordinator {
  /** Listens to an adopted attempt until its event starts. */
  private static final AttemptListener QUEUED_EVENT =
      new AttemptListener() {
        @Override
        public void onPrepared() {
          throw new IllegalStateException("an attempt without an event was prepared");
        }

        @Override
        public void onStale() {
          throw new IllegalStateException("an attempt without an event was stale");
        }

        @Override
        public void onFailed(Attempt.Failure failure, Refusal refusal) {}
      };

  final DecisionLog decisions;
  final AwaitedContexts awaitedContexts = new AwaitedContexts();
  final ClaimCoverage coverage = new ClaimCoverage();

  /** Scratch space for {@link Parts#assignPlan}, which leaves it empty. */
  final @Nullable Part[] partsByShard;

  private final LeaderTerm leader;
  private final Participant participant;
  private final AttemptTable<Attempt> attempts = new AttemptTable<>();
  private final Map<AttemptId, StageRecovery> recoveries = new LinkedHashMap<>();
  private final GrantCarrier carrier;
  private final AttemptWatermarks watermarks;
  private long lastAttemptNumber;

  public Coordinator(LeaderTerm leader, Participant participant) {
    this.leader = leader;
    this.participant = participant;
    this.carrier = new GrantCarrier(leader, participant, awaitedContexts);
    this.watermarks = new AttemptWatermarks(leader.getLinks().getShardLayout().getCapacity());
    this.decisions = new DecisionLog(leader);
    this.partsByShard = new Part[leader.getLinks().getShardLayout().getCapacity()];
    List<Unit> records = leader.getStore().getAllUnits(SystemContexts.DECISIONS);
    records.forEach(leader.publications::recoverDecision);
    for (Unit record : records) {
      AttemptId attempt = AttemptId.readFrom(new ByteReader(record.key()));
      StagedPlan staged = StagedPlan.decode(record.value(), leader.getShard());
      if (staged == null) {
        decisions.recoverDecision(attempt, record.value());
      } else {
        recoverStage(attempt, staged);
      }
    }
  }

  /** Starts an attempt with the {@code rank} of its demands, which fails at {@code deadlineNs}. */
  public Attempt startAttempt(long rank, long deadlineNs, AttemptListener listener) {
    AttemptId id = new AttemptId(leader.getShard(), leader.getTerm(), ++lastAttemptNumber);
    return addAttempt(id, rank, deadlineNs, listener);
  }

  public GrantCarrier getCarrier() {
    return carrier;
  }

  /**
   * Starts the attempt that {@code grant} names, or declines the grant and returns null. The
   * attempt exists while its event is queued, so that an inquiry does not abort it and a recovery
   * lists it.
   */
  public @Nullable Attempt adoptGrant(Address sender, CarriedGrant grant, long deadlineNs) {
    AttemptId id = grant.attempt();
    if (id.term() != leader.getTerm() || !watermarks.advanceTo(id)) {
      declineGrant(sender, grant);
      return null;
    }
    leader.incrementCounter("coordinator.adopted_grants");
    Attempt attempt = addAttempt(id, Demand.SHARED_RANK, deadlineNs, QUEUED_EVENT);
    attempt.adoptGrant(grant);
    return attempt;
  }

  /** A release would be wrong for a duplicate, whose attempt may be running or have committed. */
  public void declineGrant(Address sender, CarriedGrant grant) {
    leader.incrementCounter("coordinator.declined_grants");
    AttemptId id = grant.attempt();
    handleInquiry(sender, id.senderShard(), new Inquire(id, CarriedGrant.SEQUENCE, false));
  }

  /** Declines from now on the grants that {@code shard} may have lost before {@code generation}. */
  public void fenceCarriedGrants(int shard, long generation) {
    watermarks.advanceToGeneration(shard, generation);
  }

  /** Returns the listener of the attempt {@code id}, or null if that attempt has ended. */
  public @Nullable AttemptListener findListener(AttemptId id) {
    Attempt attempt = attempts.findEntry(id);
    return attempt == null ? null : attempt.listener;
  }

  public int getAttemptCount() {
    return attempts.getSize();
  }

  /** Returns the keys that the records of the attempts that have not ended have, or would have. */
  public List<byte[]> listAttemptKeys() {
    return attempts.listEntries().stream().map(attempt -> attempt.getId().toKey()).toList();
  }

  public void handleAnswer(int shard, Answer answer) {
    Attempt attempt = attempts.findEntry(answer.attempt());
    if (attempt != null) {
      attempt.handleAnswer(shard, answer);
      return;
    }
    StageRecovery recovery = recoveries.get(answer.attempt());
    if (recovery != null && recovery.handleAnswer(shard, answer)) {
      recoveries.remove(answer.attempt());
    }
  }

  public void handleConfirmed(int shard, Confirmed confirmed) {
    Attempt attempt = attempts.findEntry(confirmed.attempt());
    if (attempt != null) {
      attempt.handleConfirmed(shard, confirmed.wasHeld());
    }
  }

  public void handleApplied(int shard, Applied applied) {
    for (ByteReader reader = new ByteReader(applied.attempts()); reader.hasRemaining(); ) {
      AttemptId attempt = AttemptId.readFrom(reader);
      if (attempt.shard() == leader.getShard()) {
        decisions.handleApplied(shard, attempt);
      } else {
        participant.removeReceipt(attempt);
      }
    }
  }

  public void handleAwaited(int shard, AttemptId id) {
    Attempt attempt = attempts.findEntry(id);
    if (attempt != null) {
      attempt.handleAwaited(shard);
    } else {
      decisions.hastenNotice(shard, id);
    }
  }

  public void handleInquiry(Address sender, int shard, Inquire inquiry) {
    Attempt attempt = attempts.findEntry(inquiry.attempt());
    StageRecovery recovery = recoveries.get(inquiry.attempt());
    if (attempt != null) {
      attempt.handleInquiry(shard, inquiry);
    } else if (recovery != null) {
      recovery.resendPin(shard);
    } else if (inquiry.attempt().term() <= leader.getTerm()) {
      // A deposed leader knows nothing of later terms, so it must not call their attempts aborted.
      if (inquiry.attempt().isCarried()) {
        watermarks.advanceTo(inquiry.attempt());
      }
      decisions.answerInquiry(sender, shard, inquiry.attempt());
    }
  }

  public void onLeaderChanged(int shard) {
    attempts.listEntries().forEach(attempt -> attempt.onLeaderChanged(shard));
    recoveries.values().forEach(recovery -> recovery.resendPin(shard));
    decisions.onLeaderChanged(shard);
  }

  /** Resends and refuses as time requires, and returns whether anything is still pending. */
  public boolean checkTimeouts(long nowNs) {

    for (Attempt attempt : attempts.listEntries()) {
      attempt.checkTimeouts(nowNs);
    }
    recoveries.values().forEach(recovery -> recovery.checkTimeouts(nowNs));
    return decisions.checkTimeouts(nowNs) || !attempts.isEmpty() || !recoveries.isEmpty();
  }

  public void close() {
    recoveries.values().forEach(StageRecovery::releaseAccess);
    for (Attempt attempt : attempts.listEntries()) {
      attempt.failAttempt(
          Attempt.Failure.LEADERSHIP_LOST,
          RefusalCause.ABORTED.createRefusal("shard " + leader.getShard() + " changed its leader"));
    }
  }

  private Attempt addAttempt(AttemptId id, long rank, long deadlineNs, AttemptListener listener) {
    Attempt attempt = new Attempt(this, leader, id, rank, deadlineNs, listener);
    attempts.addEntry(attempt);
    leader.requestTick();
    return attempt;
  }

  /** Takes over the units of {@code plan}, and decides it by asking its participants. */
  void recoverStage(AttemptId attempt, StagedPlan plan) {
    recoveries.put(attempt, new StageRecovery(leader, decisions, attempt, plan));
  }

  void removeAttempt(Attempt attempt) {
    attempts.removeEntry(attempt);
  }
}
