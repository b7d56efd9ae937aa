package dev.tenure.core.event;

import dev.tenure.core.access.GuardValidator;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of the claims on copies that {@link StandingAccess} has substituted for the
 * claims on one remote context. Most events of an application make the same claims on its root.
 */
final class Substitutions {
  private static final int CAPACITY = 16;
  private static final int MAX_COPY_BYTES = 1024;

  /** The guards of {@code copies} imply those of {@code original}. */
  private record Substitution(ContextClaims original, ContextClaims copies, long intervalNumber) {}

  private final @Nullable Substitution[] entries = new Substitution[CAPACITY];
  private final GuardValidator validator;
  private final CopyExpiry expiry;

  Substitutions(GuardValidator validator, CopyExpiry expiry) {
    this.validator = validator;
    this.expiry = expiry;
  }

  /** Returns valid claims that replace {@code original}, and whose use is recorded, or null. */
  @Nullable ContextClaims findCopies(ContextClaims original) {
    Substitution entry = entries[computeIndex(original)];
    if (entry == null
        || entry.intervalNumber() != expiry.getIntervalNumber()
        || !entry.original().equals(original)) {
      return null;
    }
    return validator.tryMarkValid(entry.copies()) ? entry.copies() : null;
  }

  /** The use of {@code copies} must have been recorded in this task. */
  void putCopies(ContextClaims original, ContextClaims copies) {
    if (copies.getByteCount() > MAX_COPY_BYTES) {
      return;
    }
    // The original is a slice of its plan, which may be large.
    byte[] data = Arrays.copyOfRange(original.getData(), original.getStart(), original.getEnd());
    ContextClaims detached =
        new ContextClaims(
            original.shard(),
            original.context(),
            original.level(),
            data,
            0,
            data.length,
            new ClaimCursor());
    entries[computeIndex(original)] =
        new Substitution(detached, copies, expiry.getIntervalNumber());
  }

  private static int computeIndex(ContextClaims original) {
    return original.context().hashCode() & (CAPACITY - 1);
  }
}
