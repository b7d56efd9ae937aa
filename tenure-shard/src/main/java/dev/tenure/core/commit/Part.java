package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.access.Wait;
import dev.tenure.core.unit.ContextClaims;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A coordinator's record of what one attempt has asked of one shard, and of the answer. */
abstract sealed class Part permits LocalPart, RemotePart {
  enum State {
    /** Nothing is asked or held. */
    IDLE,
    /** Asked, and not yet answered or still queued. */
    PENDING,
    GRANTED,
    /** Answered, but the plan was stale. Some access may be held. */
    STALE,
    /** Held for an earlier plan, and to be asked again even if the claims are the same. */
    OUTDATED
  }

  final int shard;

  State state = State.IDLE;

  /** What was last asked. */
  List<ContextClaims> contexts = List.of();

  /** This shard's share of the current plan. */
  List<ContextClaims> planned = List.of();

  /** The demand for {@link #planned}, once it has been needed. */
  @Nullable Demand plannedDemand;

  /** How many contexts of {@link #planned} a {@link WriteSummary} counts; -1 until it is known. */
  int writtenContextCount = -1;

  /** The attempt's next part. The local one is the first. */
  @Nullable RemotePart next;

  /** Where the request is queued, if it is known to be. */
  @Nullable Wait queuedAt;

  /** Whether the request was last known to wait at a gate. It is then queued nowhere. */
  boolean isGated;

  /** Whether a request or a gate is known to wait for this part's access. */
  boolean isAwaited;

  Part(int shard) {
    this.shard = shard;
  }

  /** Asks for {@code demand}, which is not empty, unless that is what was last asked. */
  abstract void requestAccess(Demand demand, boolean isLogged);

  void releaseAccess() {
    state = State.IDLE;
    contexts = List.of();
    queuedAt = null;
    isGated = false;
    isAwaited = false;
  }

  /** Returns whether it holds or awaits a context that is later than {@code position}. */
  boolean hasContextAfter(OwnershipOrder position) {
    return !contexts.isEmpty() && OwnershipOrder.of(contexts.getLast()).compareTo(position) > 0;
  }

  /** Returns whether its grant serves the current plan without another request. */
  boolean isCovered() {
    return false;
  }

  boolean isAsked() {
    return state != State.IDLE && state != State.OUTDATED;
  }
}
