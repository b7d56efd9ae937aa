package dev.tenure.core.access;

import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The holders of one context's units, and the queue of requests that wait for any of them. */
final class ContextAccess {
  /** A holder is presumed stalled after this long. */
  private static final long STALL_TIMEOUT_NS = 30_000_000;

  private static final long REPORT_INTERVAL_NS = 10_000_000;

  private static final Comparator<Claim> RANGE_ORDER =
      Comparator.comparing(Claim::key, UnitKeys.ORDER)
          .thenComparing(ContextAccess::getRangeEnd, UnitKeys.ORDER);

  final ContextKey context;

  /** Exclusively admitted events by rank, then the others in order of arrival. */
  final List<ContextRequest> waiters = new ArrayList<>();

  private final AccessTable table;
  private final TreeMap<byte[], UnitAccess> units = new TreeMap<>(UnitKeys.ORDER);

  /** Holders of equal ranges share an entry, so a write checks each distinct range once. */
  private final TreeMap<Claim, UnitAccess> ranges = new TreeMap<>(RANGE_ORDER);

  private final List<ContextRequest> rankedHolders = new ArrayList<>();

  /** The only user of this context, whose holds are not entered in the maps until another comes. */
  private @Nullable ContextRequest soleHolder;

  ContextAccess(AccessTable table, ContextKey context) {
    this.table = table;
    this.context = context;
  }

  boolean isUnused() {
    return soleHolder == null && units.isEmpty() && ranges.isEmpty() && waiters.isEmpty();
  }

  boolean isHeld(byte[] key) {
    indexSoleHolder();
    return units.containsKey(key);
  }

  /** Returns the holders of the unit {@code key}, and of each range that starts there. */
  List<UnitAccess> findUnitsAt(byte[] key) {
    List<UnitAccess> found = new ArrayList<>(units.subMap(key, true, key, true).values());
    ranges.forEach((range, holders) -> {
      if (UnitKeys.compare(range.key(), key) == 0) {
        found.add(holders);
      }
    });
    return found;
  }

  /** Decides whether {@code request} can be granted, and records in it why it has to wait. */
  Verdict evaluateRequest(ContextRequest request, long nowNs) {
    indexSoleHolder();
    if (request.blocker != null && request.blocker.isBlockingQueue()) {
      return Verdict.WAIT;
    }
    // A request that assumed another level would wait, or hold, at the wrong position in the order.
    if (!GuardValidator.isHeaderValid(table.store, request.claims)) {
      return Verdict.TURN_BACK;
    }
    request.isStalled = false;
    request.blocker = request.isRetained ? null : findBlockingWaiter(request);
    request.contendedKey =
        request.blocker == null ? null : request.findContendedKey(request.blocker);
    if (request.blocker != null) {
      request.awaitedKey = request.blocker.awaitedKey;
      return Verdict.WAIT;
    }
    return evaluateHolders(request, nowNs);
  }

  /** Decides whether the current holders allow {@code request}. */
  Verdict evaluateHolders(ContextRequest request, long nowNs) {
    indexSoleHolder();
    Verdict verdict = Verdict.GRANT;
    if (!units.isEmpty() || !ranges.isEmpty()) {
      for (Claim claim : request.claims.claims()) {
        Verdict next =
            claim.guard() instanceof Guard.Range range
                ? evaluateRange(request, claim.key(), range.end(), nowNs)
                : evaluateUnit(request, claim, nowNs);
        if (next == Verdict.WAIT) {
          request.awaitedKey = claim.key();
        }
        verdict = next.compareTo(verdict) > 0 ? next : verdict;
      }
    }
    return verdict;
  }

  /**
   * Returns whether another request here has at least the rank of {@code request}, and is not
   * shared.
   */
  boolean isOutranked(ContextRequest request) {
    for (ContextRequest holder : rankedHolders) {
      if (holder.demand.rank() >= request.demand.rank()) {
        return true;
      }
    }
    ContextRequest first = waiters.getFirst();
    return first != request && first.demand.rank() > request.demand.rank();
  }

  void addWaiter(ContextRequest request) {
    int index = waiters.size();
    while (index > 0 && !waiters.get(index - 1).isQueuedBefore(request)) {
      index--;
    }
    waiters.add(index, request);
  }

  void addHolds(ContextRequest request) {
    if (isUnused()) {
      soleHolder = request;
    } else {
      indexHolds(request);
    }
  }

  private void indexSoleHolder() {
    if (soleHolder != null) {
      indexHolds(soleHolder);
      soleHolder = null;
    }
  }

  private void indexHolds(ContextRequest request) {
    for (Claim claim : request.claims.claims()) {
      UnitAccess unit =
          claim.guard() instanceof Guard.Range
              ? ranges.computeIfAbsent(
                  claim, _ -> new UnitAccess(AccessMode.SHARED, request.sinceNs))
              : units.computeIfAbsent(
                  claim.key(), _ -> new UnitAccess(request.demand.getMode(claim), request.sinceNs));
      Hold hold = new Hold(request, claim, unit);
      unit.addHold(hold);
      request.holds.add(hold);
    }
    if (request.demand.rank() != Demand.SHARED_RANK) {
      rankedHolders.add(request);
    }
  }

  void removeHolds(ContextRequest request) {
    soleHolder = null;
    for (Hold hold : request.holds) {
      hold.unit.removeHold(hold);
      if (hold.unit.getOldestHold() != null) {
        continue;
      }
      if (hold.claim.guard() instanceof Guard.Range) {
        ranges.remove(hold.claim);
      } else {
        units.remove(hold.claim.key());
      }
    }
    rankedHolders.remove(request);
  }

  private @Nullable ContextRequest findBlockingWaiter(ContextRequest request) {
    for (int index = waiters.size() - 1; index >= 0; index--) {
      ContextRequest waiter = waiters.get(index);
      if (waiter.isBlockingQueue()
          && waiter.isQueuedBefore(request)
          && waiter.conflictsWith(request)) {
        return waiter;
      }
    }
    return null;
  }

  private Verdict evaluateUnit(ContextRequest request, Claim claim, long nowNs) {
    AccessMode mode = request.demand.getMode(claim);
    Verdict verdict = Verdict.GRANT;
    UnitAccess unit = units.get(claim.key());
    if (unit != null && (mode != AccessMode.SHARED || unit.mode != AccessMode.SHARED)) {
      verdict =
          mode == AccessMode.ESCROW && unit.mode == AccessMode.ESCROW
              ? unit.evaluateEscrow(
                  claim, CounterCodec.decode(table.store.getValue(context, claim.key())))
              : Verdict.WAIT;
      if (verdict == Verdict.WAIT) {
        findStalledHolders(request, unit, nowNs);
        if (mode != AccessMode.SHARED && unit.mode != AccessMode.SHARED) {
          request.contendedKey = claim.key();
        }
      }
    }
    if (verdict != Verdict.TURN_BACK && claim.hasEffect() && !ranges.isEmpty()) {
      for (Map.Entry<Claim, UnitAccess> range : ranges.entrySet()) {
        if (UnitKeys.compare(range.getKey().key(), claim.key()) <= 0
            && UnitKeys.compare(claim.key(), getRangeEnd(range.getKey())) < 0) {
          verdict = Verdict.WAIT;
          findStalledHolders(request, range.getValue(), nowNs);
        }
      }
    }
    return verdict;
  }

  private Verdict evaluateRange(ContextRequest request, byte[] from, byte[] to, long nowNs) {
    Verdict verdict = Verdict.GRANT;
    if (UnitKeys.compare(from, to) < 0) {
      for (UnitAccess unit : units.subMap(from, to).values()) {
        if (unit.mode != AccessMode.SHARED) {
          verdict = Verdict.WAIT;
          findStalledHolders(request, unit, nowNs);
        }
      }
    }
    return verdict;
  }

  private void findStalledHolders(ContextRequest request, UnitAccess unit, long nowNs) {
    Hold hold = unit.getOldestHold();
    if (hold == null || !isStalled(hold, request, nowNs)) {
      return;
    }
    request.isStalled = true;
    if (nowNs - unit.lastReportNs >= REPORT_INTERVAL_NS) {
      unit.lastReportNs = nowNs;
      for (; hold != null && isStalled(hold, request, nowNs); hold = hold.next) {
        table.reportStalledHolder(hold.request.acquisition);
      }
    }
  }

  private static byte[] getRangeEnd(Claim claim) {
    return ((Guard.Range) claim.guard()).end();
  }

  private static boolean isStalled(Hold hold, ContextRequest waiter, long nowNs) {
    // A holder that overtook the waiter gets more time the later it came. Otherwise, if every hold
    // outlasts the timeout, each overtaker would let in the next and the waiter would starve.
    long overtakenNs =
        waiter.state == ContextRequest.State.WAITING
            ? Math.max(0, hold.request.sinceNs - waiter.sinceNs)
            : 0;
    return nowNs - hold.request.sinceNs > STALL_TIMEOUT_NS + overtakenNs / 2;
  }
}
