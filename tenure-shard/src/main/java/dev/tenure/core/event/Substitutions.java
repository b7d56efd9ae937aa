package dev.tenure.core.event;

import dev.tenure.core.access.GuardValidator;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of the claims on copies that {@link StandingAccess} has substituted for the
 * claims on remote contexts. Most events of an application make the same claims on its root, and on
 * the owners of a split counter.
 */
final class Substitutions {
  private static final int CAPACITY = 64;
  private static final int MAX_COPY_BYTES = 1024;

  /** The guards of {@code copies} imply those of {@code originals}. */
  private record Substitution(
      List<ContextClaims> originals, ContextClaims copies, long intervalNumber) {}

  private final @Nullable Substitution[] entries = new Substitution[CAPACITY];
  private final GuardValidator validator;
  private final CopyExpiry expiry;

  Substitutions(GuardValidator validator, CopyExpiry expiry) {
    this.validator = validator;
    this.expiry = expiry;
  }

  /** Returns valid claims that replace {@code originals}, and whose use is recorded, or null. */
  @Nullable ContextClaims findCopies(List<ContextClaims> originals) {
    Substitution entry = entries[computeIndex(originals)];
    if (entry == null
        || entry.intervalNumber() != expiry.getIntervalNumber()
        || !entry.originals().equals(originals)) {
      return null;
    }
    return validator.tryMarkValid(entry.copies()) ? entry.copies() : null;
  }

  /** The use of {@code copies} must have been recorded in this task. */
  void putCopies(List<ContextClaims> originals, ContextClaims copies) {
    if (copies.getByteCount() <= MAX_COPY_BYTES) {
      List<ContextClaims> detached = new ArrayList<>(originals);
      detached.replaceAll(Substitutions::detachClaims);
      entries[computeIndex(originals)] =
          new Substitution(detached, copies, expiry.getIntervalNumber());
    }
  }

  /** The {@code original} is a slice of its plan, which may be large. */
  private static ContextClaims detachClaims(ContextClaims original) {
    byte[] data = Arrays.copyOfRange(original.getData(), original.getStart(), original.getEnd());
    return new ContextClaims(
        original.shard(),
        original.context(),
        original.level(),
        data,
        0,
        data.length,
        new ClaimCursor());
  }

  /** The methods of one class differ in their claims, and so mostly in their size. */
  private static int computeIndex(List<ContextClaims> originals) {
    int hash = 0;
    for (int index = 0; index < originals.size(); index++) {
      ContextClaims claims = originals.get(index);
      hash = 31 * hash + claims.context().hashCode() + claims.getEnd() - claims.getStart();
    }
    return hash & (CAPACITY - 1);
  }
}
