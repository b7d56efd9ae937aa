package dev.tenure.core.access;

import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.KeyGroups;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The holders of one context's units, and the queue of requests that wait for any of them.
 *
 * <p>Most reads are of units that nobody writes, such as headers, edges, flags and empty
 * collections. So all reads of a holder are one mask of {@link KeyGroups}, and are neither parsed
 * nor indexed until an update of one of those groups arrives. Conflicts are then judged per unit.
 */
final class ContextAccess extends HashChains.Entry<ContextAccess> {
  /** A holder is presumed stalled after this long. */
  static final long STALL_TIMEOUT_NS = 30_000_000;

  /**
   * Nothing overtakes an exclusively admitted waiter until a holder has this age. On an overloaded
   * shard every hold outlasts {@link #STALL_TIMEOUT_NS}, so a move would starve there.
   */
  private static final long EXCLUSIVE_STALL_TIMEOUT_NS = 300_000_000;

  private static final long REPORT_INTERVAL_NS = 10_000_000;

  /** Amortizes {@link #recomputeUpdateBits}, which visits every held unit. */
  private static final int PARSED_REQUESTS_PER_UNIT = 8;

  /** Amortizes the removal of released units where few are held. */
  private static final int MIN_RELEASED_UNITS = 16;

  final ContextKey context;

  /** Exclusively admitted events by rank, then the others in order of arrival. */
  List<ContextRequest> waiters = Collections.emptyList();

  private final AccessTable table;
  private HeldUnits units = HeldUnits.NONE;

  /** Holders of equal ranges share an element, so a write checks each distinct range once. */
  private HeldUnits ranges = HeldUnits.NONE;

  // The elements of both that have a holder, and those that have none.
  private int heldUnitCount;
  private int releasedUnitCount;

  private List<ContextRequest> rankedHolders = Collections.emptyList();
  private @Nullable ContextRequest firstHolder;
  private @Nullable ContextRequest lastHolder;
  private long lastHoldNumber;

  /** Most contexts only ever have one holder, whose claims are not indexed until another comes. */
  private boolean isIndexed;

  /** Whether an indexed holder writes the header, which makes it the only holder. */
  private boolean hasHeaderWriter;

  /** The reads of the holders up to this {@link ContextRequest#holdNumber} are indexed. */
  private long indexedHoldNumber;

  /** Includes the groups of the later holders' reads. */
  private long unindexedReadBits;

  /** Includes the groups of all held updates. */
  private long updateBits;

  /** How many requests have had their reads parsed since {@link #updateBits} was last exact. */
  private int parsedRequestCount;

  ContextAccess(AccessTable table, ContextKey context) {
    this.table = table;
    this.context = context;
  }

  boolean isUnused() {
    return firstHolder == null && waiters.isEmpty();
  }

  boolean mayHaveWriter() {
    return updateBits != 0;
  }

  /** Returns the size of the index, which includes some released units and ranges. */
  int getIndexSize() {
    return units.getSize() + ranges.getSize();
  }

  boolean isHeld(byte[] key) {
    indexReads();
    int index = units.findCeilingIndex(key, 0, key.length);
    return index < units.getSize()
        && units.getUnit(index).compareKey(key, 0, key.length) == 0
        && units.getUnit(index).isHeld();
  }

  /**
   * Passes each holder of the unit {@code key}, and of each range that starts there, to {@code
   * visitor}.
   */
  void visitHolders(byte[] key, BiConsumer<ContextRequest, AccessMode> visitor) {
    indexReads();
    for (HeldUnits held : List.of(units, ranges)) {
      for (int index = held.findCeilingIndex(key, 0, key.length);
          index < held.getSize() && held.getUnit(index).compareKey(key, 0, key.length) == 0;
          index++) {
        UnitAccess unit = held.getUnit(index);
        for (ContextRequest holder = unit.isHeld() ? findOldestHolder(unit) : null;
            holder != null;
            holder = findNextHolder(unit, holder)) {
          visitor.accept(holder, unit.mode);
        }
      }
    }
  }

  /**
   * Decides whether {@code request} can be granted, and records in it why it has to wait. {@code
   * candidates} has, in their order, all waiters that may block it.
   */
  Verdict evaluateRequest(ContextRequest request, List<ContextRequest> candidates, long nowNs) {
    if (request.blocker != null && request.blocker.isBlockingQueue()) {
      return Verdict.WAIT;
    }
    // A request that assumed another level would wait, or hold, at the wrong position in the order.
    // The many waiters behind a move are checked again once it has released the header.
    boolean isQueued = request.state == ContextRequest.State.WAITING;
    if (!(isQueued && hasHeaderWriter) && !table.validator.isHeaderValid(request.claims)) {
      return Verdict.TURN_BACK;
    }
    request.isStalled = false;
    request.blocker = request.isRetained ? null : findBlockingWaiter(request, candidates);
    request.contendedKey =
        request.blocker == null ? null : request.findContendedKey(request.blocker);
    if (request.blocker != null) {
      request.awaitedKey = request.blocker.awaitedKey;
    }
    Verdict verdict = request.blocker == null ? evaluateHolders(request, nowNs) : Verdict.WAIT;
    return verdict == Verdict.WAIT && !isQueued && table.validator.isOutdatedBySplit(request.claims)
        ? Verdict.TURN_BACK
        : verdict;
  }

  /** Decides whether the current holders allow {@code request}. */
  Verdict evaluateHolders(ContextRequest request, long nowNs) {
    ContextClaims claims = request.claims;
    boolean parsesReads = (claims.getReadBits() & updateBits) != 0;
    if (firstHolder == null || (!parsesReads && claims.getUpdateBits() == 0)) {
      return Verdict.GRANT;
    }
    indexSoleHolder();
    if ((claims.getUpdateBits() & unindexedReadBits) != 0) {
      indexReads();
    }
    if (parsesReads && ++parsedRequestCount > PARSED_REQUESTS_PER_UNIT * (units.getSize() + 1)) {
      recomputeUpdateBits();
    }
    Verdict verdict = Verdict.GRANT;
    for (ClaimCursor claim = openClaims(request); advanceClaim(claim, parsesReads); ) {
      if (!claim.isUpdate() && (KeyGroups.computeClaimBits(claim) & updateBits) == 0) {
        continue;
      }
      Verdict next =
          claim.isRange()
              ? evaluateRange(request, claim, nowNs)
              : evaluateUnit(request, claim, nowNs);
      if (next == Verdict.WAIT) {
        request.awaitedKey = claim.copyKey();
      }
      verdict = next.compareTo(verdict) > 0 ? next : verdict;
      if (verdict == Verdict.WAIT && (isHeaderWrite(request, claim) || hasHeaderWriter)) {
        break;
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
    if (waiters.isEmpty()) {
      waiters = new ArrayList<>();
    }
    int index = waiters.size();
    while (index > 0 && !waiters.get(index - 1).isQueuedBefore(request)) {
      index--;
    }
    waiters.add(index, request);
  }

  void addHolder(ContextRequest request) {
    request.holdNumber = ++lastHoldNumber;
    unindexedReadBits |= request.claims.getReadBits();
    updateBits |= request.claims.getUpdateBits();
    if (lastHolder == null) {
      firstHolder = request;
    } else {
      indexSoleHolder();
      indexUpdates(request);
      request.previousHolder = lastHolder;
      lastHolder.nextHolder = request;
    }
    lastHolder = request;
  }

  void removeHolder(ContextRequest request) {
    if (request.previousHolder == null) {
      firstHolder = request.nextHolder;
    } else {
      request.previousHolder.nextHolder = request.nextHolder;
    }
    if (request.nextHolder == null) {
      lastHolder = request.previousHolder;
    } else {
      request.nextHolder.previousHolder = request.previousHolder;
    }
    request.previousHolder = null;
    request.nextHolder = null;
    if (isIndexed) {
      removeClaims(request);
    }
    if (firstHolder == null) {
      isIndexed = false;
      hasHeaderWriter = false;
      unindexedReadBits = 0;
      updateBits = 0;
    }
  }

  private void indexSoleHolder() {
    if (!isIndexed && firstHolder != null) {
      isIndexed = true;
      indexUpdates(firstHolder);
    }
  }

  private void indexUpdates(ContextRequest request) {
    if (request.claims.getUpdateBits() != 0) {
      for (ClaimCursor claim = openClaims(request); claim.advanceToUpdate(); ) {
        indexClaim(request, claim);
        if (isHeaderWrite(request, claim)) {
          hasHeaderWriter = true;
          break;
        }
      }
    }
    if (request.demand.rank() != Demand.SHARED_RANK) {
      if (rankedHolders.isEmpty()) {
        rankedHolders = new ArrayList<>();
      }
      rankedHolders.add(request);
    }
  }

  private void indexReads() {
    indexSoleHolder();
    ContextRequest oldest = null;
    for (ContextRequest holder = lastHolder;
        holder != null && !areReadsIndexed(holder);
        holder = holder.previousHolder) {
      oldest = holder;
    }
    for (ContextRequest holder = oldest; holder != null; holder = holder.nextHolder) {
      for (ClaimCursor claim = openClaims(holder); claim.advance(); ) {
        if (!claim.isUpdate()) {
          indexClaim(holder, claim);
        }
      }
    }
    indexedHoldNumber = lastHoldNumber;
    unindexedReadBits = 0;
  }

  private boolean areReadsIndexed(ContextRequest holder) {
    return holder.holdNumber <= indexedHoldNumber;
  }

  /** Drops the groups of released updates, which a context that is never free would keep. */
  private void recomputeUpdateBits() {
    parsedRequestCount = 0;
    updateBits = 0;
    for (int index = 0; index < units.getSize(); index++) {
      UnitAccess unit = units.getUnit(index);
      updateBits |= unit.mode == AccessMode.SHARED || !unit.isHeld() ? 0 : unit.computeGroupBit();
    }
  }

  private void indexClaim(ContextRequest request, ClaimCursor claim) {
    if (claim.isRange()) {
      ranges = ranges.toMutable();
    } else {
      units = units.toMutable();
    }
    HeldUnits held = claim.isRange() ? ranges : units;
    int index = held.findIndex(claim);
    if (index < 0) {
      index = ~index;
      held.insertUnit(index, new UnitAccess(claim, request));
      heldUnitCount++;
    } else if (!held.getUnit(index).isHeld()) {
      held.replaceUnit(index, new UnitAccess(claim, request));
      heldUnitCount++;
      releasedUnitCount--;
    }
    held.getUnit(index).addHolder(claim, request);
  }

  /** Such a claim conflicts with every other request, so a move's many others add no conflict. */
  private boolean isHeaderWrite(ContextRequest request, ClaimCursor claim) {
    return claim.getClaimOffset() == request.claims.getStart()
        && claim.hasEffect()
        && claim.isKeyOfKind(UnitKeys.HEADER)
        && !context.isSystem();
  }

  private static boolean advanceClaim(ClaimCursor claim, boolean includesReads) {
    return includesReads ? claim.advance() : claim.advanceToUpdate();
  }

  private void removeClaims(ContextRequest request) {
    if (firstHolder == null) {
      units = HeldUnits.NONE;
      ranges = HeldUnits.NONE;
      heldUnitCount = 0;
      releasedUnitCount = 0;
    } else {
      releaseUnits(request);
    }
    request.firstHold = null;
    if (request.demand.rank() != Demand.SHARED_RANK) {
      rankedHolders.remove(request);
    }
  }

  private void releaseUnits(ContextRequest request) {
    for (UnitAccess.Hold hold = request.firstHold; hold != null; hold = hold.next()) {
      hold.unit().removeHolder(hold.delta(), request);
      if (!hold.unit().isHeld()) {
        heldUnitCount--;
        releasedUnitCount++;
      }
    }
    if (releasedUnitCount > heldUnitCount + MIN_RELEASED_UNITS) {
      units = units.removeReleasedUnits();
      ranges = ranges.removeReleasedUnits();
      releasedUnitCount = 0;
    }
  }

  private ClaimCursor openClaims(ContextRequest request) {
    units.rewindSearch();
    ranges.rewindSearch();
    return table.cursor.moveTo(request.claims);
  }

  private @Nullable ContextRequest findBlockingWaiter(
      ContextRequest request, List<ContextRequest> candidates) {
    for (int index = candidates.size() - 1; index >= 0; index--) {
      ContextRequest waiter = candidates.get(index);
      table.waiterComparisonCount++;
      if (waiter.isBlockingQueue()
          && waiter.isQueuedBefore(request)
          && waiter.conflictsWith(request)) {
        return waiter;
      }
    }
    return null;
  }

  private Verdict evaluateUnit(ContextRequest request, ClaimCursor claim, long nowNs) {
    AccessMode mode = request.demand.getMode(claim);
    Verdict verdict = Verdict.GRANT;
    UnitAccess unit = units.findUnit(claim);
    if (unit != null && (mode != AccessMode.SHARED || unit.mode != AccessMode.SHARED)) {
      verdict =
          mode == AccessMode.ESCROW && unit.mode == AccessMode.ESCROW
              ? unit.evaluateEscrow(claim, table.validator.readCounter(context, claim), firstHolder)
              : Verdict.WAIT;
      if (verdict == Verdict.WAIT) {
        reportBlockingHolders(request, unit, nowNs);
        // The first such unit is kept: appends all share a list's tail, but not the entry after it.
        if (mode != AccessMode.SHARED
            && unit.mode != AccessMode.SHARED
            && request.contendedKey == null) {
          request.contendedKey = claim.copyKey();
        }
      }
    }
    if (verdict == Verdict.TURN_BACK || !claim.hasEffect()) {
      return verdict;
    }
    for (int rangeIndex = 0; rangeIndex < ranges.getSize(); rangeIndex++) {
      UnitAccess range = ranges.getUnit(rangeIndex);
      if (range.compareKey(claim.getData(), claim.getKeyOffset(), claim.getKeyLength()) > 0) {
        break;
      }
      if (range.isHeld()
          && range.compareEnd(claim.getData(), claim.getKeyOffset(), claim.getKeyLength()) > 0) {
        verdict = Verdict.WAIT;
        reportBlockingHolders(request, range, nowNs);
      }
    }
    return verdict;
  }

  private Verdict evaluateRange(ContextRequest request, ClaimCursor claim, long nowNs) {
    Verdict verdict = Verdict.GRANT;
    byte[] data = claim.getData();
    for (int index = units.findCeilingIndex(data, claim.getKeyOffset(), claim.getKeyLength());
        index < units.getSize();
        index++) {
      UnitAccess unit = units.getUnit(index);
      if (unit.compareKey(data, claim.getRangeEndOffset(), claim.getRangeEndLength()) >= 0) {
        break;
      }
      if (unit.isHeld() && unit.mode != AccessMode.SHARED) {
        verdict = Verdict.WAIT;
        reportBlockingHolders(request, unit, nowNs);
      }
    }
    return verdict;
  }

  private void reportBlockingHolders(ContextRequest request, UnitAccess unit, long nowNs) {
    ContextRequest oldest = findOldestHolder(unit);
    reportAwaitedHolders(unit, oldest);
    if (!isStalled(oldest, request, nowNs)) {
      return;
    }
    if (!Demand.isExclusiveRank(request.demand.rank())
        || nowNs - oldest.sinceNs > EXCLUSIVE_STALL_TIMEOUT_NS
        || oldest.acquisition.listener.needsSilentShard()) {
      request.isStalled = true;
      request.stalledHolder = oldest.acquisition;
      request.stalledHolderSinceNs = oldest.sinceNs;
    }
    if (nowNs - unit.lastReportNs >= REPORT_INTERVAL_NS) {
      unit.lastReportNs = nowNs;
      for (ContextRequest holder = oldest;
          holder != null && isStalled(holder, request, nowNs);
          holder = findNextHolder(unit, holder)) {
        table.reportStalledHolder(holder.acquisition);
      }
    }
  }

  /** Reports each holder of {@code unit} that has not been reported as awaited before. */
  private void reportAwaitedHolders(UnitAccess unit, ContextRequest oldest) {
    for (ContextRequest holder = unit.getHolderCount() == 1 ? oldest : lastHolder;
        holder != null
            && holder.holdNumber > unit.awaitedHoldNumber
            && holder.holdNumber >= oldest.holdNumber;
        holder = holder.previousHolder) {
      if (holder == oldest || unit.findClaim(holder) != null) {
        table.reportAwaitedHolder(holder.acquisition);
      }
    }
    unit.awaitedHoldNumber = lastHoldNumber;
  }

  private ContextRequest findOldestHolder(UnitAccess unit) {
    if (unit.oldestHolder == null) {
      unit.oldestHolder = Objects.requireNonNull(findHolderFrom(unit, firstHolder));
    }
    return unit.oldestHolder;
  }

  private static @Nullable ContextRequest findNextHolder(UnitAccess unit, ContextRequest holder) {
    return unit.getHolderCount() == 1 ? null : findHolderFrom(unit, holder.nextHolder);
  }

  private static @Nullable ContextRequest findHolderFrom(
      UnitAccess unit, @Nullable ContextRequest first) {
    ContextRequest holder = first;
    while (holder != null && unit.findClaim(holder) == null) {
      holder = holder.nextHolder;
    }
    return holder;
  }

  private static boolean isStalled(ContextRequest holder, ContextRequest waiter, long nowNs) {
    // A holder that overtook the waiter gets more time the later it came. Otherwise, if every hold
    // outlasts the timeout, each overtaker would let in the next and the waiter would starve.
    long overtakenNs =
        waiter.state == ContextRequest.State.WAITING
            ? Math.max(0, holder.sinceNs - waiter.sinceNs)
            : 0;
    return nowNs - holder.sinceNs > STALL_TIMEOUT_NS + overtakenNs / 2;
  }
}
