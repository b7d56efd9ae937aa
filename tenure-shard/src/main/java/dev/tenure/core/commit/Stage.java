package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.ShardMessage.OnePhase;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link StagedPlan} of a running attempt. It replicates while the other shards prepare, so the
 * client can be answered after one replication round instead of two.
 *
 * <p>If a participant is busy, its prepare is instead the <em>last</em>: it follows that round, and
 * allows a {@link OnePhaseCommit}. Until it is answered the plan is <em>in doubt</em>, and can
 * neither be withdrawn nor give up any access.
 */
public final class Stage {
  /** Own effects are logged twice, which a larger record would not repay. */
  private static final int MAX_RECORD_BYTES = 8 << 10;

  private final LeaderTerm leader;
  private final AttemptId attempt;
  private final Parts parts;
  private final @Nullable RemotePart lastPart;
  private final @Nullable OnePhase onePhase;
  private final byte[] outcome;
  private boolean isInDoubt;
  private boolean isDurable;
  private @Nullable Runnable onDurable;

  private Stage(
      LeaderTerm leader,
      AttemptId attempt,
      Parts parts,
      @Nullable RemotePart lastPart,
      byte[] outcome) {
    this.leader = leader;
    this.attempt = attempt;
    this.parts = parts;
    this.lastPart = lastPart;
    this.outcome = outcome;
    this.onePhase = lastPart == null ? null : createOnePhase(lastPart);
  }

  /**
   * Selects the part of an attempt's first {@code plan} that is prepared last, or returns null if
   * all are prepared at once. The caller must pass it to {@link #tryStagePlan}.
   */
  static @Nullable RemotePart withholdLastPrepare(LeaderTerm leader, Plan plan, Parts parts) {
    RemotePart last = null;
    for (RemotePart part = parts.local.next; part != null; part = part.next) {
      if ((last == null || part.planned.size() > last.planned.size())
          && leader.getLinks().acceptsOnePhase(part.shard)) {
        last = part;
      }
    }
    // Only commit notices keep the order of publications.
    if (last == null
        || PublicationOrder.hasPublication(plan.contexts())
        || parts.getPlannedDemand(last).countBytes() > MAX_RECORD_BYTES) {
      return null;
    }
    last.isWithheld = true;
    return last;
  }

  /**
   * Takes the own units of {@code parts} and logs the plan. Returns null, and does neither, if that
   * would gain nothing, delay others or keep a backup from fixing its cut.
   */
  static @Nullable Stage tryStagePlan(
      LeaderTerm leader,
      AttemptId attempt,
      Parts parts,
      @Nullable RemotePart lastPart,
      Supplier<byte[]> outcome) {
    byte[] stagedOutcome = tryLogPlan(leader, attempt, parts, outcome);
    if (stagedOutcome == null) {
      sendOrdinaryPrepare(lastPart);
      return null;
    }
    Stage stage = new Stage(leader, attempt, parts, lastPart, stagedOutcome);
    leader.getLog().runAfterCommit(stage::markDurable);
    return stage;
  }

  /** Returns the outcome in the logged plan, or null if none was logged. */
  private static byte @Nullable [] tryLogPlan(
      LeaderTerm leader, AttemptId attempt, Parts parts, Supplier<byte[]> outcome) {
    if (!parts.isWorthStaging()
        || leader.getLog().isCutPending()
        || !leader.publications.tryReserveStagedKeys(attempt, parts)) {
      return null;
    } else if (!parts.local.tryHoldAccess(parts.getPlannedDemand(parts.local))) {
      leader.publications.releaseStagedKeys(attempt);
      return null;
    }
    if (parts.hasLateEffects()) {
      // A later leader would commit the effects of the grant in their place.
      throw new IllegalStateException(
          "the plan of " + attempt + " has late effects, and cannot be staged");
    }
    byte[] stagedOutcome = outcome.get();
    StagedPlan.writePlan(
        leader.records.startRecord(attempt), parts, stagedOutcome, leader.borrowCursor());
    if (leader.records.getValueLength() > MAX_RECORD_BYTES) {
      leader.records.discardRecord();
      leader.publications.releaseStagedKeys(attempt);
      parts.local.releaseAccess();
      return null;
    }
    leader.records.putRecord(SystemContexts.DECISIONS);
    return stagedOutcome;
  }

  /** Returns whether {@code store} has a staged plan that is neither decided nor withdrawn. */
  public static boolean hasStagedPlan(UnitStore store) {
    return store.getAllUnits(SystemContexts.DECISIONS).stream()
        .anyMatch(record -> StagedPlan.isStagedPlan(record.value()));
  }

  /** Runs {@code callback} once the record is committed, which may be immediately. */
  void runWhenDurable(Runnable callback) {
    if (isDurable) {
      callback.run();
    } else {
      onDurable = callback;
    }
  }

  /**
   * Deletes the record and frees the own units. Until that is committed, a later leader may still
   * commit the plan.
   */
  void withdrawPlan() {
    if (isInDoubt) {
      throw new IllegalStateException("the plan of " + attempt + " is in doubt, and is withdrawn");
    }
    sendOrdinaryPrepare(lastPart);
    if (!leader.isEnded()) {
      leader.incrementCounter("coordinator.withdrawn_stages");
      leader.records.deleteRecord(SystemContexts.DECISIONS, attempt);
    }
    leader.publications.releaseStagedKeys(attempt);
    parts.local.releaseAccess();
  }

  boolean isInDoubt() {
    return isInDoubt;
  }

  /** Returns whether the last participant has applied its effects, and so committed the event. */
  boolean isApplied() {
    return lastPart != null && lastPart.isApplied;
  }

  /** Reports an answer to the current prepare of {@code part}. */
  void recordAnswer(RemotePart part) {
    isInDoubt &= part != lastPart;
  }

  /** Sends the last prepare, if nothing else is needed to commit the plan. */
  void sendLastPrepareIfDue() {
    if (lastPart == null || !lastPart.isWithheld || !isDurable) {
      return;
    }
    for (RemotePart part = parts.local.next; part != null; part = part.next) {
      if (part != lastPart && part.state != Part.State.GRANTED) {
        return;
      }
    }
    if (parts.hasFencedGrant() || !leader.getLinks().acceptsOnePhase(lastPart.shard)) {
      sendOrdinaryPrepare(lastPart);
      return;
    }
    isInDoubt = true;
    lastPart.sendWithheldPrepare(onePhase);
  }

  /** Adds a one-phase commit, if there was one, to the atomic write of the plan's own effects. */
  void recordOnePhaseCommit() {
    if (lastPart != null && lastPart.isApplied) {
      byte[] summary = Objects.requireNonNull(onePhase).summary();
      if (summary != null) {
        leader.history.recordCommit(attempt, lastPart.shard, summary);
      }
      leader.acknowledgments.addAttempt(
          leader.getLinks().getLeader(lastPart.shard), lastPart.shard, attempt);
      leader.onePhaseCounter.increment();
    }
  }

  /** Leaves a plan that is in doubt to a {@link StageRecovery}, of this leader or the next. */
  void transferToRecovery(Coordinator coordinator) {
    if (!leader.isEnded()) {
      leader.incrementCounter("coordinator.abandoned_stages");
      coordinator.recoverStage(attempt, StagedPlan.of(parts, outcome));
    }
    Objects.requireNonNull(lastPart).leaveWindow();
    parts.local.releaseAccess();
  }

  private OnePhase createOnePhase(RemotePart part) {
    Demand demand = parts.getPlannedDemand(part);
    ByteWriter writer = new ByteWriter((int) demand.countBytes());
    demand.writeTo(writer);
    byte[] summary = parts.getWriteSummary();
    return new OnePhase(
        leader.getLinks().getLeaderTerm(part.shard),
        summary != null && WriteSummary.includesShard(summary, part.shard) ? summary : null,
        writer.finishBytes());
  }

  private static void sendOrdinaryPrepare(@Nullable RemotePart part) {
    if (part != null && part.isWithheld) {
      part.sendWithheldPrepare(null);
    }
  }

  private void markDurable() {
    isDurable = true;
    sendLastPrepareIfDue();
    if (onDurable != null) {
      onDurable.run();
    }
  }
}
