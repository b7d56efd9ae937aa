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
 * <p>An event that waits for access, here or after a hand-down, keeps its slot, since its
 * replacement might only wait too. It leaves the window, and runs on, only if it would keep
 * unrelated events from starting.
 */
final class EventWindow {
  private static final FlowLimits LIMITS = FlowLimits.DEFAULT;

  /** What a running event needs apart from its plan and result. */
  private static final int EVENT_BYTES = 1 << 10;

  /** Beyond this part of the events' memory, no more may wait outside a window. */
  private static final int MAX_STALLED_PERCENTAGE = 50;

  /** Beyond this part, events are queued. The rest is for those that have yet to plan. */
  private static final int MAX_STARTING_PERCENTAGE = 75;

  /** One started event. */
  static final class Slot {
    private final long sequence;
    private final long startedNs;
    private boolean isRunning = true;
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
  private int capacity = LIMITS.maxWindowEvents();

  /** The moving average of the time for which events that finished in the window were in it. */
  private long meanDurationNs;

  /** Includes the events that still run here and have left the window. */
  private int runningCount;

  private long startedCount;

  /** The events that have finished since the capacity last changed. */
  private long finishedCount;

  /**
   * If it {@code isForHandDowns}, the senders' windows have already admitted its events, so waits
   * neither shrink it nor free its slots.
   */
  EventWindow(FlowHost host, boolean isForHandDowns) {
    this.host = host;
    this.isForHandDowns = isForHandDowns;
  }

  boolean hasRoom() {
    return slots.size() < capacity
        && runningCount < LIMITS.maxEvictedEvents() + 2 * LIMITS.maxWindowEvents()
        && (runningCount == 0 || !host.getEventAccount().isUsageAbove(MAX_STARTING_PERCENTAGE))
        && !host.getTicker().isTickLate();
  }

  boolean isShrunk() {
    return capacity < LIMITS.maxWindowEvents();
  }

  Slot addSlot(long nowNs) {
    Slot slot = new Slot(++startedCount, nowNs);
    slots.add(slot);
    runningCount++;
    host.getEventAccount().addBytes(EVENT_BYTES);
    return slot;
  }

  /**
   * A read that has finished its work when it has just started leaves the window at once. It would
   * otherwise limit a shard's reads to one window for each replication round.
   */
  void setEvent(Slot slot, AdmittedEvent started) {
    if (!slot.isRunning) {
      return;
    }
    slot.event = started;
    if (started.awaitsOnlyConfirmation()
        && runningCount - slots.size() < LIMITS.maxEvictedEvents() / 2) {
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

  /** Shrinks the window while more events would lower its throughput, and otherwise restores it. */
  void updateCapacity(long nowNs) {
    int shrunkCapacity = Math.min(capacity, slots.size()) * 7 / 8;
    if (isThrashing(nowNs)) {
      capacity = Math.max(shrunkCapacity, LIMITS.minWindowEvents());
    } else if (host.getTicker().isLoopSaturated()) {
      capacity = Math.max(shrunkCapacity, Math.min(capacity, LIMITS.minSaturatedEvents()));
    } else if (host.getTicker().isLoopBusy()) {
      // The events that run already use the loop, so it takes one more for each window of them.
      capacity =
          Math.clamp(slots.size(), Math.min(capacity, LIMITS.minSaturatedEvents()), capacity);
      if (finishedCount < capacity) {
        return;
      }
      capacity = Math.min(capacity + 1, LIMITS.maxWindowEvents());
    } else if (finishedCount >= LIMITS.minWindowEvents()) {
      // Growth follows the events that finish, so it is slow where the feedback is slow.
      capacity = Math.min(capacity + 1 + capacity / 32, LIMITS.maxWindowEvents());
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
      Stall stall = event == null ? slot.handedTo : event.findStall();
      ContextKey awaited = findAwaitedContext(slot);
      boolean isBlocking;
      if (stall == null) {
        // On a busy loop, a replacement adds load unless the event has done its work.
        isBlocking =
            nowNs - slot.startedNs > timeoutNs
                && (!host.getTicker().wasLatelyBusy() || (event != null && event.isDecided()));
      } else if (stall.isShardSilent() || awaited == null) {
        // Healthy shards seem silent too while this loop is busy.
        isBlocking = !host.getTicker().wasLatelyBusy();
      } else {
        isBlocking =
            !isForHandDowns
                && waiterCounts.merge(awaited, 1, Integer::sum) > LIMITS.minWindowEvents();
      }
      if (isBlocking || nowNs - slot.startedNs > LIMITS.maxSlotNs()) {
        slots.remove(slot);
        if (event != null
            && stall != null
            && (runningCount - slots.size() > LIMITS.maxEvictedEvents()
                || host.getEventAccount().isUsageAbove(MAX_STALLED_PERCENTAGE))) {
          host.getEnvironment().counters().increment("admission.stall_refusals");
          event.refuseEvent(host.createStallRefusal(stall));
        }
      }
    }
    return slots.size() < initialSize;
  }

  /**
   * Returns whether late events wait for many different contexts, as they do when they mostly wait
   * for each other. Short waits, and queues at a few hot contexts, are no reason to run fewer.
   */
  private boolean isThrashing(long nowNs) {
    if (isForHandDowns) {
      return false;
    }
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
    return contexts.size()
        > Math.max(Math.sqrt(capacity), isShrunk() ? 0 : (double) finishedYoungCount);
  }

  /** This shard cannot see the waits of a handed-down event, so it assumes that it waits. */
  private @Nullable ContextKey findAwaitedContext(Slot slot) {
    if (slot.event != null) {
      return slot.event.findAwaitedContext();
    }
    Stall handedTo = slot.handedTo;
    return handedTo == null
            || (host.isShardSilent(handedTo.shard()) && !host.getTicker().wasLatelyBusy())
        ? null
        : handedTo.awaitedContext();
  }

  private void stopRunning(Slot slot) {
    if (slot.isRunning) {
      slot.isRunning = false;
      slot.event = null;
      runningCount--;
      host.getEventAccount().addBytes(-EVENT_BYTES);
    }
  }
}
