package dev.tenure.core.flow;

import dev.tenure.core.environment.Counters;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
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
public final class AdmissionQueue {
  private static final FlowLimits LIMITS = FlowLimits.DEFAULT;
  private static final int TICKET_OVERHEAD_BYTES = 256;
  private static final int SMALL_REQUEST_BYTES = 2 << 10;

  /** One accepted event. */
  public final class Ticket {
    private final int byteCount;
    private final long latestStartNs;
    private final Consumer<Ticket> starter;
    private final Consumer<Refusal> onRefused;

    /** Set once the event has started. */
    private EventWindow.@Nullable Slot slot;

    private Ticket(
        int byteCount, long latestStartNs, Consumer<Ticket> starter, Consumer<Refusal> onRefused) {
      this.byteCount = byteCount;
      this.latestStartNs = latestStartNs;
      this.starter = starter;
      this.onRefused = onRefused;
    }

    public void setEvent(AdmittedEvent started) {
      window.setEvent(Objects.requireNonNull(slot), started);
    }

    /**
     * Reports that the event continues on {@code shard}, which has the contended {@code context}.
     */
    public void recordHandDown(int shard, ContextKey context) {
      window.recordHandDown(Objects.requireNonNull(slot), shard, context);
    }

    /** Reports, once, that the event has ended. */
    public void releaseTicket() {
      totalByteCount -= byteCount;
      host.addRequestBytes(-byteCount);
      if (slot != null) {
        window.removeSlot(slot, getNowNs());
        scheduleStart();
      }
    }
  }

  private final FlowHost host;
  private final String refusalReason;
  private final EventWindow window;
  private final Backlog<Ticket> queue = new Backlog<>();
  private final Counters.Counter queuedCounter;
  private final Counters.Counter refusalCounter;

  /** No queued event expires before this. */
  private long nextExpiryNs = Long.MAX_VALUE;

  private long totalByteCount;
  private boolean isStartScheduled;
  private boolean hasQueuedSinceTick;

  private AdmissionQueue(FlowHost host, boolean isForHandDowns, String refusalFormat) {
    this.host = host;
    this.refusalReason = refusalFormat.formatted(host.getShard());
    this.window = new EventWindow(host, isForHandDowns);
    this.queuedCounter = host.getEnvironment().counters().getCounter("admission.queued_events");
    this.refusalCounter =
        host.getEnvironment().counters().getCounter("admission.overload_refusals");
  }

  /** Creates a queue for a shard's own requests, which are mostly unrelated. */
  public static AdmissionQueue createForRequests(FlowHost host) {
    return new AdmissionQueue(
        host,
        /* isForHandDowns= */ false,
        "overloaded: shard %d receives more events than it can finish");
  }

  /**
   * Creates a queue for the events that other shards hand down. One context may have all its slots,
   * because starting more of its events would only lengthen their wait for access.
   */
  public static AdmissionQueue createForHandDowns(FlowHost host) {
    return new AdmissionQueue(
        host,
        /* isForHandDowns= */ true,
        "overloaded: a context on shard %d receives more events than it can finish");
  }

  /**
   * Runs {@code starter} now or when its turn comes, or else passes a refusal to {@code onRefused}.
   */
  public void admitEvent(
      int byteCount, long deadlineNs, Consumer<Ticket> starter, Consumer<Refusal> onRefused) {
    long nowNs = getNowNs();
    // An event that starts with little time left is likely to take access and still be refused.
    long latestStartNs = nowNs + (deadlineNs - nowNs) / 2;
    Ticket ticket =
        new Ticket(byteCount + TICKET_OVERHEAD_BYTES, latestStartNs, starter, onRefused);
    boolean isWithinLimits =
        totalByteCount <= LIMITS.maxRequestBytes() && queue.getSize() < LIMITS.maxQueuedEvents();
    boolean canStart = queue.isEmpty() && window.hasRoom();
    // The windows bound the small requests that start at once, so large ones cannot shut them out.
    isWithinLimits &=
        (canStart && byteCount <= SMALL_REQUEST_BYTES) || host.hasRoomForRequest(ticket.byteCount);
    if (!isWithinLimits || !(canStart || queue.tryAdd(ticket, nowNs))) {
      refuseTicket(ticket);
      return;
    }
    totalByteCount += ticket.byteCount;
    host.addRequestBytes(ticket.byteCount);
    if (canStart) {
      startEvent(ticket);
    } else {
      nextExpiryNs = Math.min(nextExpiryNs, latestStartNs);
      hasQueuedSinceTick = true;
      queuedCounter.increment();
      host.getTicker().requestTick();
    }
  }

  /** Returns for how long the oldest queued event has waited, or 0 if there is none. */
  public long getWaitNs() {
    return queue.getWaitNs(getNowNs());
  }

  public boolean hasQueuedEvents() {
    return !queue.isEmpty();
  }

  /** Replaces the stalled and the old events in the window by queued ones. Called on every tick. */
  public void reviewWindow() {
    long nowNs = getNowNs();
    window.updateCapacity(nowNs, hasQueuedSinceTick || !queue.isEmpty());
    hasQueuedSinceTick = false;
    if (window.isCongested(nowNs)) {
      // A window that shrinks starts nothing, but that is overload and no failover.
      queue.recordCongestion(nowNs);
    }
    while (queue.isFirstOverdue(nowNs)) {
      refuseQueuedTicket(queue.removeFirst(nowNs));
    }
    do {
      startQueuedEvents();
    } while (!queue.isEmpty() && window.evictEvents(nowNs));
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
    refusalCounter.increment();
    ticket.onRefused.accept(
        queue.addRetryAfter(RefusalCause.ADMISSION_QUEUE.createRefusal(refusalReason), getNowNs()));
  }

  private void scheduleStart() {
    if (!queue.isEmpty() && !isStartScheduled) {
      isStartScheduled = true;
      host.runBeforeFlush(this::startQueuedEvents);
    }
  }

  private void startQueuedEvents() {
    isStartScheduled = false;
    long nowNs = getNowNs();
    while (!queue.isEmpty() && window.hasRoom()) {
      startEvent(queue.removeFirst(nowNs));
    }
  }

  private long getNowNs() {
    return host.getEnvironment().scheduler().getNowNs();
  }

  private void startEvent(Ticket ticket) {
    ticket.slot = window.addSlot(getNowNs());
    ticket.starter.accept(ticket);
  }
}
