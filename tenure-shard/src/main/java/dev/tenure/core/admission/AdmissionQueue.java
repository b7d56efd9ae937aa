package dev.tenure.core.admission;

import dev.tenure.core.commit.Backlog;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.event.RunningEvent;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Request;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the events that run at once, queues the others, and refuses under overload.
 *
 * <p>A running event costs kilobytes here and at each participant, and a queued one only its
 * request. So only a small {@link EventWindow} of events runs.
 */
final class AdmissionQueue {
  private static final int MAX_QUEUED_EVENTS = 16_384;
  private static final long MAX_BYTES = 8L * Request.MAX_PAYLOAD_BYTES;
  private static final int TICKET_OVERHEAD_BYTES = 256;
  private static final int SMALL_REQUEST_BYTES = 2 << 10;

  /** Which events share a queue. */
  enum Kind {
    /** The unrelated events of one shard. */
    SHARD(128, 128, "overloaded: shard %d receives more events than it can finish"),
    /**
     * The events of one contended context. Those that queue for access stay in the window, because
     * starting more would only lengthen that queue. The window can be small, since a shard has many
     * such queues.
     */
    CONTEXT(16, 32, "overloaded: a context on shard %d receives more events than it can finish");

    private final int minWindowEvents;
    private final int initialWindowEvents;
    private final String refusalFormat;

    Kind(int minWindowEvents, int initialWindowEvents, String refusalFormat) {
      this.minWindowEvents = minWindowEvents;
      this.initialWindowEvents = initialWindowEvents;
      this.refusalFormat = refusalFormat;
    }
  }

  /** One accepted event. */
  final class Ticket {
    private final int byteCount;
    private final long latestStartNs;
    private final Consumer<Ticket> starter;
    private final Consumer<EventOutcome> onRefused;

    /** Set once the event has started. */
    private EventWindow.@Nullable Slot slot;

    private Ticket(
        int byteCount,
        long latestStartNs,
        Consumer<Ticket> starter,
        Consumer<EventOutcome> onRefused) {
      this.byteCount = byteCount;
      this.latestStartNs = latestStartNs;
      this.starter = starter;
      this.onRefused = onRefused;
    }

    void setEvent(RunningEvent started) {
      Objects.requireNonNull(slot).setEvent(started);
    }

    /**
     * Reports that the event continues on {@code shard}, which has the contended {@code context}.
     */
    void recordHandDown(int shard, ContextKey context) {
      window.recordHandDown(Objects.requireNonNull(slot), shard, context);
      scheduleStart();
    }

    boolean isWindowCongested() {
      return window.isCongested();
    }

    /** Reports, once, that the event has ended. */
    void releaseTicket() {
      totalByteCount -= byteCount;
      leader.getMemory().addRequestBytes(-byteCount);
      if (slot != null) {
        window.removeSlot(slot);
        scheduleStart();
      }
    }
  }

  private final LeaderTerm leader;
  private final Kind kind;
  private final EventWindow window;
  private final Backlog<Ticket> queue = new Backlog<>();
  private final Counters.Counter queuedCounter;
  private final Counters.Counter refusalCounter;
  private @Nullable EventOutcome refusal;

  /** No queued event expires before this. */
  private long nextExpiryNs = Long.MAX_VALUE;

  private long totalByteCount;
  private boolean isStartScheduled;

  AdmissionQueue(LeaderTerm leader, Kind kind) {
    this.leader = leader;
    this.kind = kind;
    this.window =
        new EventWindow(
            leader,
            new WindowCapacity(kind.minWindowEvents, kind.initialWindowEvents),
            /* keepsWaitingEvents= */ kind == Kind.CONTEXT);
    this.queuedCounter = leader.getEnvironment().counters().getCounter("admission.queued_events");
    this.refusalCounter =
        leader.getEnvironment().counters().getCounter("admission.overload_refusals");
  }

  /**
   * Runs {@code starter} now or when its turn comes, or else passes a refusal to {@code onRefused}.
   */
  void admitEvent(
      int byteCount, long deadlineNs, Consumer<Ticket> starter, Consumer<EventOutcome> onRefused) {
    long nowNs = leader.getNowNs();
    // An event that starts with little time left is likely to take access and still be refused.
    long latestStartNs = nowNs + (deadlineNs - nowNs) / 2;
    Ticket ticket =
        new Ticket(byteCount + TICKET_OVERHEAD_BYTES, latestStartNs, starter, onRefused);
    boolean isWithinLimits = totalByteCount <= MAX_BYTES && queue.getSize() < MAX_QUEUED_EVENTS;
    boolean canStart = queue.isEmpty() && window.hasRoom();
    // The windows bound the small requests that start at once, so large ones cannot shut them out.
    isWithinLimits &=
        (canStart && byteCount <= SMALL_REQUEST_BYTES)
            || leader.getMemory().hasRoomForRequest(ticket.byteCount);
    if (!isWithinLimits || !(canStart || queue.tryAdd(ticket, nowNs))) {
      refuseTicket(ticket);
      return;
    }
    totalByteCount += ticket.byteCount;
    leader.getMemory().addRequestBytes(ticket.byteCount);
    if (canStart) {
      startEvent(ticket);
    } else {
      nextExpiryNs = Math.min(nextExpiryNs, latestStartNs);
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
    long nowNs = leader.getNowNs();
    window.updateCapacity(!queue.isEmpty());
    if (window.isCongested()) {
      queue.recordService(nowNs);
    }
    do {
      startQueuedEvents();
    } while (!queue.isEmpty() && window.evictEvents(queue.isOverloaded(nowNs)));
    while (queue.isFirstOverdue(nowNs)) {
      refuseQueuedTicket(queue.removeFirst(nowNs));
    }
    if (nowNs >= nextExpiryNs) {
      refuseExpiredEvents(nowNs);
    }
  }

  /** A resent or returned request joins the tail with little time left, so all are examined. */
  private void refuseExpiredEvents(long nowNs) {
    List<Ticket> expired = queue.removeMatching(ticket -> nowNs >= ticket.latestStartNs);
    nextExpiryNs =
        queue.stream().mapToLong(ticket -> ticket.latestStartNs).min().orElse(Long.MAX_VALUE);
    expired.forEach(this::refuseQueuedTicket);
  }

  private void refuseQueuedTicket(Ticket ticket) {
    ticket.releaseTicket();
    refuseTicket(ticket);
  }

  private void refuseTicket(Ticket ticket) {
    if (refusal == null) {
      refusal =
          EventOutcome.createRefusal(
              RefusalCause.ADMISSION_QUEUE.createRefusal(
                  kind.refusalFormat.formatted(leader.getShard())));
    }
    refusalCounter.increment();
    ticket.onRefused.accept(refusal);
  }

  private void scheduleStart() {
    if (!queue.isEmpty() && !isStartScheduled) {
      isStartScheduled = true;
      leader.runBeforeFlush(this::startQueuedEvents);
    }
  }

  private void startQueuedEvents() {
    isStartScheduled = false;
    long nowNs = leader.getNowNs();
    while (!queue.isEmpty() && window.hasRoom()) {
      startEvent(queue.removeFirst(nowNs));
    }
  }

  private void startEvent(Ticket ticket) {
    ticket.slot = window.addSlot();
    ticket.starter.accept(ticket);
  }
}
