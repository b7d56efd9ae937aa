package dev.tenure.core.flow;

import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The events that an {@link AdmissionQueue} has started. Event loop only.
 *
 * <p>Its capacity follows the time that events queue, for the loop or for access, and not the time
 * that they spend in the network or in replication.
 *
 * <p>An event that waits for access, here or after a hand-down, keeps its slot, since its
 * replacement might only wait too. It leaves the window, and runs on, only if it would keep
 * unrelated events from starting. One that waits for a silent or a slow shard is <em>parked</em>:
 * it leaves, and counts only against memory and the bound on queued events. If it waits for a
 * {@link SendWindow}, it returns when it resumes.
 */
final class EventWindow {
  private static final FlowLimits LIMITS = FlowLimits.DEFAULT;

  /** What a running event needs apart from its plan and result. */
  private static final int EVENT_BYTES = 1 << 10;

  /** Beyond this part of the events' memory, no more may wait outside a window. */
  private static final int MAX_STALLED_PERCENTAGE = 50;

  /** Beyond this part, events are queued. The rest is for those that have yet to plan. */
  private static final int MAX_STARTING_PERCENTAGE = 75;

  /** The bound on the capacity, and on the events that run and are not parked. */
  private static final int MAX_ACTIVE_EVENTS =
      LIMITS.maxEvictedEvents() + 2 * LIMITS.idleWindowEvents();

  /** More events add little throughput once one in this many waits. */
  private static final int EVENTS_PER_WAITER = 5;

  /** One started event. */
  static final class Slot {
    private long sequence;
    private long startedNs;
    private boolean isRunning = true;
    private boolean isParked;
    private @Nullable AdmittedEvent event;
    private @Nullable Stall handedTo;

    private Slot(long sequence, long startedNs) {
      this.sequence = sequence;
      this.startedNs = startedNs;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      return this == other;
    }

    /** An object's first identity hash is a call into the JVM. */
    @Override
    public int hashCode() {
      return Long.hashCode(sequence);
    }
  }

  private final FlowHost host;
  private final boolean isForHandDowns;
  private final Set<Slot> slots = new LinkedHashSet<>();
  private int capacity = LIMITS.idleWindowEvents();

  /** The moving average of the time for which events that finished in the window were in it. */
  private long meanDurationNs;

  /** Includes the events that still run here and have left the window. */
  private int runningCount;

  private int parkedCount;
  private long startedCount;

  /** The events that have finished since the capacity last changed. */
  private long finishedCount;

  private long thrashingUntilNs = Long.MIN_VALUE;
  private long saturatedUntilNs = Long.MIN_VALUE;

  /**
   * If it {@code isForHandDowns}, the senders' windows have already admitted its events, so neither
   * waits nor a busy loop shrink it, and waits do not free its slots.
   */
  EventWindow(FlowHost host, boolean isForHandDowns) {
    this.host = host;
    this.isForHandDowns = isForHandDowns;
  }

  boolean hasRoom() {
    return slots.size() < capacity
        && runningCount - parkedCount < MAX_ACTIVE_EVENTS
        && (runningCount == 0 || !host.getEventAccount().isUsageAbove(MAX_STARTING_PERCENTAGE))
        && !host.getTicker().isTickLate();
  }

  /** Returns whether thrashing or a saturated loop has lately shrunk the window. */
  boolean isCongested(long nowNs) {
    return nowNs < Math.max(thrashingUntilNs, saturatedUntilNs);
  }

  Slot addSlot(long nowNs) {
    Slot slot = new Slot(++startedCount, nowNs);
    slots.add(slot);
    runningCount++;
    host.getEventAccount().addBytes(EVENT_BYTES);
    return slot;
  }

  /**
   * A read or a handed-down event that has finished its work when it has just started leaves the
   * window at once. Its slot would limit such events to one window for each replication round.
   */
  void setEvent(Slot slot, AdmittedEvent started) {
    if (!slot.isRunning) {
      return;
    }
    slot.event = started;
    if ((started.awaitsOnlyConfirmation() || (isForHandDowns && started.isDecided()))
        && countEvictedEvents() < LIMITS.maxEvictedEvents() / 2) {
      slots.remove(slot);
    }
  }

  void recordHandDown(Slot slot, int shard, ContextKey context) {
    stopRunning(slot);
    slot.handedTo = new Stall(shard, context);
  }

  void removeSlot(Slot slot, long nowNs) {
    stopRunning(slot);
    finishedCount++;
    if (slots.remove(slot)) {
      meanDurationNs += (nowNs - slot.startedNs - meanDurationNs) / 16;
    }
  }

  /**
   * Shrinks the window while more events would lower its throughput, and otherwise lets it grow:
   * beyond its idle capacity only if it {@code isLimiting}.
   */
  void updateCapacity(long nowNs, boolean isLimiting) {
    Ticker ticker = host.getTicker();
    if (!isForHandDowns && isThrashing(nowNs)) {
      shrinkCapacity(LIMITS.minWindowEvents());
      thrashingUntilNs = nowNs + Ticker.RECENT_NS;
    } else if (!isForHandDowns && ticker.getQueueDelayNs() > LIMITS.targetDelayNs()) {
      shrinkCapacity(LIMITS.minSaturatedEvents());
      saturatedUntilNs = nowNs + Ticker.RECENT_NS;
    } else if (ticker.isLoopBusy() && capacity > LIMITS.idleWindowEvents()) {
      shrinkCapacity(LIMITS.idleWindowEvents());
    } else if (ticker.isLoopBusy() && !isForHandDowns) {
      // The events that run already use the loop, so it takes one more for each window of them.
      // Other shards hold their prepares back first, or those would starve this shard's requests.
      capacity =
          Math.clamp(slots.size(), Math.min(capacity, LIMITS.minSaturatedEvents()), capacity);
      boolean hasPriority =
          ticker.getQueueDelayNs() <= 2 * LIMITS.targetQueueDelayNs() && nowNs >= thrashingUntilNs;
      long addedCount =
          Math.min(finishedCount, capacity) / (hasPriority ? LIMITS.minWindowEvents() : capacity);
      if (addedCount == 0) {
        return;
      }
      capacity = (int) Math.min(capacity + addedCount, LIMITS.idleWindowEvents());
    } else if (finishedCount >= LIMITS.minWindowEvents()) {
      // Growth follows the events that finish, so it is slow where the feedback is slow.
      capacity = Math.min(computeGrownCapacity(nowNs, isLimiting), MAX_ACTIVE_EVENTS);
    } else {
      return;
    }
    finishedCount = 0;
  }

  /** Removes the events that would block unrelated ones, and returns whether there were any. */
  boolean evictEvents(long nowNs) {
    int initialSize = slots.size();
    // Under a lack of CPU all events are slow, and replacing them would only make them slower.
    long timeoutNs = Math.clamp(4 * meanDurationNs, LIMITS.slowEventNs(), LIMITS.maxSlotNs());
    Map<ContextKey, Integer> waiterCounts = new HashMap<>();
    for (Slot slot : new ArrayList<>(slots)) {
      AdmittedEvent event = slot.event;
      int deferringShard = event == null ? -1 : event.findDeferringShard();
      Stall stall = event == null ? slot.handedTo : event.findStall();
      ContextKey awaited = findAwaitedContext(slot);
      boolean isBlocking;
      if (deferringShard >= 0 && canParkDeferredEvent(deferringShard, nowNs)) {
        stall = Stall.ofSilentShard(deferringShard);
        isBlocking = true;
      } else if (stall == null) {
        // On a busy loop, a replacement adds load unless the event has done its work.
        isBlocking =
            nowNs - slot.startedNs > timeoutNs
                && (!host.getTicker().wasLatelyBusy() || (event != null && event.isDecided()));
      } else if (stall.isShardSilent()) {
        isBlocking = host.hasShardFailed(stall.shard());
      } else if (awaited == null) {
        isBlocking = event == null || !host.getTicker().wasLatelyBusy();
      } else {
        isBlocking =
            !isForHandDowns
                && waiterCounts.merge(awaited, 1, Integer::sum) > LIMITS.minWindowEvents();
      }
      if (isBlocking || nowNs - slot.startedNs > LIMITS.maxSlotNs()) {
        slots.remove(slot);
        if (event != null && stall != null) {
          if (deferringShard >= 0) {
            event.setResumeCondition(() -> tryUnparkEvent(slot));
          }
          boundStalledEvents(slot, event, stall);
        }
      }
    }
    return slots.size() < initialSize;
  }

  /**
   * A shard that thrashes, or whose loop is overloaded, must start no more events that would wait.
   */
  private boolean canParkDeferredEvent(int shard, long nowNs) {
    return host.isShardBacklogged(shard)
        && nowNs >= thrashingUntilNs
        && !host.getTicker().wasLatelyQueueing()
        && !isMemoryScarce();
  }

  private void shrinkCapacity(int minCapacity) {
    capacity = Math.max(Math.min(capacity, slots.size()) * 7 / 8, Math.min(capacity, minCapacity));
  }

  private int computeGrownCapacity(long nowNs, boolean isLimiting) {
    int step = 1 + capacity / 32;
    if (!isLimiting || areEventsQueueing()) {
      // An unused capacity says nothing about the next burst, so it returns to the idle one.
      int usedCapacity = Math.clamp(2L * slots.size(), capacity - step, capacity);
      return Math.min(capacity + step, Math.max(LIMITS.idleWindowEvents(), usedCapacity));
    }
    if (isCongested(nowNs) || host.getTicker().wasLatelyQueueing()) {
      return capacity + (capacity < LIMITS.idleWindowEvents() ? step : 1);
    }
    return capacity + (int) Math.min(finishedCount, capacity) / 2;
  }

  /** Returns whether so many events wait for access or a send window that more would wait too. */
  private boolean areEventsQueueing() {
    int waiterCount = 0;
    for (Slot slot : slots) {
      AdmittedEvent event = slot.event;
      if (event != null
          && (event.findDeferringShard() >= 0 || event.findAwaitedContext() != null)) {
        waiterCount++;
      }
    }
    return waiterCount * EVENTS_PER_WAITER > slots.size();
  }

  /** Counts {@code event}, which has left the window, and refuses it if too many have. */
  private void boundStalledEvents(Slot slot, AdmittedEvent event, Stall stall) {
    slot.isParked = stall.isShardSilent();
    boolean isExcess =
        slot.isParked
            ? ++parkedCount > LIMITS.maxQueuedEvents()
            : countEvictedEvents() > LIMITS.maxEvictedEvents();
    if (isExcess || isMemoryScarce()) {
      host.getEnvironment().counters().increment("admission.stall_refusals");
      event.refuseEvent(host.createStallRefusal(stall));
    }
  }

  /**
   * Returns a deferred event to the window, since it may next wait for access. It needs a free slot
   * only while the window thrashes.
   */
  private boolean tryUnparkEvent(Slot slot) {
    if (!slot.isRunning || !slot.isParked) {
      return true;
    }
    long nowNs = host.getTicker().getNowNs();
    // The deferred events in the window are behind this one.
    if (nowNs < thrashingUntilNs && slots.size() - countDeferredEvents() >= capacity) {
      return false;
    }
    slot.isParked = false;
    parkedCount--;
    slot.sequence = ++startedCount;
    slot.startedNs = nowNs;
    slots.add(slot);
    return true;
  }

  private int countEvictedEvents() {
    return runningCount - parkedCount - slots.size();
  }

  private boolean isMemoryScarce() {
    return host.getEventAccount().isUsageAbove(MAX_STALLED_PERCENTAGE);
  }

  /**
   * Returns whether late events wait for many different contexts, as they do when they mostly wait
   * for each other. Short waits, and queues at a few hot contexts, are no reason to run fewer.
   */
  private boolean isThrashing(long nowNs) {
    Set<ContextKey> contexts = new HashSet<>();
    int youngCount = slots.size();
    long lastLateSequence = 0;
    for (Slot slot : slots) {
      if (nowNs - slot.startedNs <= LIMITS.targetDelayNs()) {
        break;
      }
      youngCount--;
      lastLateSequence = slot.sequence;
      ContextKey awaited = findAwaitedContext(slot);
      if (awaited != null) {
        contexts.add(awaited);
      }
    }
    // Waits for a failed holder accumulate too, but the other events then still finish.
    long finishedYoungCount = startedCount - lastLateSequence - youngCount;
    boolean isShrunk = capacity < LIMITS.idleWindowEvents();
    return contexts.size() > Math.sqrt(capacity)
        && (isShrunk || contexts.size() > finishedYoungCount)
        && (long) contexts.size() * EVENTS_PER_WAITER > slots.size() - countDeferredEvents();
  }

  private long countDeferredEvents() {
    return slots.stream()
        .filter(slot -> slot.event != null && slot.event.findDeferringShard() >= 0)
        .count();
  }

  /** This shard cannot see the waits of a handed-down event, so it assumes that it waits. */
  private @Nullable ContextKey findAwaitedContext(Slot slot) {
    if (slot.event != null) {
      return slot.event.findAwaitedContext();
    }
    Stall handedTo = slot.handedTo;
    return handedTo == null || host.hasShardFailed(handedTo.shard())
        ? null
        : handedTo.awaitedContext();
  }

  private void stopRunning(Slot slot) {
    if (slot.isRunning) {
      slot.isRunning = false;
      slot.event = null;
      runningCount--;
      parkedCount -= slot.isParked ? 1 : 0;
      host.getEventAccount().addBytes(-EVENT_BYTES);
    }
  }
}
