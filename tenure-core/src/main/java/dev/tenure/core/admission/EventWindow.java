package dev.tenure.core.admission;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Stall;
import dev.tenure.core.event.RunningEvent;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The events that an {@link AdmissionQueue} has started. Event loop only.
 *
 * <p>An event leaves the window when it stalls, grows old or is handed down, so that those that
 * wait for a lock, a worker or a failover do not delay the others. In a congested window each
 * replacement would only wait too, so there they keep their slots.
 */
final class EventWindow {
  private static final long SLOW_EVENT_NS = 100_000_000;
  private static final long MIN_TIMEOUT_NS = 200_000_000;
  private static final long MAX_TIMEOUT_NS = 2_000_000_000;

  /** One started event. */
  static final class Slot {
    private final long startedNs;
    private boolean isRunning = true;
    private @Nullable RunningEvent event;
    private @Nullable ContextKey handedFor;

    private Slot(long startedNs) {
      this.startedNs = startedNs;
    }

    void setEvent(RunningEvent started) {
      event = isRunning ? started : null;
    }

    private @Nullable Stall findStall() {
      return event == null ? null : event.findStall();
    }

    private @Nullable ContextKey findAwaitedContext() {
      return event == null ? null : event.findAwaitedContext();
    }
  }

  private final LeaderTerm leader;
  private final WindowCapacity capacity;
  private final boolean keepsWaitingEvents;
  private final Set<Slot> slots = new LinkedHashSet<>();
  private final Set<Slot> handedSlots = new LinkedHashSet<>();

  /** The moving average of the time for which events that finished in the window were in it. */
  private long meanDurationNs;

  /** Includes the events that still run here and have left the window. */
  private int runningCount;

  /** If it {@code keepsWaitingEvents}, it behaves as if always congested, apart from its size. */
  EventWindow(LeaderTerm leader, WindowCapacity capacity, boolean keepsWaitingEvents) {
    this.leader = leader;
    this.capacity = capacity;
    this.keepsWaitingEvents = keepsWaitingEvents;
  }

  boolean isCongested() {
    return capacity.isCongested(leader.getNowNs());
  }

  boolean hasRoom() {
    return slots.size() + (isCongested() ? handedSlots.size() : 0) < capacity.getEventCount()
        && runningCount < leader.getOptions().maxEventsInFlight()
        && !leader.isTickLate();
  }

  Slot addSlot() {
    Slot slot = new Slot(leader.getNowNs());
    slots.add(slot);
    runningCount++;
    return slot;
  }

  void recordHandDown(Slot slot, ContextKey context) {
    removeSlot(slot);
    slot.handedFor = context;
    handedSlots.add(slot);
  }

  void removeSlot(Slot slot) {
    if (!slot.isRunning) {
      handedSlots.remove(slot);
      return;
    }
    slot.isRunning = false;
    slot.event = null;
    runningCount--;
    if (slots.remove(slot)) {
      meanDurationNs += (leader.getNowNs() - slot.startedNs - meanDurationNs) / 16;
    }
  }

  void updateCapacity(boolean hasQueuedEvents) {
    int eventCount = slots.size() + handedSlots.size();
    if (!hasQueuedEvents && eventCount < WindowCapacity.ONSET_CONTEXT_COUNT) {
      return;
    }
    long nowNs = leader.getNowNs();
    int slowCount = 0;
    List<ContextKey> awaitedContexts = new ArrayList<>();
    for (Slot slot : slots) {
      slowCount += nowNs - slot.startedNs > SLOW_EVENT_NS || slot.findStall() != null ? 1 : 0;
      ContextKey awaited = slot.findAwaitedContext();
      if (awaited != null) {
        awaitedContexts.add(awaited);
      }
    }
    // This shard cannot see the waits of a handed-down event, so a slow one counts as waiting.
    handedSlots.stream()
        .takeWhile(slot -> nowNs - slot.startedNs > SLOW_EVENT_NS)
        .forEach(slot -> awaitedContexts.add(slot.handedFor));
    capacity.recordSample(
        new WindowCapacity.Sample(
            eventCount,
            slowCount > slots.size() / 8,
            awaitedContexts.size(),
            new HashSet<>(awaitedContexts).size()),
        hasQueuedEvents,
        leader.isLoopSaturated(),
        nowNs);
  }

  /**
   * Removes the stalled and the old events, and returns whether there were any. Stalled ones are
   * refused before they can reach the limit on running events, or if they are old and the queue
   * {@code isOverloaded}.
   */
  boolean evictEvents(boolean isOverloaded) {
    int initialSize = slots.size();
    long nowNs = leader.getNowNs();
    boolean keepsWaiting = keepsWaitingEvents || isCongested();
    // Under a lack of CPU all events are slow, and replacing them would only make them slower.
    long timeoutNs =
        keepsWaiting
            ? MAX_TIMEOUT_NS
            : Math.clamp(4 * meanDurationNs, MIN_TIMEOUT_NS, MAX_TIMEOUT_NS);
    for (Slot slot : new ArrayList<>(slots)) {
      RunningEvent event = slot.event;
      Stall stall = slot.findStall();
      boolean isOld = nowNs - slot.startedNs > timeoutNs;
      if (event == null || stall == null) {
        if (isOld) {
          slots.remove(slot);
        }
      } else if (isOld || (stall.isShardSilent() ? !leader.isLoopSaturated() : !keepsWaiting)) {
        slots.remove(slot);
        if ((isOld && isOverloaded && !event.hasRank())
            || runningCount - slots.size() > leader.getOptions().maxEventsInFlight() * 3 / 4) {
          leader.incrementCounter("admission.stall_refusals");
          event.refuseEvent(leader.getLinks().describeStall(stall));
        }
      }
    }
    return slots.size() < initialSize;
  }
}
