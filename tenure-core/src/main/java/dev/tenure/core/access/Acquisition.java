package dev.tenure.core.access;

import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** Others wait for access that this acquisition has held for unusually long. */
    void onContention();
  }

  private final AccessTable table;
  final Listener listener;
  private List<ContextRequest> requests = List.of();

  /** The index of the first request that is neither held nor turned back. */
  private int cursor;

  private boolean isTurnedBack;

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
    List<ContextRequest> next = new ArrayList<>(demand.contexts().size());
    for (ContextClaims claims : demand.contexts()) {
      next.add(new ContextRequest(this, demand, claims));
    }
    if (!requests.isEmpty()) {
      inheritPositions(next);
    }
    releaseAccess();
    requests = next;
    if (demand.rank() != Demand.SHARED_RANK) {
      for (ContextRequest request : next) {
        table.submitRequest(request, nowNs);
      }
    }
    advanceCursor(nowNs);
    for (ContextRequest request : next) {
      request.isRetained = false;
    }
  }

  /**
   * Returns whether no holder conflicts with {@code demand}. Takes nothing, and ignores waiters.
   */
  public boolean isAccessFree(Demand demand) {
    for (ContextClaims claims : demand.contexts()) {
      ContextAccess access = table.contexts.get(claims.context());
      if (access != null
          && access.evaluateHolders(new ContextRequest(this, demand, claims), table.getNowNs())
              != Verdict.GRANT) {
        return false;
      }
    }
    return true;
  }

  public void releaseAccess() {
    for (ContextRequest request : requests) {
      table.withdrawRequest(request);
    }
    requests = List.of();
    cursor = 0;
    isTurnedBack = false;
  }

  /** Returns where this acquisition is queued, or null if it is complete. */
  public @Nullable Wait getWait() {
    if (cursor == requests.size()) {
      return null;
    }
    ContextRequest request = requests.get(cursor);
    return new Wait(
        OwnershipOrder.of(request.claims),
        request.isOutranked,
        request.blocker == null ? null : request.contendedKey);
  }

  /** Returns whether some context was not granted, because the plan was stale. */
  public boolean isTurnedBack() {
    return isTurnedBack;
  }

  void resumeAt(ContextRequest request) {
    // An earlier listener may have replaced or released the request.
    if (cursor < requests.size() && requests.get(cursor) == request) {
      advanceCursor(table.getNowNs());
      listener.onProgress();
    }
  }

  void notifyContention() {
    if (!requests.isEmpty()) {
      listener.onContention();
    }
  }

  private void inheritPositions(List<ContextRequest> next) {
    Map<ContextKey, ContextRequest> previousRequests = new HashMap<>();
    for (ContextRequest request : requests) {
      previousRequests.put(request.claims.context(), request);
    }
    for (ContextRequest request : next) {
      ContextRequest previous = previousRequests.get(request.claims.context());
      if (previous != null) {
        request.isRetained = previous.state == ContextRequest.State.HELD;
        request.ticket = previous.state == ContextRequest.State.WAITING ? previous.ticket : 0;
        request.sinceNs = previous.sinceNs;
      }
    }
  }

  private void advanceCursor(long nowNs) {
    for (; cursor < requests.size(); cursor++) {
      ContextRequest request = requests.get(cursor);
      if (request.state == ContextRequest.State.IDLE) {
        table.submitRequest(request, nowNs);
      }
      if (request.state == ContextRequest.State.WAITING) {
        return;
      }
      isTurnedBack |= request.state == ContextRequest.State.TURNED_BACK;
    }
  }
}
