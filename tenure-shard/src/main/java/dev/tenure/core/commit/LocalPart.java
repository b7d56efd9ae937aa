package dev.tenure.core.commit;

import dev.tenure.core.access.Acquisition;
import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.Wait;
import dev.tenure.core.unit.ContextClaims;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The coordinator's own shard's part, which needs no message and no prepare record. */
final class LocalPart extends Part implements AttemptAccess {
  private final LeaderTerm leader;
  private final Attempt attempt;
  private final AwaitedContexts awaitedContexts;
  private final Acquisition acquisition;
  private @Nullable Demand requested;
  private @Nullable SlicedValidation validation;

  /** Whether the last request is that of {@link #awaitTurn}. */
  private boolean isAwaitingTurn;

  LocalPart(LeaderTerm leader, Attempt attempt, AwaitedContexts awaitedContexts) {
    super(leader.getShard());
    this.leader = leader;
    this.attempt = attempt;
    this.awaitedContexts = awaitedContexts;
    this.acquisition = new Acquisition(leader.getAccessTable(), this);
  }

  @Override
  void requestAccess(Demand demand, boolean isLogged) {
    if (!isAsked() || !contexts.equals(demand.contexts())) {
      submitDemand(demand, /* isTurn= */ false);
    }
  }

  /**
   * Validates {@code demand}, the planned access, without entering it in the table, if no holder
   * conflicts with it. Returns whether the part is now granted, or is stale and {@code mayBeStale}.
   * Such a grant is sound only if the attempt is decided before the current task ends. Access that
   * lasts no time delays nobody, so it overtakes every waiter.
   */
  boolean tryValidateInstantly(Demand demand, boolean mayBeStale) {
    if (state != State.IDLE
        || SlicedValidation.isNeeded(demand, leader.borrowCursor())
        || !acquisition.isAccessFree(demand)) {
      return false;
    }
    List<Correction> corrections = leader.units.validateClaims(demand, /* isHeld= */ false, true);
    if (!corrections.isEmpty() && !mayBeStale) {
      return false;
    }
    leader.getAccessTable().reportClaims(planned);
    contexts = planned;
    recordValidation(corrections);
    return true;
  }

  /** Holds {@code demand}, the planned access, if it is valid, free and not lately awaited. */
  boolean tryHoldAccess(Demand demand) {
    if (state != State.IDLE
        || SlicedValidation.isNeeded(demand, leader.borrowCursor())
        || leader.getAccessTable().getGates().isGated(demand)
        || awaitedContexts.containsAny(planned, leader.getNowNs())) {
      return false;
    }
    acquisition.requestAccess(demand);
    if (findWait() != null
        || acquisition.isTurnedBack()
        || !leader.units.validateClaims(demand, !acquisition.isTurnedBack(), true).isEmpty()) {
      acquisition.releaseAccess();
      return false;
    }
    contexts = planned;
    state = State.GRANTED;
    return true;
  }

  /**
   * Returns {@code demand} reduced to its first context that a holder blocks, or null if there is
   * none or this part has been asked.
   */
  @Nullable Demand findBlockedDemand(Demand demand) {
    ContextClaims blocked = state == State.IDLE ? acquisition.findBlockedClaims(demand) : null;
    return blocked == null
        ? null
        : new Demand(List.of(blocked), demand.rank(), demand.isEscrowAllowed(), demand.timeUs());
  }

  /** Queues for {@code demand}, and becomes idle again instead of being granted. */
  void awaitTurn(Demand demand) {
    submitDemand(demand, /* isTurn= */ true);
  }

  boolean isBlockedByLongHold() {
    return acquisition.isBlockedByLongHold();
  }

  @Override
  void releaseAccess() {
    super.releaseAccess();
    cancelValidation();
    acquisition.releaseAccess();
  }

  @Override
  public AttemptId getAttemptId() {
    return attempt.attemptId;
  }

  @Override
  public void onProgress() {
    if (state == State.PENDING) {
      updateState();
      attempt.onPartChanged();
    }
  }

  @Override
  public void onAwaited() {
    attempt.handleAwaited(this);
  }

  @Override
  public void onContention() {
    attempt.onContention();
  }

  private @Nullable Wait findWait() {
    Wait wait = acquisition.getWait();
    isGated = wait != null && wait.isGated();
    if (isGated) {
      return null;
    } else if (wait != null) {
      awaitedContexts.recordWait(wait.position().context(), leader.getNowNs());
    }
    return wait;
  }

  private void submitDemand(Demand demand, boolean isTurn) {
    isAwaitingTurn = isTurn;
    contexts = demand.contexts();
    requested = demand;
    cancelValidation();
    acquisition.requestAccessInSlices(demand);
    updateState();
  }

  private void updateState() {
    Demand demand = Objects.requireNonNull(requested);
    state = State.PENDING;
    if (acquisition.isSubmitting()) {
      queuedAt = null;
      return;
    }
    queuedAt = findWait();
    if (queuedAt != null) {
      attempt.listener.onWaitingLocally(queuedAt);
    } else if (isGated) {
      attempt.listener.onWaitingLocally(Objects.requireNonNull(acquisition.getWait()));
    } else if (isAwaitingTurn) {
      releaseAccess();
    } else if (SlicedValidation.isNeeded(demand, leader.borrowCursor())) {
      validation =
          new SlicedValidation(
              leader,
              demand,
              true,
              corrections -> {
                recordValidation(corrections);
                attempt.onPartChanged();
              });
    } else {
      recordValidation(leader.units.validateClaims(demand, !acquisition.isTurnedBack(), true));
    }
  }

  private void recordValidation(List<Correction> corrections) {
    state = acquisition.isTurnedBack() || !corrections.isEmpty() ? State.STALE : State.GRANTED;
    attempt.reportCorrections(shard, corrections);
  }

  private void cancelValidation() {
    if (validation != null) {
      validation.cancel();
      validation = null;
    }
  }
}
