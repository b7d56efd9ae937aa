package dev.tenure.core.access;

import dev.tenure.core.unit.Claim;
import org.jspecify.annotations.Nullable;

/** One granted claim. The holds on a unit form a list in the order in which they were granted. */
final class Hold {
  final ContextRequest request;
  final Claim claim;

  /** The holders of the same unit, or of an equal range. */
  final UnitAccess unit;

  @Nullable Hold previous;
  @Nullable Hold next;

  Hold(ContextRequest request, Claim claim, UnitAccess unit) {
    this.request = request;
    this.claim = claim;
    this.unit = unit;
  }
}
