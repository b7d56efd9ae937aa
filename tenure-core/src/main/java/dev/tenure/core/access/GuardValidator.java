package dev.tenure.core.access;

import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.StandingKeys;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;

/** Checks what a plan assumed against a shard's state. */
public final class GuardValidator {

  private GuardValidator() {}

  /**
   * Adds to {@code corrections} whatever keeps {@code claims} from being valid in {@code store}.
   */
  public static void validateClaims(
      UnitStore store, ContextClaims claims, List<Correction> corrections) {
    ContextKey context = claims.context();
    if (!isHeaderValid(store, claims)) {
      corrections.add(
          new Correction(
              Correction.Kind.HEADER,
              context,
              UnitKeys.HEADER,
              store.getValue(context, UnitKeys.HEADER)));
      return;
    }
    for (int index = context.isSystem() ? 0 : 1; index < claims.claims().size(); index++) {
      validateClaim(store, context, claims.claims().get(index), corrections);
    }
    if (store.hasStandingHolders(context)) {
      findMissingRecalls(store, claims, corrections);
    }
  }

  static boolean isHeaderValid(UnitStore store, ContextClaims claims) {
    return claims.context().isSystem()
        || Guard.holdsFor(
            claims.claims().getFirst().guard(), store.getValue(claims.context(), UnitKeys.HEADER));
  }

  private static void validateClaim(
      UnitStore store, ContextKey context, Claim claim, List<Correction> corrections) {
    if (claim.guard() instanceof Guard.Range range) {
      List<Unit> units =
          store.scanUnits(context, claim.key(), range.end(), false, Integer.MAX_VALUE);
      if (!Arrays.equals(range.digest(), Digests.digestUnits(units))) {
        corrections.add(new Correction(Correction.Kind.RANGE, context, claim.key(), range.end()));
      }
      return;
    }
    byte[] value = store.getValue(context, claim.key());
    if (!Guard.holdsFor(claim.guard(), value)) {
      corrections.add(new Correction(Correction.Kind.VALUE, context, claim.key(), value));
    }
  }

  private static void findMissingRecalls(
      UnitStore store, ContextClaims claims, List<Correction> corrections) {
    for (Claim claim : claims.claims()) {
      if (!claim.hasEffect()) {
        continue;
      }
      byte[] prefix = StandingKeys.createHolderPrefix(claim.key());
      for (Unit holder :
          store.scanUnits(
              claims.context(), prefix, UnitKeys.getPrefixEnd(prefix), false, Integer.MAX_VALUE)) {
        if (claims.findClaim(holder.key()) == null) {
          corrections.add(
              new Correction(Correction.Kind.RECALL, claims.context(), holder.key(), null));
        }
      }
    }
  }
}
