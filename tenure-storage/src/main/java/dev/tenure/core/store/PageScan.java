package dev.tenure.core.store;

import dev.tenure.core.unit.UnitKeys;
import org.jspecify.annotations.Nullable;

/**
 * A scan of one context, which takes a step for each page. Between steps it holds keys and no
 * address, so the store may change.
 */
abstract class PageScan {
  final boolean isDescending;

  // The keys that remain are [from, to).
  byte[] from;
  byte[] to;

  PageScan(byte[] from, byte[] to, boolean isDescending) {
    this.from = from;
    this.to = to;
    this.isDescending = isDescending;
  }

  /** Precedes each attempt at a step. */
  void beginStep() {}

  /** Collects the units of a {@link SlottedPage}, and returns whether the scan needs more. */
  abstract boolean collectUnits(byte[] data, int page);

  /**
   * Accepts a step whose page borders on the next at {@code boundKey}, which is null if no other
   * page is needed. Returns whether another step follows.
   */
  boolean finishStep(byte @Nullable [] boundKey) {
    if (boundKey == null) {
      return false;
    } else if (isDescending) {
      to = boundKey;
    } else {
      from = boundKey;
    }
    return UnitKeys.compare(from, to) < 0;
  }
}
