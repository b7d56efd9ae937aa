package dev.tenure.core.commit;

import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.GuardValidator;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Validates and applies one shard's part of a plan, for its coordinator and its participant alike.
 */
final class ShardUnits {

  /** Selects the effects that {@link #writeUnits} applies. */
  private enum EffectFilter {
    ALL,
    ADDITIONS,
    ALL_BUT_ADDITIONS
  }

  private final LeaderTerm leader;
  private final ShardLog log;
  private final GuardValidator validator;
  private final WriteTimes writeTimes;
  private final ClaimCursor claim = new ClaimCursor();
  private List<Correction> corrections = new ArrayList<>();

  /** How many decided events have yet to finish writing the outbox. */
  int deferredOutboxCount;

  ShardUnits(LeaderTerm leader, ShardLog log, GuardValidator validator) {
    this.leader = leader;
    this.log = log;
    this.validator = validator;
    this.writeTimes = new WriteTimes(log);
  }

  /**
   * Returns why {@code demand} is stale; empty if it is valid.
   *
   * @param isHeld whether every context is held, and so was granted with a valid header
   */
  List<Correction> validateClaims(Demand demand, boolean isHeld, boolean isCoordinatedHere) {
    List<Correction> found = corrections;
    for (int index = 0; index < demand.contexts().size(); index++) {
      ContextClaims claims = demand.contexts().get(index);
      validateGuards(claims, claims.getStart(), claims.getEnd(), isHeld, isCoordinatedHere, found);
    }
    validateTimeAndSize(demand, isCoordinatedHere, found);
    if (found.isEmpty()) {
      return List.of();
    }
    corrections = new ArrayList<>();
    return found;
  }

  /** Validates the claims from the offset {@code start} up to {@code end}. */
  void validateGuards(
      ContextClaims claims,
      int start,
      int end,
      boolean isHeld,
      boolean isCoordinatedHere,
      List<Correction> found) {
    if (claims.context().equals(SystemContexts.OUTCOMES)
        && !leader.getHooks().isOutcomeOpen(claim.moveToFirst(claims), isCoordinatedHere)) {
      found.add(
          new Correction(Correction.Kind.VALUE, SystemContexts.OUTCOMES, claim.copyKey(), null));
    } else {
      validator.validateClaims(claims, start, end, isHeld, found);
    }
  }

  /** Completes the corrections that {@link #validateGuards} has {@code found}. */
  void validateTimeAndSize(Demand demand, boolean isCoordinatedHere, List<Correction> found) {
    Correction earlyTime = writeTimes.validateTime(demand);
    if (earlyTime != null) {
      found.addFirst(earlyTime);
    }
    List<ContextClaims> contexts = demand.contexts();
    Refusal refusal =
        found.isEmpty() ? WriteLimits.findRefusal(leader, contexts, isCoordinatedHere) : null;
    if (refusal != null) {
      found.add(Correction.createRefusal(contexts.getFirst().context(), refusal));
    }
  }

  void releaseCursors() {
    claim.releaseData();
    writeTimes.releaseCursor();
  }

  void prefetchContexts(List<ContextClaims> contexts) {
    log.getStore().prefetchContexts(contexts, /* isForWrite= */ false);
  }

  /**
   * Applies the decided {@code demand}. The caller must end the log's atomic writes in this task,
   * and hold the access until {@code onApplied} runs, which is in a later task for a large demand.
   */
  void applyEffects(
      Demand demand, byte @Nullable [] outcome, boolean isCoordinatedHere, Runnable onApplied) {
    log.getStore().prefetchContexts(demand.contexts(), /* isForWrite= */ true);
    applyLoadedEffects(demand, outcome, isCoordinatedHere, onApplied);
  }

  /** Like {@link #applyEffects}, for rows that this task has read already. */
  void applyLoadedEffects(
      Demand demand, byte @Nullable [] outcome, boolean isCoordinatedHere, Runnable onApplied) {
    List<ContextClaims> contexts = demand.contexts();
    boolean isSliced = SlicedCommit.isNeeded(demand);
    if (isSliced) {
      writeTimes.raiseLatestTime(demand.timeUs());
    } else {
      writeTimes.recordWrites(demand);
    }
    for (int index = 0; index < contexts.size(); index++) {
      ContextClaims claims = contexts.get(index);
      if (claims.context().equals(SystemContexts.OUTCOMES)) {
        Objects.requireNonNull(outcome, "decision has no outcome");
        leader.getHooks().storeOutcome(claim.moveToFirst(claims), outcome, isCoordinatedHere);
      } else if (SystemContexts.isPublication(claims.context())) {
        leader.partitions.appendMessages(claims, claim);
      } else if (!isSliced || !SlicedCommit.canDefer(claims)) {
        applyClaims(claims, claims.getStart(), claims.getEnd(), EffectFilter.ALL);
      } else if (claims.context().equals(SystemContexts.OUTBOX)) {
        deferredOutboxCount++;
      } else if (mayShareCounters(claims)) {
        writeUnits(claims, claims.getStart(), claims.getEnd(), EffectFilter.ADDITIONS);
      }
    }
    if (isSliced) {
      log.deferWrites(new SlicedCommit(leader, demand, onApplied));
    } else {
      onApplied.run();
    }
  }

  /**
   * Applies what {@link #applyEffects} has deferred, from the offset {@code start} to {@code end}.
   */
  void applyDeferredEffects(ContextClaims claims, int start, int end, long timeUs) {
    writeTimes.recordUnitTimes(claims, start, end, timeUs);
    if (end == claims.getEnd() && claims.context().equals(SystemContexts.OUTBOX)) {
      deferredOutboxCount--;
    }
    applyClaims(
        claims,
        start,
        end,
        mayShareCounters(claims) ? EffectFilter.ALL_BUT_ADDITIONS : EffectFilter.ALL);
  }

  /** The writer of a header excludes every other event from the context. */
  private boolean mayShareCounters(ContextClaims claims) {
    return !claims.context().isSystem() && !claim.moveToFirst(claims).hasEffect();
  }

  private void applyClaims(ContextClaims claims, int start, int end, EffectFilter filter) {
    if (claims.hasEffect()) {
      writeUnits(claims, start, end, filter);
    }
    if (end == claims.getEnd() && claims.context().equals(SystemContexts.OUTBOX)) {
      leader.getHooks().onOutboxChanged(claims.claims());
    }
  }

  private void writeUnits(ContextClaims claims, int start, int end, EffectFilter filter) {
    ContextKey context = claims.context();
    byte[] data = claims.getData();
    for (claim.moveTo(claims, start, end); claim.advanceToUpdate(); ) {
      int keyOffset = claim.getKeyOffset();
      int keyLength = claim.getKeyLength();
      EffectTag effect = claim.getEffectTag();
      if (filter
          == (effect == EffectTag.ADD ? EffectFilter.ALL_BUT_ADDITIONS : EffectFilter.ADDITIONS)) {
        continue;
      }
      if (effect == EffectTag.ADD) {
        log.addToCounter(context, data, keyOffset, keyLength, claim.getDelta());
      } else if (effect == EffectTag.PUT) {
        log.writeUnit(
            context,
            data,
            keyOffset,
            keyLength,
            data,
            claim.getValueOffset(),
            claim.getValueLength());
      } else if (effect == EffectTag.DELETE) {
        log.writeUnit(context, data, keyOffset, keyLength, null, 0, 0);
      }
    }
  }
}
