package dev.tenure.core.access;

import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's access on one shard. It takes contexts in ownership order and waits for at most
 * one, unless it has a rank: then it queues for all at once, so that their holders drain
 * concurrently.
 */
public final class Acquisition {
  /** Learns of changes that other attempts cause. */
  public interface Listener {
    /** {@link #getWait} has changed. */
    void onProgress();

    /**
     * Another request has started to wait for access that this acquisition holds. Must not change
     * any access.
     */
    default void onAwaited() {}

    /** Others wait for access that this acquisition has held for unusually long. */
    void onContention();

    /** Returns whether this acquisition cannot be released without a shard that is silent. */
    default boolean needsSilentShard() {
      return false;
    }
  }

  /** How many contexts of a large demand one task takes or validates, so that heartbeats pass. */
  public static final int SLICE_CONTEXTS = 2048;

  /** A holder of this age is unlikely to end soon, unlike those of a queue that moves. */
  private static final long LONG_HOLD_NS = 200_000_000;

  /** A large demand of which slices remain. */
  private static final class Submission {
    final Demand demand;

    /** The earlier requests that the slices have yet to replace. */
    final Map<ContextKey, ContextRequest> replacedRequests;

    int submittedCount;
    @Nullable ContextRequest lastRequest;

    Submission(Demand demand, Map<ContextKey, ContextRequest> replacedRequests) {
      this.demand = demand;
      this.replacedRequests = replacedRequests;
    }
  }

  private final AccessTable table;
  final Listener listener;
  private @Nullable ContextRequest firstRequest;

  /** The first request that is neither held nor turned back. */
  private @Nullable ContextRequest cursor;

  private boolean isTurnedBack;
  private @Nullable Submission submission;

  /** Present while the demand waits at a gate, and so has no request in the table. */
  private Gates.@Nullable Waiter gateWaiter;

  public Acquisition(AccessTable table, Listener listener) {
    this.table = table;
    this.listener = listener;
  }

  /**
   * Replaces what this acquisition asks for. A context that it holds is kept if the new claims on
   * it are free, and one that it awaits keeps its position in the queue.
   */
  public void requestAccess(Demand demand) {
    table.reportClaims(demand.contexts());
    long nowNs = table.getNowNs();
    Map<ContextKey, ContextRequest> previousRequests =
        firstRequest == null && submission == null ? null : indexRequests();
    ContextRequest first = null;
    for (int index = demand.contexts().size() - 1; index >= 0; index--) {
      ContextRequest request = new ContextRequest(this, demand, demand.contexts().get(index));
      if (previousRequests != null) {
        inheritPosition(request, previousRequests.get(request.claims.context()));
      }
      request.nextRequest = first;
      first = request;
    }
    releaseAccess();
    firstRequest = first;
    cursor = first;
    if (demand.rank() != Demand.SHARED_RANK) {
      for (ContextRequest request = first; request != null; request = request.nextRequest) {
        table.submitRequest(request, nowNs);
      }
    }
    advanceCursor(nowNs);
    for (ContextRequest request = first; request != null; request = request.nextRequest) {
      request.isRetained = false;
    }
  }

  /**
   * Like {@link #requestAccess}, but waits at closed {@link Gates}, and spreads a large demand with
   * a rank over several tasks. The listener learns when {@link #isSubmitting} has ended.
   */
  public void requestAccessInSlices(Demand demand) {
    if (firstRequest != null && table.gates.isBehindDrainedGate(demand)) {
      releaseAccess();
    }
    if (firstRequest == null && submission == null) {
      Gates.Waiter waiter = table.gates.tryAddWaiter(this, demand, gateWaiter);
      if (waiter != null) {
        gateWaiter = waiter;
        return;
      }
      leaveGate();
    }
    if (demand.contexts().size() <= SLICE_CONTEXTS || demand.rank() == Demand.SHARED_RANK) {
      requestAccess(demand);
      return;
    }
    Submission next = new Submission(demand, indexRequests());
    submission = next;
    firstRequest = null;
    cursor = null;
    isTurnedBack = false;
    table.scheduler.schedule(0, () -> submitSlice(next));
  }

  /**
   * Holds {@code demand}, which an earlier leader granted, without evaluating it. Compatibility
   * depends on the order of the requests, and the log does not retain that order.
   */
  public void restoreAccess(Demand demand) {
    table.reportClaims(demand.contexts());
    for (ContextClaims claims : demand.contexts().reversed()) {
      ContextRequest request = new ContextRequest(this, demand, claims);
      request.nextRequest = firstRequest;
      firstRequest = request;
      table.grantRequest(request);
    }
  }

  /** Returns whether slices remain. {@link #getWait} has no meaning then. */
  public boolean isSubmitting() {
    return submission != null;
  }

  /**
   * Returns whether no holder and no drained gate conflicts with {@code demand}. Takes nothing, and
   * ignores waiters.
   */
  public boolean isAccessFree(Demand demand) {
    for (int index = 0; index < demand.contexts().size(); index++) {
      if (evaluateHolders(demand, demand.contexts().get(index)) != Verdict.GRANT) {
        return false;
      }
    }
    return !table.gates.isBehindDrainedGate(demand);
  }

  /** Returns the first claims of {@code demand} that must wait for a holder, or null. */
  public @Nullable ContextClaims findBlockedClaims(Demand demand) {
    for (int index = 0; index < demand.contexts().size(); index++) {
      ContextClaims claims = demand.contexts().get(index);
      if (evaluateHolders(demand, claims) == Verdict.WAIT) {
        return claims;
      }
    }
    return null;
  }

  public void releaseAccess() {
    leaveGate();
    while (firstRequest != null) {
      ContextRequest request = firstRequest;
      firstRequest = request.nextRequest;
      table.discardRequest(request);
    }
    endSubmission();
    cursor = null;
    isTurnedBack = false;
  }

  /** Returns where this acquisition is queued, or null if it is complete. */
  public @Nullable Wait getWait() {
    if (gateWaiter != null) {
      return new Wait(
          OwnershipOrder.of(gateWaiter.gatedClaims), false, null, false, /* isGated= */ true);
    }
    ContextRequest request = cursor;
    if (request == null) {
      return null;
    }
    return new Wait(
        OwnershipOrder.of(request.claims),
        request.isOutranked,
        request.blocker == null ? null : request.contendedKey,
        request.isStalled
            && Objects.requireNonNull(request.stalledHolder).listener.needsSilentShard(),
        /* isGated= */ false);
  }

  /** Returns whether this acquisition waits for a holder older than {@link #LONG_HOLD_NS}. */
  public boolean isBlockedByLongHold() {
    return cursor != null
        && cursor.isStalled
        && table.getNowNs() - cursor.stalledHolderSinceNs > LONG_HOLD_NS;
  }

  /** Returns whether some context was not granted, because the plan was stale. */
  public boolean isTurnedBack() {
    return isTurnedBack;
  }

  void resumeAt(ContextRequest request) {
    // An earlier listener may have replaced or released the request.
    if (cursor == request) {
      advanceCursor(table.getNowNs());
      listener.onProgress();
    }
  }

  void notifyAwaited() {
    if (firstRequest != null) {
      listener.onAwaited();
    }
  }

  void notifyContention() {
    if (firstRequest != null) {
      listener.onContention();
    }
  }

  private Verdict evaluateHolders(Demand demand, ContextClaims claims) {
    ContextAccess access = table.findContext(claims);
    return access == null
        ? Verdict.GRANT
        : access.evaluateHolders(new ContextRequest(this, demand, claims), table.getNowNs());
  }

  private void submitSlice(Submission current) {
    if (current != submission) {
      return;
    }
    long nowNs = table.getNowNs();
    List<ContextClaims> contexts = current.demand.contexts();
    int end = Math.min(current.submittedCount + SLICE_CONTEXTS, contexts.size());
    List<ContextClaims> slice = contexts.subList(current.submittedCount, end);
    table.reportClaims(slice);
    for (ContextClaims claims : slice) {
      ContextRequest request = new ContextRequest(this, current.demand, claims);
      ContextRequest previous = current.replacedRequests.remove(claims.context());
      inheritPosition(request, previous);
      if (previous != null) {
        table.discardRequest(previous);
      }
      if (current.lastRequest == null) {
        firstRequest = request;
      } else {
        current.lastRequest.nextRequest = request;
      }
      current.lastRequest = request;
      table.submitRequest(request, nowNs);
      request.isRetained = false;
    }
    current.submittedCount = end;
    if (end < contexts.size()) {
      table.scheduler.schedule(0, () -> submitSlice(current));
    } else {
      endSubmission();
      cursor = firstRequest;
      advanceCursor(nowNs);
      listener.onProgress();
    }
  }

  private void leaveGate() {
    if (gateWaiter != null) {
      table.gates.removeWaiter(gateWaiter);
      gateWaiter = null;
    }
  }

  private void endSubmission() {
    if (submission != null) {
      submission.replacedRequests.values().forEach(table::discardRequest);
      submission = null;
    }
  }

  /** Returns every request that is in the table. */
  private Map<ContextKey, ContextRequest> indexRequests() {
    Map<ContextKey, ContextRequest> index =
        submission == null
            ? new LinkedHashMap<>()
            : new LinkedHashMap<>(submission.replacedRequests);
    for (ContextRequest request = firstRequest; request != null; request = request.nextRequest) {
      index.put(request.claims.context(), request);
    }
    return index;
  }

  private static void inheritPosition(ContextRequest request, @Nullable ContextRequest previous) {
    if (previous != null) {
      request.isRetained = previous.state == ContextRequest.State.HELD;
      request.ticket = previous.state == ContextRequest.State.WAITING ? previous.ticket : 0;
      request.sinceNs = previous.sinceNs;
    }
  }

  private void advanceCursor(long nowNs) {
    for (ContextRequest request = cursor; request != null; request = request.nextRequest) {
      if (request.state == ContextRequest.State.IDLE) {
        table.submitRequest(request, nowNs);
      }
      if (request.state == ContextRequest.State.WAITING) {
        cursor = request;
        return;
      }
      isTurnedBack |= request.state == ContextRequest.State.TURNED_BACK;
    }
    cursor = null;
  }
}
