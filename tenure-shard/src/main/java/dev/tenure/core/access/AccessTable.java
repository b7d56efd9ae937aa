package dev.tenure.core.access;

import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Who holds and who awaits the units of one shard, for one term of its leader. Event loop only.
 *
 * <p>Conflicts are judged per unit, but a request takes all its units of one context at once, and
 * holds none of them while it waits. So no two events deadlock within a context, and no access is
 * ever upgraded. Queues are first come, first served, except that exclusively admitted events go
 * first, a reader joins a reader that already waits, and a request may overtake a waiter that is
 * stuck behind a stalled holder.
 *
 * <p>Listeners are never called from within a method of this table or of an {@link Acquisition}.
 */
public final class AccessTable {
  final GuardValidator validator;
  final Scheduler scheduler;
  final Counters counters;
  final Gates gates = new Gates(this);

  /** Shared by all contexts, since no iteration over claims starts another. */
  final ClaimCursor cursor = new ClaimCursor();

  final Set<ContextAccess> queuedContexts = new LinkedHashSet<>();
  private final HashChains<ContextAccess> contexts = new HashChains<>();
  private final LinkedHashSet<ContextAccess> changedContexts = new LinkedHashSet<>();
  private final LinkedHashSet<Acquisition> stalledHolders = new LinkedHashSet<>();
  private final LinkedHashSet<Acquisition> awaitedHolders = new LinkedHashSet<>();
  private final Counters.Counter waitCounter;
  private final List<Consumer<ContextClaims>> observers = new ArrayList<>();

  /** The work of ordering waiters, which must not grow with the square of a queue's length. */
  long waiterComparisonCount;

  private long lastTicket;
  private boolean isWakeScheduled;

  public AccessTable(UnitStore store, Scheduler scheduler, Counters counters) {
    this.validator = new GuardValidator(store);
    this.scheduler = scheduler;
    this.counters = counters;
    this.waitCounter = counters.getCounter("access.waits");
  }

  public void releaseCursors() {
    cursor.releaseData();
    validator.releaseCursor();
  }

  /** Returns the validator that has found the rows of the latest requests. */
  public GuardValidator getValidator() {
    return validator;
  }

  public Gates getGates() {
    return gates;
  }

  /** Returns whether nobody holds or awaits any unit of the application context {@code context}. */
  public boolean isUnused(ContextKey context) {
    return findContext(context, UnitKeys.MIN) == null;
  }

  /**
   * Returns whether a read of {@code context} in the current task needs no claims: no holder can
   * change any of its units, and no observer counts claims.
   */
  public boolean isReadableWithoutClaims(ContextKey context) {
    ContextAccess access = findContext(context, UnitKeys.MIN);
    return (access == null || !access.mayHaveWriter()) && observers.isEmpty();
  }

  public boolean isHeld(ContextKey context, byte[] key) {
    ContextAccess access = findContext(context, key);
    return access != null && access.isHeld(key);
  }

  /** Returns the contexts that have a holder or a waiter. */
  public List<ContextKey> listContexts() {
    return contexts.listEntries().stream().map(access -> access.context).toList();
  }

  /** Returns how many contexts have a holder or a waiter. */
  public int getContextCount() {
    return contexts.getSize();
  }

  /** Evaluates every queue again, since holders become stalled by the passing of time alone. */
  public void reviewWaiters() {
    queuedContexts.forEach(this::markChanged);
  }

  /** Passes the claims of every later request for access to {@code observer}. */
  public void addObserver(Consumer<ContextClaims> observer) {
    observers.add(observer);
  }

  public void removeObserver(Consumer<ContextClaims> observer) {
    observers.remove(observer);
  }

  /**
   * Tells the observers, of which there are normally none, that an attempt makes {@code claims}.
   */
  public void reportClaims(List<ContextClaims> claims) {
    if (!observers.isEmpty()) {
      observers.forEach(claims::forEach);
    }
  }

  long getNowNs() {
    return scheduler.getNowNs();
  }

  /** Returns the entry that has the holders of the unit {@code key}. */
  @Nullable ContextAccess findContext(ContextKey context, byte[] key) {
    return findContext(context, computeHash(context, key, 0, key.length));
  }

  @Nullable ContextAccess findContext(ContextClaims claims) {
    return findContext(claims.context(), computeHash(claims));
  }

  /**
   * Each outcome has an entry of its own. Every event in progress holds one, and in a common entry
   * they would all have to be indexed in key order.
   */
  private static int computeHash(ContextKey context, byte[] keyData, int offset, int length) {
    return context.equals(SystemContexts.OUTCOMES)
        ? UnitKeys.hashKey(keyData, offset, length)
        : context.hashCode();
  }

  private int computeHash(ContextClaims claims) {
    if (!claims.context().equals(SystemContexts.OUTCOMES)) {
      return claims.context().hashCode();
    } else if (cursor.moveToFirst(claims).isRange() || claims.getClaimCount() != 1) {
      throw new IllegalArgumentException("expected a claim on one outcome, got " + claims);
    }
    return computeHash(
        claims.context(), cursor.getData(), cursor.getKeyOffset(), cursor.getKeyLength());
  }

  private @Nullable ContextAccess findContext(ContextKey context, int hash) {
    ContextAccess access = contexts.findFirstMatch(hash);
    while (access != null && !access.context.equals(context)) {
      access = access.findNextMatch();
    }
    return access;
  }

  /** Grants an idle {@code request}, turns it back or queues it. */
  void submitRequest(ContextRequest request, long nowNs) {
    ContextAccess access = openContext(request.claims);
    Verdict verdict = access.evaluateRequest(request, access.waiters, nowNs);
    if (verdict != Verdict.WAIT) {
      applyVerdict(access, request, verdict, nowNs);
    } else {
      enqueueRequest(access, request, nowNs);
    }
    removeIfUnused(access);
  }

  /** Grants an idle {@code request} regardless of the other holders. */
  void grantRequest(ContextRequest request) {
    applyVerdict(openContext(request.claims), request, Verdict.GRANT, getNowNs());
  }

  /** Releases {@code request} if it is held, or removes it from its queue. */
  void discardRequest(ContextRequest request) {
    ContextAccess access = request.access;
    if (access != null) {
      if (request.state == ContextRequest.State.HELD) {
        access.removeHolder(request);
        if (request.claims.hasEffect()) {
          gates.removeWriter(request);
        }
      } else {
        access.waiters.remove(request);
      }
      if (!access.waiters.isEmpty() || request.state == ContextRequest.State.WAITING) {
        markChanged(access);
      }
      removeIfUnused(access);
    }
    request.access = null;
    request.blocker = null;
    request.nextRequest = null;
    request.state = ContextRequest.State.IDLE;
  }

  void reportAwaitedHolder(Acquisition holder) {
    awaitedHolders.add(holder);
    scheduleWake();
  }

  void reportStalledHolder(Acquisition holder) {
    stalledHolders.add(holder);
    scheduleWake();
  }

  private void enqueueRequest(ContextAccess access, ContextRequest request, long nowNs) {
    if (request.ticket == 0) {
      waitCounter.increment();
      request.sinceNs = nowNs;
      request.ticket = takeTicket(access, request);
    }
    request.state = ContextRequest.State.WAITING;
    request.access = access;
    access.addWaiter(request);
    request.isOutranked = access.isOutranked(request);
    queuedContexts.add(access);
    if (request != access.waiters.getLast()) {
      request.blocker = null;
      request.isNewlyAhead = true;
      markChanged(access);
    }
  }

  /** A reader takes the ticket of a waiting reader, so that writers are drained once for both. */
  private long takeTicket(ContextAccess access, ContextRequest request) {
    if (request.isReader()) {
      for (ContextRequest waiter : access.waiters) {
        if (waiter.isReader()) {
          return waiter.ticket;
        }
      }
    }
    return ++lastTicket;
  }

  private void applyVerdict(
      ContextAccess access, ContextRequest request, Verdict verdict, long nowNs) {
    request.blocker = null;
    if (verdict == Verdict.TURN_BACK) {
      request.state = ContextRequest.State.TURNED_BACK;
      request.access = null;
      return;
    }
    if (!request.isRetained) {
      request.sinceNs = nowNs;
    }
    request.state = ContextRequest.State.HELD;
    request.access = access;
    access.addHolder(request);
    if (request.claims.hasEffect()) {
      gates.addWriter(request);
    }
  }

  private ContextAccess openContext(ContextClaims claims) {
    int hash = computeHash(claims);
    ContextAccess access = findContext(claims.context(), hash);
    if (access == null) {
      access = new ContextAccess(this, claims.context());
      contexts.addEntry(access, hash);
    }
    return access;
  }

  private void removeIfUnused(ContextAccess access) {
    if (access.isUnused()) {
      contexts.removeEntry(access);
    }
  }

  private void markChanged(ContextAccess access) {
    changedContexts.add(access);
    scheduleWake();
  }

  private void scheduleWake() {
    if (!isWakeScheduled) {
      isWakeScheduled = true;
      scheduler.runBeforeFlush(this::wakeWaiters);
    }
  }

  private void wakeWaiters() {
    while (!changedContexts.isEmpty() || !stalledHolders.isEmpty()) {
      if (changedContexts.isEmpty()) {
        stalledHolders.removeFirst().notifyContention();
      } else {
        for (ContextRequest request : evaluateQueue(changedContexts.removeFirst())) {
          request.acquisition.resumeAt(request);
        }
      }
    }
    while (!awaitedHolders.isEmpty()) {
      awaitedHolders.removeFirst().notifyAwaited();
    }
    isWakeScheduled = false;
  }

  /** Grants what it can from one queue, and returns the requests whose situation changed. */
  private List<ContextRequest> evaluateQueue(ContextAccess access) {
    long nowNs = scheduler.getNowNs();
    List<ContextRequest> changed = new ArrayList<>();
    // A waiter that no earlier one blocked can only be blocked by one that has changed since.
    List<ContextRequest> newBlockers = new ArrayList<>();
    for (int index = 0; index < access.waiters.size(); index++) {
      ContextRequest waiter = access.waiters.get(index);
      boolean wasBlocking = waiter.isBlockingQueue() && !waiter.isNewlyAhead;
      byte[] previousKey = waiter.contendedKey;
      boolean wasUnblocked = waiter.blocker == null && !waiter.isNewlyAhead;
      waiter.isNewlyAhead = false;
      Verdict verdict =
          access.evaluateRequest(
              waiter, wasUnblocked ? newBlockers : access.waiters.subList(0, index), nowNs);
      if (verdict != Verdict.WAIT) {
        applyVerdict(access, waiter, verdict, nowNs);
        changed.add(waiter);
      } else if (waiter.isBlockingQueue()
          && !(wasBlocking && Arrays.equals(previousKey, waiter.contendedKey))) {
        newBlockers.add(waiter);
      }
    }
    access.waiters.removeIf(waiter -> waiter.state != ContextRequest.State.WAITING);
    for (ContextRequest waiter : access.waiters) {
      if (waiter.isOutranked != access.isOutranked(waiter)) {
        waiter.isOutranked = !waiter.isOutranked;
        changed.add(waiter);
      }
    }
    if (access.waiters.isEmpty()) {
      queuedContexts.remove(access);
      removeIfUnused(access);
    }
    return changed;
  }
}
