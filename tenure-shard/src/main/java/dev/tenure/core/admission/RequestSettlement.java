package dev.tenure.core.admission;

import dev.tenure.RefusalCode;
import dev.tenure.core.access.Demand;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.AttemptListener;
import dev.tenure.core.commit.Coordinator;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.event.EventRefusals;
import dev.tenure.core.event.EventSpec;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.OutcomeKeys;
import dev.tenure.core.request.Reply;
import dev.tenure.core.store.StorageLevel;
import java.util.function.IntSupplier;

/**
 * Answers a request whose own event has logged no outcome: from the table, without a log entry, or
 * by logging the outcome alone. {@link RequestAdmission} has the rule that selects among them.
 */
final class RequestSettlement {
  private static final long DECISION_POLL_INTERVAL_NS = 200_000_000;
  private static final long MEMORY_POLL_INTERVAL_NS = 20_000_000;

  /** Stored in place of a large result that wrote nothing. It only has to stop the other copies. */
  private static final EventOutcome DISCARDED_RESULT =
      EventOutcome.createRefusal(
          RefusalCause.MEMORY.createRefusal(
              "overloaded: the event changed nothing, and its result was too large to keep for a repeated request"));

  private static final EventOutcome FILTERED_REFUSAL =
      EventOutcome.createRefusal(RefusalCause.ADMISSION_QUEUE.createRefusal("overloaded"));

  private static final EventOutcome SECOND_TRY =
      new EventOutcome(Reply.Status.NEXT_TRY, 0, new ByteWriter().writeVarInt(1).toByteArray());

  private final LeaderTerm leader;
  private final Coordinator coordinator;
  private final OutcomeTable outcomes;
  private final PendingRequests requests;
  private final IntSupplier activeVersion;

  RequestSettlement(
      LeaderTerm leader,
      Coordinator coordinator,
      OutcomeTable outcomes,
      PendingRequests requests,
      IntSupplier activeVersion) {
    this.activeVersion = activeVersion;
    this.leader = leader;
    this.coordinator = coordinator;
    this.outcomes = outcomes;
    this.requests = requests;
  }

  /**
   * Makes an outcome that wrote nothing final, unless another attempt of the request has committed.
   */
  void settleRequest(PendingRequest pending, EventOutcome result, int routingShard) {
    // The table had no outcome on arrival, and the result of a single copy is true even if expired.
    boolean needsTable =
        pending.hasStoredOutcome
            || pending.needsLoggedOutcome
            || pending.request.id().isKeyed()
            || result.status() == Reply.Status.REFUSED;
    if (pending.isAnswered || (needsTable && answerFromTable(pending))) {
      return;
    }
    if (pending.request.id().isKeyed() && isVersionRefusal(result)) {
      // A deployment overtook the request. As on arrival, the refusal is not the key's outcome.
      requests.removeRequest(pending);
      // The sender of a single copy would conclude that a prepared attempt cannot commit.
      if (!requests.isOutcomeHeld(pending)) {
        requests.sendReply(pending, result, true, -1);
      }
      return;
    }
    EventOutcome outcome =
        PendingRequests.isLarge(result) ? admitLargeResult(pending, result) : result;
    // A further copy would run the event again, unless the log has its result.
    boolean isResentResult = pending.copies.size() > 1 && outcome.status() != Reply.Status.REFUSED;
    if (!pending.needsLoggedOutcome && !isResentResult && !requests.isOutcomeHeld(pending)) {
      requests.finishRequest(pending, outcome, false, routingShard);
    } else if (isFilterable(pending, outcome) && outcomes.tryFilterFirstTry(pending.request.id())) {
      leader.incrementCounter("admission.filtered_refusals");
      // The bit may have been set before, and a later leader may have committed the second try.
      leader
          .getLog()
          .runAfterConfirmation(() -> requests.finishRequest(pending, outcome, true, routingShard));
    } else if (requests.isStorageAt(StorageLevel.EXHAUSTED)) {
      // No answer would be final without a stored outcome.
      requests.removeRequest(pending);
    } else {
      leader.incrementCounter("admission.logged_outcomes");
      reserveMemory(pending, outcome);
      new OutcomeWriter(
              pending, outcome.withFingerprint(pending.request.id().fingerprint()), routingShard)
          .attempt.preparePlan(
              Plan.of(Plan.createOutcomeClaim(leader.getShard(), pending.outcomeKey)));
    }
  }

  /**
   * Answers a request that has a stored outcome or has expired, and returns false for any other.
   */
  boolean answerFromTable(PendingRequest pending) {
    EventOutcome stored = outcomes.renewOutcome(pending.request, pending.outcomeKey);
    if (stored != null
        && PendingRequests.isLarge(stored)
        && !hasRoomForReply(pending, stored.body().length)) {
      awaitRoomForReply(pending, stored.body().length);
    } else if (stored != null) {
      leader.incrementCounter("admission.stored_outcomes");
      reserveMemory(pending, stored);
      leader.getLog().runAfterCommit(() -> requests.finishRequest(pending, stored, true, -1));
    } else if (outcomes.isExpired(pending.request.id(), pending.outcomeKey)) {
      expireRequest(pending);
    } else {
      return false;
    }
    return true;
  }

  /** Leaves {@code pending} unanswered if a prepared attempt may still store its outcome. */
  void expireRequest(PendingRequest pending) {
    if (requests.isOutcomeHeld(pending)) {
      requests.removeRequest(pending);
    } else {
      requests.finishRequest(pending, EventOutcome.ofStatus(Reply.Status.EXPIRED), false, -1);
    }
  }

  void answerSuperseded(PendingRequest pending) {
    if (!pending.isAnswered && !answerFromTable(pending)) {
      throw new IllegalStateException(
          "request " + pending.request.id() + " is superseded, but has no outcome");
    }
  }

  /** Stores the refusal of a filtered first try, and sends its copies on to the second. */
  void openSecondTry(PendingRequest pending) {
    pending.opensNextTry = true;
    settleRequest(pending, FILTERED_REFUSAL, -1);
  }

  /**
   * Returns whether {@code outcome} refuses a first try as overloaded, which no attempt can run.
   */
  private boolean isFilterable(PendingRequest pending, EventOutcome outcome) {
    Refusal refusal = pending.request.id().isKeyed() ? outcome.findRefusal() : null;
    return refusal != null
        && refusal.getCode() == RefusalCode.OVERLOADED
        && OutcomeKeys.readTryIndex(pending.outcomeKey, 0) == 0
        && !pending.opensNextTry
        && !pending.wasHandedDown()
        && !requests.isOutcomeHeld(pending)
        && activeVersion.getAsInt() >= ClusterVersion.VERSION_9;
  }

  private static boolean isVersionRefusal(EventOutcome outcome) {
    Refusal refusal = outcome.findRefusal();
    return refusal != null && refusal.cause() == RefusalCause.STALE_APPLICATION;
  }

  /** Returns {@code result}, which wrote nothing, or the refusal that replaces it. */
  private EventOutcome admitLargeResult(PendingRequest pending, EventOutcome result) {
    if (!hasRoomForReply(pending, result.body().length)) {
      leader.incrementCounter("event.memory_refusals");
      return EventOutcome.createRefusal(
          RefusalCause.MEMORY.createRefusal(
              "overloaded: shard "
                  + leader.getShard()
                  + " has too many large results that clients have yet to read"));
    }
    return pending.request.id().isKeyed() && requests.isStorageAt(StorageLevel.OUTCOMES_FULL)
        ? EventOutcome.createRefusal(EventRefusals.OUTCOMES_FULL)
        : result;
  }

  private boolean hasRoomForReply(PendingRequest pending, int byteCount) {
    return leader.getMemory().hasRoomForReply(pending.copies.getLast().client(), byteCount);
  }

  private void reserveMemory(PendingRequest pending, EventOutcome outcome) {
    if (PendingRequests.isLarge(outcome)) {
      // The outcome, and its copy in a log entry.
      long byteCount = 2L * outcome.body().length;
      pending.reservedBytes += byteCount;
      leader.getMemory().addEventBytes(byteCount);
    }
  }

  /** A stored outcome cannot be refused, so its reply of {@code byteCount} waits for memory. */
  private void awaitRoomForReply(PendingRequest pending, int byteCount) {
    leader.scheduleTask(
        MEMORY_POLL_INTERVAL_NS,
        () -> {
          if (pending.isAnswered) {
            return;
          }
          if (leader.getNowNs() - pending.arrivalNs > EventSpec.MAX_TIMEOUT_NS) {
            requests.removeRequest(pending);
          } else if (!hasRoomForReply(pending, byteCount)) {
            awaitRoomForReply(pending, byteCount);
          } else if (!answerFromTable(pending)) {
            requests.finishRequest(pending, EventOutcome.ofStatus(Reply.Status.EXPIRED), false, -1);
          }
        });
  }

  /** Logs an outcome by itself. It waits for any prepared attempt that holds the outcome unit. */
  private final class OutcomeWriter implements AttemptListener {
    final Attempt attempt =
        coordinator.startAttempt(
            Demand.SHARED_RANK, leader.getNowNs() + EventSpec.MAX_TIMEOUT_NS, this);
    private final PendingRequest pending;
    private final EventOutcome outcome;
    private final int routingShard;

    OutcomeWriter(PendingRequest pending, EventOutcome outcome, int routingShard) {
      this.pending = pending;
      this.outcome = outcome;
      this.routingShard = routingShard;
    }

    @Override
    public void onPrepared() {
      pending.isResultDiscarded =
          PendingRequests.isLarge(outcome) && !pending.request.id().isKeyed();
      EventOutcome stored = pending.isResultDiscarded ? DISCARDED_RESULT : outcome;
      attempt.commitPlan(stored.encode(), this::sendAnswer);
    }

    private void sendAnswer() {
      if (!pending.opensNextTry) {
        requests.finishRequest(pending, outcome, true, routingShard);
      } else if (!pending.isAnswered) {
        requests.removeRequest(pending);
        requests.sendReply(pending, SECOND_TRY, false, -1);
      }
    }

    @Override
    public void onStale() {
      attempt.abortAttempt();
      answerSuperseded(pending);
    }

    /** The outcome depends on a shard that cannot be reached, so no answer would be true. */
    @Override
    public void onFailed(Attempt.Failure failure, Refusal refusal) {
      if (pending.request.id().isKeyed() && requests.isOutcomeHeld(pending)) {
        // A later look-up could not tell an aborted attempt from a deleted outcome.
        PendingRequests.releaseTicket(pending);
        settleAfterDecision();
      } else if (!pending.isAnswered) {
        requests.removeRequest(pending);
      }
    }

    private void settleAfterDecision() {
      leader.scheduleTask(
          DECISION_POLL_INTERVAL_NS,
          () -> {
            if (!pending.isAnswered && requests.isOutcomeHeld(pending)) {
              settleAfterDecision();
            } else {
              settleRequest(pending, outcome, routingShard);
            }
          });
    }
  }
}
