package dev.tenure.core.admission;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Stall;
import dev.tenure.core.event.RunningEvent;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The events that an {@link AdmissionQueue} has started. Event loop only.
 *
 * <p>An event leaves the window when it stalls, grows old or is handed down, so that those that
 * wait for a lock, a worker or a failover do not delay the others. In a congested window each
 * replacement would only wait too, so there they keep their slots.
 *
 * <p>Waits for a failed holder accumulate, however few events meet it. So waits count as contention
 * only while a large share of all events has to wait, or the loop has lately been saturated, when
 * healthy shards seem silent too.
 */
final class EventWindow {
  private static final long SLOW_EVENT_NS = 100_000_000;
  private static final long MIN_TIMEOUT_NS = 200_000_000;
  private static final long MAX_TIMEOUT_NS = 2_000_000_000;

  /** The share of events that have to wait, above which the shard is contended. */
  private static final double CONTENDED_SHARE = 1.0 / 3;

  private static final int AVERAGED_EVENT_COUNT = 32;

  /** One started event. */
  static final class Slot {
    private final long startedNs;
    private boolean isRunning = true;
    private @Nullable RunningEvent event;
    private @Nullable Stall handedTo;
    private boolean hasWaited;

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

  /**
   * A moving average, to which an event adds 1 as it first waits, or 0 as it ends without a wait.
   */
  private double waitedShare;

  private long saturatedUntilNs = Long.MIN_VALUE;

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
    return slots.size() + (isThrashing() ? handedSlots.size() : 0) < capacity.getEventCount()
        && runningCount < leader.getOptions().maxEventsInFlight()
        && !leader.isTickLate();
  }

  Slot addSlot() {
    Slot slot = new Slot(leader.getNowNs());
    slots.add(slot);
    runningCount++;
    return slot;
  }

  void recordHandDown(Slot slot, int shard, ContextKey context) {
    stopRunning(slot);
    slot.handedTo = new Stall(shard, context);
    handedSlots.add(slot);
  }

  void removeSlot(Slot slot) {
    stopRunning(slot);
    handedSlots.remove(slot);
    if (!slot.hasWaited) {
      waitedShare -= waitedShare / AVERAGED_EVENT_COUNT;
    }
  }

  void updateCapacity(boolean hasQueuedEvents) {
    long nowNs = leader.getNowNs();
    if (leader.isLoopSaturated()) {
      saturatedUntilNs = nowNs + WindowCapacity.CONGESTION_DURATION_NS;
    }
    List<ContextKey> awaitedContexts = reviewHandDowns(nowNs);
    int eventCount = slots.size() + handedSlots.size();
    if (!hasQueuedEvents && eventCount < WindowCapacity.ONSET_CONTEXT_COUNT) {
      return;
    }
    int slowCount = 0;
    for (Slot slot : slots) {
      slowCount += nowNs - slot.startedNs > SLOW_EVENT_NS || slot.findStall() != null ? 1 : 0;
      ContextKey awaited = slot.findAwaitedContext();
      if (awaited != null) {
        recordWait(slot);
        awaitedContexts.add(awaited);
      }
    }
    if (!isContended()) {
      awaitedContexts.clear();
    }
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
    boolean keepsWaiting = keepsWaitingEvents || isThrashing();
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
          event.refuseEvent(leader.getLinks().createStallRefusal(stall));
        }
      }
    }
    return slots.size() < initialSize;
  }

  /**
   * Forgets the hand-downs that are old or wait for a failover, and returns the contexts of the
   * other slow ones. This shard cannot see their waits, so it assumes that they wait.
   */
  private List<ContextKey> reviewHandDowns(long nowNs) {
    List<ContextKey> contexts = new ArrayList<>();
    for (Iterator<Slot> iterator = handedSlots.iterator(); iterator.hasNext(); ) {
      Slot slot = iterator.next();
      if (nowNs - slot.startedNs <= SLOW_EVENT_NS) {
        break;
      }
      Stall destination = Objects.requireNonNull(slot.handedTo);
      if (nowNs - slot.startedNs < MAX_TIMEOUT_NS
          && (wasSaturated() || !leader.getLinks().isSilent(destination.shard()))) {
        recordWait(slot);
        contexts.add(Objects.requireNonNull(destination.awaitedContext()));
      } else {
        iterator.remove();
      }
    }
    return contexts;
  }

  private void recordWait(Slot slot) {
    if (!slot.hasWaited) {
      slot.hasWaited = true;
      waitedShare += (1 - waitedShare) / AVERAGED_EVENT_COUNT;
    }
  }

  private void stopRunning(Slot slot) {
    if (slot.isRunning) {
      slot.isRunning = false;
      slot.event = null;
      runningCount--;
      if (slots.remove(slot)) {
        meanDurationNs += (leader.getNowNs() - slot.startedNs - meanDurationNs) / 16;
      }
    }
  }

  private boolean isContended() {
    return waitedShare > CONTENDED_SHARE || wasSaturated();
  }

  private boolean wasSaturated() {
    return leader.getNowNs() < saturatedUntilNs;
  }

  private boolean isThrashing() {
    return isCongested() && isContended();
  }
}
