package dev.tenure.core.access;

import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The closed gates of one {@link AccessTable}, the writers that wait at them, and the writers that
 * hold access. Event loop only.
 *
 * <p>A gate <em>drains</em> at the first instant at which no writer holds any of its contexts. It
 * only helps a read's progress: attempts with a rank and those that already have requests in the
 * table may pass it, so the read must check {@link #listHeldContexts} whether it had a gate or not.
 */
public final class Gates {
  private static final long REVIEW_INTERVAL_NS = 4_000_000;

  /** An acquisition whose demand has not entered the table. */
  static final class Waiter {
    final Acquisition acquisition;
    final long sinceNs;

    /** Later gates do not stop this writer, so overlapping reads cannot starve it. */
    final long lastGateNumber;

    Demand demand;
    ContextClaims gatedClaims;

    Waiter(Acquisition acquisition, Demand demand, ContextClaims gatedClaims, Gates gates) {
      this.acquisition = acquisition;
      this.demand = demand;
      this.gatedClaims = gatedClaims;
      this.sinceNs = gates.table.getNowNs();
      this.lastGateNumber = gates.lastGateNumber;
    }
  }

  private final AccessTable table;

  /** In the order of their numbers. */
  final List<Gate> closedGates = new ArrayList<>();

  final Set<Waiter> waiters = new LinkedHashSet<>();

  /** Starts the list of the held requests that have an effect. */
  @Nullable ContextRequest firstWriter;

  private long lastGateNumber;
  private boolean isReviewScheduled;
  private boolean isTimerScheduled;

  Gates(AccessTable table) {
    this.table = table;
  }

  /**
   * Closes a gate on {@code contexts}, and tells their writers that they are awaited. {@code
   * onDrained} runs in a later task, when the gate has drained or has opened by itself. It does so
   * after {@code timeoutNs}, so that a stuck holder or a dead reader stops nobody for long.
   */
  public Gate closeGate(
      Gate.Reader reader,
      ContextHashes contexts,
      boolean spansShards,
      long timeoutNs,
      Runnable onDrained) {
    Gate gate =
        new Gate(
            reader,
            ++lastGateNumber,
            table.getNowNs(),
            timeoutNs,
            contexts,
            spansShards,
            onDrained);
    closedGates.add(gate);
    for (ContextRequest writer = firstWriter; writer != null; writer = writer.nextWriter) {
      countWriter(gate, writer);
    }
    scheduleReview();
    scheduleTimer();
    return gate;
  }

  /** Opens {@code gate}, if it is closed. Its writers are admitted in a later task. */
  public void openGate(Gate gate) {
    gate.onDrained = null;
    if (closedGates.remove(gate)) {
      scheduleReview();
    }
  }

  /** Returns the contexts that undecided or unapplied writers hold, with duplicates. */
  public List<ContextKey> listHeldContexts() {
    List<ContextKey> contexts = new ArrayList<>();
    for (ContextRequest writer = firstWriter; writer != null; writer = writer.nextWriter) {
      contexts.add(writer.claims.context());
    }
    return contexts;
  }

  /**
   * Returns a test of whether the writers that now hold a context that {@code filter} accepts have
   * all released it. Later writers are not delayed.
   */
  public BooleanSupplier trackWriters(Predicate<ContextKey> filter) {
    List<ContextRequest> writers = new ArrayList<>();
    for (ContextRequest writer = firstWriter; writer != null; writer = writer.nextWriter) {
      if (filter.test(writer.claims.context())) {
        writers.add(writer);
      }
    }
    return () -> {
      writers.removeIf(writer -> writer.state != ContextRequest.State.HELD);
      return writers.isEmpty();
    };
  }

  /** Returns how many writers have waited at {@code gate}, or are now queued for its contexts. */
  public int countDelayedWriters(Gate gate) {
    return gate.delayedWriterCount + (int) streamQueuedWriters(gate).count();
  }

  /** Returns whether {@code demand} would wait at a gate, if its attempt held nothing here. */
  public boolean isGated(Demand demand) {
    return findGate(demand, lastGateNumber) != null;
  }

  /** Returns whether no gate is closed, and no writer waits. */
  public boolean isIdle() {
    return closedGates.isEmpty() && waiters.isEmpty();
  }

  /** Opens every gate at the end of the term, and admits nobody. */
  public void close() {
    closedGates.forEach(gate -> gate.onDrained = null);
    closedGates.clear();
    waiters.clear();
  }

  /**
   * Returns whether {@code demand} writes behind a gate that has drained. Passing a gate is
   * harmless before the drain, but afterwards it would void the read that waits for its other
   * shards.
   */
  boolean isBehindDrainedGate(Demand demand) {
    for (int index = 0;
        index < closedGates.size() && demand.rank() == Demand.SHARED_RANK;
        index++) {
      Gate gate = closedGates.get(index);
      if (gate.onDrained == null && gate.findGatedClaims(demand) != null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Makes {@code acquisition} wait with {@code demand}, and returns its waiter, or null if no gate
   * stops that demand. {@code previous} is the waiter of its previous demand, if it has one.
   */
  @Nullable Waiter tryAddWaiter(Acquisition acquisition, Demand demand, @Nullable Waiter previous) {
    Gate gate = findGate(demand, previous == null ? lastGateNumber : previous.lastGateNumber);
    ContextClaims claims = gate == null ? null : gate.findGatedClaims(demand);
    if (gate == null || claims == null) {
      return null;
    }
    Waiter waiter = previous == null ? new Waiter(acquisition, demand, claims, this) : previous;
    waiter.demand = demand;
    waiter.gatedClaims = claims;
    if (waiters.add(waiter)) {
      gate.delayedWriterCount++;
      table.counters.increment("gate.waits");
    }
    return waiter;
  }

  void removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
  }

  /** Records that {@code request}, which has an effect, is held. */
  void addWriter(ContextRequest request) {
    request.nextWriter = firstWriter;
    if (firstWriter != null) {
      firstWriter.previousWriter = request;
    }
    firstWriter = request;
    for (int index = 0; index < closedGates.size(); index++) {
      countWriter(closedGates.get(index), request);
    }
  }

  void removeWriter(ContextRequest request) {
    if (request.previousWriter == null) {
      firstWriter = request.nextWriter;
    } else {
      request.previousWriter.nextWriter = request.nextWriter;
    }
    if (request.nextWriter != null) {
      request.nextWriter.previousWriter = request.previousWriter;
    }
    request.previousWriter = null;
    request.nextWriter = null;
    for (int index = 0; index < closedGates.size(); index++) {
      Gate gate = closedGates.get(index);
      if (gate.contexts.contains(request.claims.context()) && --gate.writerCount <= 0) {
        if (gate.writerCount < 0) {
          throw new IllegalStateException("gate " + gate.number + " has a negative writerCount");
        }
        scheduleReview();
      }
    }
  }

  private void countWriter(Gate gate, ContextRequest writer) {
    if (gate.contexts.contains(writer.claims.context())) {
      gate.writerCount++;
      table.reportAwaitedHolder(writer.acquisition);
    }
  }

  @Nullable Gate findGate(Demand demand, long maxNumber) {
    for (int index = 0;
        index < closedGates.size() && demand.rank() == Demand.SHARED_RANK;
        index++) {
      Gate gate = closedGates.get(index);
      if (gate.number <= maxNumber && gate.findGatedClaims(demand) != null) {
        return gate;
      }
    }
    return null;
  }

  private void scheduleReview() {
    if (!isReviewScheduled) {
      isReviewScheduled = true;
      table.scheduler.runBeforeFlush(this::reviewGates);
    }
  }

  private void reviewGates() {
    isReviewScheduled = false;
    for (Gate gate : List.copyOf(closedGates)) {
      if (gate.onDrained != null && gate.writerCount == 0 && !hasQueuedWriter(gate)) {
        reportDrain(gate);
      }
    }
    for (Waiter waiter : List.copyOf(waiters)) {
      // An earlier listener may have released the acquisition.
      if (waiters.contains(waiter) && findGate(waiter.demand, waiter.lastGateNumber) == null) {
        waiter.acquisition.requestAccess(waiter.demand);
        waiter.acquisition.listener.onProgress();
      }
    }
  }

  /**
   * Returns whether a writer has passed {@code gate}, and is queued for access. It would write
   * while the read waits for its other shards.
   */
  private boolean hasQueuedWriter(Gate gate) {
    return gate.spansShards
        && streamQueuedWriters(gate).anyMatch(request -> !waitsForSilentShard(request));
  }

  private static boolean waitsForSilentShard(ContextRequest request) {
    return request.isStalled
        && request.stalledHolder != null
        && request.stalledHolder.listener.needsSilentShard();
  }

  private Stream<ContextRequest> streamQueuedWriters(Gate gate) {
    return table.queuedContexts.stream()
        .flatMap(access -> access.waiters.stream())
        .filter(request ->
            request.demand.rank() == Demand.SHARED_RANK
                && gate.findGatedClaims(request.demand) != null);
  }

  private static void reportDrain(Gate gate) {
    Runnable onDrained = gate.onDrained;
    gate.onDrained = null;
    if (onDrained != null) {
      onDrained.run();
    }
  }

  private void scheduleTimer() {
    if (!isTimerScheduled && !closedGates.isEmpty()) {
      isTimerScheduled = true;
      table.scheduler.schedule(REVIEW_INTERVAL_NS, this::checkTimeouts);
    }
  }

  private void checkTimeouts() {
    isTimerScheduled = false;
    long nowNs = table.getNowNs();
    for (Gate gate : List.copyOf(closedGates)) {
      if (nowNs - gate.closedNs >= gate.timeoutNs) {
        table.counters.increment("gate.timeouts");
        reportDrain(gate);
        openGate(gate);
      } else if (nowNs - gate.closedNs >= ContextAccess.STALL_TIMEOUT_NS) {
        reportStalledWriters(gate);
      }
    }
    scheduleReview();
    scheduleTimer();
  }

  private void reportStalledWriters(Gate gate) {
    for (ContextRequest writer = firstWriter; writer != null; writer = writer.nextWriter) {
      if (gate.contexts.contains(writer.claims.context())) {
        table.reportStalledHolder(writer.acquisition);
      }
    }
  }
}
