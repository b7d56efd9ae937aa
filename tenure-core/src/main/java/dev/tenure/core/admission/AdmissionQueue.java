package dev.tenure.core.admission;

import dev.tenure.core.commit.Backlog;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.request.Request;
import java.util.function.Consumer;

/**
 * Limits the events that a shard runs at once, queues the others, and refuses under overload.
 *
 * <p>A running event costs kilobytes here and at each participant, and a queued one only its
 * request. So a small <em>window</em> of events runs, which also bounds what all coordinators
 * together can send to one slow shard. An event leaves the window once it is old, so that those
 * that wait for a lock, a worker or a failover do not hold up the others.
 */
final class AdmissionQueue {
  private static final int WINDOW_EVENTS = 128;

  /** An event is in the window during the period in which it starts and the next. */
  private static final long PERIOD_NS = 125_000_000;

  private static final int MAX_QUEUED_EVENTS = 16_384;
  private static final long MAX_PAYLOAD_BYTES = 8L * Request.MAX_PAYLOAD_BYTES;

  /** One accepted event. */
  final class Ticket {
    private final int payloadLength;
    private final Consumer<Ticket> starter;
    private long sinceNs;

    private Ticket(int payloadLength, Consumer<Ticket> starter) {
      this.payloadLength = payloadLength;
      this.starter = starter;
    }

    /** Reports, once, that the started event has ended. */
    void releaseTicket() {
      runningCount--;
      payloadBytes -= payloadLength;
      long age = period - Math.floorDiv(sinceNs, PERIOD_NS);
      if (age == 0) {
        currentPeriodCount--;
      } else if (age == 1) {
        previousPeriodCount--;
      }
      if (!queue.isEmpty() && !isStartScheduled) {
        isStartScheduled = true;
        leader.runBeforeFlush(AdmissionQueue.this::startQueuedEvents);
      }
    }
  }

  private final LeaderTerm leader;
  private final Backlog<Ticket> queue = new Backlog<>();
  private final Counters.Counter queuedCounter;
  private final Counters.Counter refusalCounter;
  private final EventOutcome refusal;
  private int runningCount;
  private long payloadBytes;
  private long period;
  private int currentPeriodCount;
  private int previousPeriodCount;

  private boolean isStartScheduled;

  AdmissionQueue(LeaderTerm leader) {
    this.leader = leader;
    this.queuedCounter = leader.getEnvironment().counters().getCounter("admission.queued_events");
    this.refusalCounter =
        leader.getEnvironment().counters().getCounter("admission.overload_refusals");
    this.refusal =
        EventOutcome.createRefusal(
            "overloaded: shard " + leader.getShard() + " receives more events than it can finish");
  }

  /**
   * Runs {@code starter} now or when its turn comes, or returns false if the event has to be
   * refused.
   */
  boolean tryAdmit(byte[] payload, Consumer<Ticket> starter) {
    long nowNs = leader.getNowNs();
    Ticket ticket = new Ticket(payload.length, starter);
    boolean isWithinLimits =
        payloadBytes <= MAX_PAYLOAD_BYTES && queue.getSize() < MAX_QUEUED_EVENTS;
    boolean canStart = queue.isEmpty() && hasCapacity(nowNs);
    if (!isWithinLimits || !(canStart || queue.tryAdd(ticket, nowNs))) {
      refusalCounter.increment();
      return false;
    }
    payloadBytes += payload.length;
    if (canStart) {
      startEvent(ticket, nowNs);
      return true;
    }
    queuedCounter.increment();
    leader.requestTick();
    return true;
  }

  EventOutcome getRefusal() {
    return refusal;
  }

  boolean hasQueuedEvents() {
    return !queue.isEmpty();
  }

  void startQueuedEvents() {
    isStartScheduled = false;
    long nowNs = leader.getNowNs();
    while (!queue.isEmpty() && hasCapacity(nowNs)) {
      startEvent(queue.removeFirst(), nowNs);
    }
  }

  private boolean hasCapacity(long nowNs) {
    long elapsedPeriods = Math.floorDiv(nowNs, PERIOD_NS) - period;
    if (elapsedPeriods != 0) {
      period += elapsedPeriods;
      previousPeriodCount = elapsedPeriods == 1 ? currentPeriodCount : 0;
      currentPeriodCount = 0;
    }
    return currentPeriodCount + previousPeriodCount < WINDOW_EVENTS
        && runningCount < leader.getOptions().maxEventsInFlight();
  }

  private void startEvent(Ticket ticket, long nowNs) {
    runningCount++;
    currentPeriodCount++;
    ticket.sinceNs = nowNs;
    ticket.starter.accept(ticket);
  }
}
