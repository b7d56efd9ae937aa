package dev.tenure.core.access;

import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.StandingKeys;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;

/** Checks what a plan assumed against a shard's state. */
public final class GuardValidator {
  /**
   * A shard with this many bytes of holder units grants no more standing access. An event may have
   * to delete them all, in the same log entry as its own writes.
   */
  static final int MAX_HOLDER_BYTES = 2 << 20;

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
    if (!Guard.holdsFor(claim.guard(), value) || isExcessHolder(store, context, claim)) {
      corrections.add(new Correction(Correction.Kind.VALUE, context, claim.key(), value));
    }
  }

  private static boolean isExcessHolder(UnitStore store, ContextKey context, Claim claim) {
    return store.getHolderBytes() >= MAX_HOLDER_BYTES
        && claim.effect() instanceof Effect.Put
        && StandingKeys.isHolderKey(context, claim.key());
  }

  private static void findMissingRecalls(
      UnitStore store, ContextClaims claims, List<Correction> corrections) {
    if (removesContext(claims.claims().getFirst())) {
      // A deletion or a move writes no absent unit, whose holders would outlive the context.
      findMissingRecalls(store, claims, UnitKeys.HOLDERS, corrections);
      return;
    }
    for (Claim claim : claims.claims()) {
      if (claim.hasEffect()) {
        findMissingRecalls(
            store, claims, StandingKeys.createHolderPrefix(claim.key()), corrections);
      }
    }
  }

  private static void findMissingRecalls(
      UnitStore store, ContextClaims claims, byte[] holderPrefix, List<Correction> corrections) {
    byte[] end = UnitKeys.getPrefixEnd(holderPrefix);
    for (Unit holder :
        store.scanUnits(claims.context(), holderPrefix, end, false, Integer.MAX_VALUE)) {
      if (claims.findClaim(holder.key()) == null) {
        corrections.add(
            new Correction(Correction.Kind.RECALL, claims.context(), holder.key(), null));
      }
    }
  }

  private static boolean removesContext(Claim headerClaim) {
    return headerClaim.hasEffect()
        && !Header.isResident(Effect.applyTo(headerClaim.effect(), null));
  }
}
