package dev.tenure.core.commit;

import dev.tenure.core.access.Acquisition;
import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.GuardValidator;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Validates and applies one shard's part of a plan, for its coordinator and its participant alike.
 */
final class ShardUnits {
  private ShardUnits() {}

  /** Returns why {@code contexts} are stale; empty if they are valid. */
  static List<Correction> validateClaims(
      LeaderTerm leader, List<ContextClaims> contexts, boolean isCoordinatedHere) {
    List<Correction> corrections = new ArrayList<>();
    for (ContextClaims claims : contexts) {
      byte[] firstKey = claims.claims().getFirst().key();
      if (claims.context().equals(SystemContexts.OUTCOMES)
          && !leader.getHooks().isOutcomeOpen(firstKey, isCoordinatedHere)) {
        corrections.add(
            new Correction(Correction.Kind.VALUE, SystemContexts.OUTCOMES, firstKey, null));
      } else {
        GuardValidator.validateClaims(leader.getStore(), claims, corrections);
      }
    }
    return corrections;
  }

  /** Takes again the access that {@code attempt} held when its record was logged. */
  static void recoverAccess(Acquisition acquisition, Demand demand, AttemptId attempt) {
    acquisition.requestAccess(demand);
    if (acquisition.getWait() != null || acquisition.isTurnedBack()) {
      throw new IllegalStateException(
          "the logged access of " + attempt + " conflicts with another");
    }
  }

  static void prefetchContexts(LeaderTerm leader, List<ContextClaims> contexts) {
    for (int index = 0; index < contexts.size(); index++) {
      leader.getStore().prefetchContext(contexts.get(index).context());
    }
  }

  static void applyEffects(
      LeaderTerm leader,
      List<ContextClaims> contexts,
      byte @Nullable [] outcome,
      boolean isCoordinatedHere) {
    prefetchContexts(leader, contexts);
    for (ContextClaims claims : contexts) {
      ContextKey context = claims.context();
      if (context.equals(SystemContexts.OUTCOMES)) {
        leader
            .getHooks()
            .storeOutcome(
                claims.claims().getFirst().key(),
                Objects.requireNonNull(outcome, "decision has no outcome"),
                isCoordinatedHere);
        continue;
      }
      for (Claim claim : claims.claims()) {
        if (claim.hasEffect()) {
          byte[] value =
              claim.effect() instanceof Effect.Add
                  ? leader.getStore().getValue(context, claim.key())
                  : null;
          leader.getLog().writeUnit(context, claim.key(), Effect.applyTo(claim.effect(), value));
        }
      }
      if (context.equals(SystemContexts.OUTBOX)) {
        leader.getHooks().onOutboxChanged();
      }
    }
  }
}
