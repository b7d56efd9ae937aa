package dev.tenure.core.commit;

import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.SystemContexts;
import java.util.List;

/**
 * The access that one run of an event needs.
 *
 * @param contexts in ownership order
 * @param hasEffect whether it writes, and so ends with a logged decision and not with a
 *     confirmation
 */
public record Plan(List<ContextClaims> contexts, boolean hasEffect) {
  /**
   * Stands for an outcome, which travels with the decision and not with the prepare. A result that
   * depends on a unit that is taken last can then change without a new prepare.
   */
  private static final Effect WRITE_OUTCOME = new Effect.Put(new byte[0]);

  private static final int MIN_LARGE_CONTEXTS = 32;

  /** Creates a plan from {@code contexts}, which it sorts and keeps. */
  public static Plan of(List<ContextClaims> contexts) {
    contexts.sort(OwnershipOrder.CLAIM_ORDER);
    return new Plan(contexts, hasAnyEffect(contexts));
  }

  public static Plan of(ContextClaims claims) {
    return new Plan(List.of(claims), claims.hasEffect());
  }

  /** Returns whether waiting for its contexts one after another would block others for too long. */
  public boolean isLarge() {
    return contexts.size() >= MIN_LARGE_CONTEXTS;
  }

  public static boolean hasAnyEffect(List<ContextClaims> contexts) {
    for (ContextClaims claims : contexts) {
      if (claims.hasEffect()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the claim that lets at most one attempt of a request commit. */
  public static ContextClaims createOutcomeClaim(int shard, byte[] outcomeKey) {
    return new ContextClaims(
        shard,
        SystemContexts.OUTCOMES,
        0,
        List.of(new Claim(outcomeKey, Guard.ABSENT, WRITE_OUTCOME)));
  }
}
