package dev.tenure.core.access;

import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One attempt's claims on one context, which are granted all together or not at all. */
final class ContextRequest {
  enum State {
    IDLE,
    WAITING,
    HELD,
    TURNED_BACK
  }

  final Acquisition acquisition;
  final Demand demand;
  final ContextClaims claims;
  State state = State.IDLE;

  /** The same acquisition's request for its next context. */
  @Nullable ContextRequest nextRequest;

  // The holders of a context form a list in the order in which they were granted.
  @Nullable ContextRequest previousHolder;
  @Nullable ContextRequest nextHolder;

  // The holders with an effect form another list, which {@link Gates} has.
  @Nullable ContextRequest previousWriter;
  @Nullable ContextRequest nextWriter;

  /** Starts the list of the claims that its context has indexed. */
  UnitAccess.@Nullable Hold firstHold;

  /** Ascends along the list of a context's holders. */
  long holdNumber;

  /** The context's entry in the table, while this request is waiting or held. */
  @Nullable ContextAccess access;

  /** Whether the attempt's previous plan held this context, so that it need not queue again. */
  boolean isRetained;

  /** The position in the first-come, first-served order; 0 until it first waits. */
  long ticket;

  /** When it began to wait or, once held, when it was granted. */
  long sinceNs;

  /** The earlier waiter behind which it waits, or null if it waits for holders. */
  @Nullable ContextRequest blocker;

  /** Whether it waits for a stalled holder, so that later requests may overtake it. */
  boolean isStalled;

  /** The last stalled holder for which it has waited. */
  @Nullable Acquisition stalledHolder;

  /** When that holder was granted. */
  long stalledHolderSinceNs;

  boolean isOutranked;

  /** Whether it was queued ahead of other waiters, which have not been compared with it since. */
  boolean isNewlyAhead;

  /** The unit or range for which it, or its blocker, last had to wait. */
  byte[] awaitedKey = UnitKeys.MIN;

  /** The unit on which the head of this request's queue waits to write after another writer. */
  byte @Nullable [] contendedKey;

  private @Nullable List<Claim> decodedClaims;

  ContextRequest(Acquisition acquisition, Demand demand, ContextClaims claims) {
    this.acquisition = acquisition;
    this.demand = demand;
    this.claims = claims;
  }

  /** Returns the claims as objects, which only a conflict needs. */
  List<Claim> getDecodedClaims() {
    if (decodedClaims == null) {
      decodedClaims = claims.claims();
    }
    return decodedClaims;
  }

  @Nullable Claim findClaim(byte[] key) {
    return Claim.findClaim(getDecodedClaims(), key);
  }

  /** An escrow claim without an effect writes nothing either, but it excludes exact reads. */
  boolean isReader() {
    for (Claim claim : getDecodedClaims()) {
      if (demand.getMode(claim) != AccessMode.SHARED) {
        return false;
      }
    }
    return true;
  }

  boolean isBlockingQueue() {
    return state == State.WAITING && !isStalled;
  }

  boolean isQueuedBefore(ContextRequest other) {
    if (demand.getPriority() != other.demand.getPriority()) {
      return demand.getPriority() > other.demand.getPriority();
    }
    return other.ticket == 0 || ticket < other.ticket;
  }

  /**
   * Returns the unit on which this request joins a queue of writers by waiting behind {@code
   * waiter}.
   */
  byte @Nullable [] findContendedKey(ContextRequest waiter) {
    if (waiter.contendedKey != null) {
      return findClaim(waiter.contendedKey) == null ? null : waiter.contendedKey;
    }
    // If the waiter does not assign the unit, then a holder does.
    return isAssigning(waiter.awaitedKey) ? waiter.awaitedKey : null;
  }

  private boolean isAssigning(byte[] key) {
    Claim claim = findClaim(key);
    return claim != null && demand.getMode(claim) == AccessMode.EXCLUSIVE;
  }

  /** Returns whether granting {@code later} could make this waiter wait longer. */
  boolean conflictsWith(ContextRequest later) {
    return hasWriteNeededBy(later, contendedKey) || later.hasWriteNeededBy(this, contendedKey);
  }

  /**
   * Two escrow claims conflict only on {@code tightKey}, a counter that is near a guard's bound.
   */
  private boolean hasWriteNeededBy(ContextRequest other, byte @Nullable [] tightKey) {
    List<Claim> otherClaims = other.getDecodedClaims();
    int otherIndex = 0;
    byte[] rangeEnd = UnitKeys.MIN;
    for (Claim claim : getDecodedClaims()) {
      AccessMode mode = demand.getMode(claim);
      if (mode == AccessMode.SHARED) {
        continue;
      }
      for (; otherIndex < otherClaims.size(); otherIndex++) {
        Claim otherClaim = otherClaims.get(otherIndex);
        int order = UnitKeys.compare(otherClaim.key(), claim.key());
        if (order == 0) {
          boolean areBothEscrow =
              mode == AccessMode.ESCROW && other.demand.getMode(otherClaim) == mode;
          if (!areBothEscrow || Arrays.equals(claim.key(), tightKey)) {
            return true;
          }
        } else if (order > 0) {
          break;
        } else if (otherClaim.guard() instanceof Guard.Range range
            && UnitKeys.compare(range.end(), rangeEnd) > 0) {
          rangeEnd = range.end();
        }
      }
      if (UnitKeys.compare(claim.key(), rangeEnd) < 0) {
        return true;
      }
    }
    return false;
  }
}
