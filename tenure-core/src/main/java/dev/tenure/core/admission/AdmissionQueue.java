package dev.tenure.core.admission;

import dev.tenure.core.commit.Backlog;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Stall;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.event.RunningEvent;
import dev.tenure.core.request.Request;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the events that run at once, queues the others, and refuses under overload.
 *
 * <p>A running event costs kilobytes here and at each participant, and a queued one only its
 * request. So a small <em>window</em> of events runs. An event leaves the window when it stalls or
 * grows old, so that those that wait for a lock, a worker or a failover do not delay the others.
 * Stalled events are refused before they can reach the limit on running events.
 */
final class AdmissionQueue {
  private static final int MAX_WINDOW_GROWTH = 64;
  private static final int MAX_WINDOW_EVENTS = 512;
  private static final int MAX_QUEUED_EVENTS = 16_384;
  private static final long MAX_BYTES = 8L * Request.MAX_PAYLOAD_BYTES;
  private static final int TICKET_OVERHEAD_BYTES = 256;
  private static final long SLOW_EVENT_NS = 100_000_000;
  private static final long MAX_WINDOW_TIMEOUT_NS = 2_000_000_000;

  private static final int THRASHING_WINDOW_EVENTS = 16;
  private static final long THRASHING_DURATION_NS = 1_000_000_000;

  /** For how many distinct contexts the window's events must be stalled to start thrashing. */
  private static final int THRASHING_ONSET_CONTEXTS = 12;

  private static final int THRASHING_RENEWAL_CONTEXTS = 3;

  /** Which events share a queue. */
  enum Kind {
    /** The unrelated events of one shard. */
    SHARD(128, 128, 200_000_000, "overloaded: shard %d receives more events than it can finish"),
    /**
     * The events of one contended context. Those that queue for access stay in the window, because
     * starting more would only lengthen that queue. The window can be small, since a shard has many
     * such queues.
     */
    CONTEXT(
        16,
        32,
        MAX_WINDOW_TIMEOUT_NS,
        "overloaded: a context on shard %d receives more events than it can finish");

    private final int minWindowEvents;
    private final int initialWindowEvents;
    private final long windowTimeoutNs;
    private final String refusalFormat;

    Kind(int minWindowEvents, int initialWindowEvents, long windowTimeoutNs, String refusalFormat) {
      this.minWindowEvents = minWindowEvents;
      this.initialWindowEvents = initialWindowEvents;
      this.windowTimeoutNs = windowTimeoutNs;
      this.refusalFormat = refusalFormat;
    }
  }

  /** One accepted event. */
  final class Ticket {
    private final int byteCount;
    private final Consumer<Ticket> starter;
    private final Consumer<EventOutcome> onRefused;
    private @Nullable RunningEvent event;
    private long startedNs;
    private boolean isRunning;

    private Ticket(int byteCount, Consumer<Ticket> starter, Consumer<EventOutcome> onRefused) {
      this.byteCount = byteCount;
      this.starter = starter;
      this.onRefused = onRefused;
    }

    private @Nullable Stall findStall() {
      return event == null ? null : event.findStall();
    }

    void setEvent(RunningEvent started) {
      event = isRunning ? started : null;
    }

    /**
     * Reports that the event no longer runs here. Its request still counts against the memory
     * limit.
     */
    void stopRunning() {
      if (!isRunning) {
        return;
      }
      isRunning = false;
      event = null;
      runningCount--;
      if (window.remove(this)) {
        meanDurationNs += (leader.getNowNs() - startedNs - meanDurationNs) / 16;
      }
      if (!queue.isEmpty() && !isStartScheduled) {
        isStartScheduled = true;
        leader.runBeforeFlush(AdmissionQueue.this::startQueuedEvents);
      }
    }

    /** Reports, once, that the event has ended. */
    void releaseTicket() {
      stopRunning();
      totalByteCount -= byteCount;
    }
  }

  private final LeaderTerm leader;
  private final Kind kind;
  private final Backlog<Ticket> queue = new Backlog<>();
  private final LinkedHashSet<Ticket> window = new LinkedHashSet<>();
  private final Counters.Counter queuedCounter;
  private final Counters.Counter refusalCounter;
  private @Nullable EventOutcome refusal;
  private int windowCapacity;

  /** The moving average of the time for which events that finished in the window were in it. */
  private long meanDurationNs;

  private long thrashingUntilNs = Long.MIN_VALUE;
  private int runningCount;
  private long totalByteCount;
  private boolean isStartScheduled;

  AdmissionQueue(LeaderTerm leader, Kind kind) {
    this.leader = leader;
    this.kind = kind;
    this.windowCapacity = kind.initialWindowEvents;
    this.queuedCounter = leader.getEnvironment().counters().getCounter("admission.queued_events");
    this.refusalCounter =
        leader.getEnvironment().counters().getCounter("admission.overload_refusals");
  }

  /**
   * Runs {@code starter} now or when its turn comes, or else passes a refusal to {@code onRefused}.
   */
  void admitEvent(int byteCount, Consumer<Ticket> starter, Consumer<EventOutcome> onRefused) {
    long nowNs = leader.getNowNs();
    Ticket ticket = new Ticket(byteCount + TICKET_OVERHEAD_BYTES, starter, onRefused);
    boolean isWithinLimits = totalByteCount <= MAX_BYTES && queue.getSize() < MAX_QUEUED_EVENTS;
    boolean canStart = queue.isEmpty() && hasCapacity();
    if (!isWithinLimits || !(canStart || queue.tryAdd(ticket, nowNs))) {
      refuseTicket(ticket);
      return;
    }
    totalByteCount += ticket.byteCount;
    if (canStart) {
      startEvent(ticket, nowNs);
    } else {
      queuedCounter.increment();
      leader.requestTick();
    }
  }

  boolean hasQueuedEvents() {
    return !queue.isEmpty();
  }

  boolean isUnused() {
    return totalByteCount == 0;
  }

  /** Replaces the stalled and the old events in the window by queued ones. Called on every tick. */
  void reviewWindow() {
    if (!queue.isEmpty()) {
      detectThrashing();
      resizeWindow();
      startQueuedEvents();
    }
    while (!queue.isEmpty() && evictFromWindow()) {
      startQueuedEvents();
    }
    while (queue.isFirstOverdue(leader.getNowNs())) {
      Ticket overdue = queue.removeFirst(leader.getNowNs());
      overdue.releaseTicket();
      refuseTicket(overdue);
    }
  }

  private void refuseTicket(Ticket ticket) {
    if (refusal == null) {
      refusal = EventOutcome.createRefusal(kind.refusalFormat.formatted(leader.getShard()));
    }
    refusalCounter.increment();
    ticket.onRefused.accept(refusal);
  }

  /**
   * Events that are stalled at many different contexts wait for each other, and each further one
   * lowers the throughput. So they stay in the window, and it shrinks.
   */
  private void detectThrashing() {
    long contextCount =
        window.stream()
            .map(Ticket::findStall)
            .filter(stall -> stall != null && !stall.isShardSilent())
            .distinct()
            .count();
    long nowNs = leader.getNowNs();
    if (contextCount
        >= (isThrashing(nowNs) ? THRASHING_RENEWAL_CONTEXTS : THRASHING_ONSET_CONTEXTS)) {
      thrashingUntilNs = nowNs + THRASHING_DURATION_NS;
    }
  }

  private boolean isThrashing(long nowNs) {
    return nowNs < thrashingUntilNs;
  }

  /** Grows the window while few events are slow: 128 of 20 ms each allow only 6,400 a second. */
  private void resizeWindow() {
    long nowNs = leader.getNowNs();
    long slowCount =
        window.stream()
            .filter(
                ticket -> nowNs - ticket.startedNs > SLOW_EVENT_NS || ticket.findStall() != null)
            .count();
    int capacity =
        slowCount > window.size() / 8
            ? windowCapacity / 2
            : windowCapacity + Math.min(windowCapacity / 2, MAX_WINDOW_GROWTH);
    windowCapacity =
        Math.clamp(
            capacity,
            isThrashing(nowNs) ? THRASHING_WINDOW_EVENTS : kind.minWindowEvents,
            MAX_WINDOW_EVENTS);
  }

  /** Returns whether any event left the window. */
  private boolean evictFromWindow() {
    int initialSize = window.size();
    long nowNs = leader.getNowNs();
    // Under a lack of CPU all events are slow, and replacing them would only make them slower.
    long timeoutNs = Math.clamp(4 * meanDurationNs, kind.windowTimeoutNs, MAX_WINDOW_TIMEOUT_NS);
    for (Ticket ticket : new ArrayList<>(window)) {
      RunningEvent event = ticket.event;
      Stall stall = ticket.findStall();
      if (event != null
          && stall != null
          && (stall.isShardSilent() || (kind == Kind.SHARD && !isThrashing(nowNs)))) {
        window.remove(ticket);
        if (runningCount - window.size() > leader.getOptions().maxEventsInFlight() * 3 / 4) {
          leader.incrementCounter("admission.stall_refusals");
          event.refuseEvent(leader.getLinks().describeStall(stall));
        }
      } else if (nowNs - ticket.startedNs > timeoutNs) {
        window.remove(ticket);
      }
    }
    return window.size() < initialSize;
  }

  private void startQueuedEvents() {
    isStartScheduled = false;
    long nowNs = leader.getNowNs();
    while (!queue.isEmpty() && hasCapacity()) {
      startEvent(queue.removeFirst(nowNs), nowNs);
    }
  }

  private boolean hasCapacity() {
    return window.size() < windowCapacity && runningCount < leader.getOptions().maxEventsInFlight();
  }

  private void startEvent(Ticket ticket, long nowNs) {
    runningCount++;
    window.add(ticket);
    ticket.isRunning = true;
    ticket.startedNs = nowNs;
    ticket.starter.accept(ticket);
  }
}
