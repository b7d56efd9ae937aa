package dev.tenure.core.event;

import dev.tenure.core.environment.EventTrace;
import dev.tenure.core.environment.EventTrace.Phase;
import dev.tenure.core.environment.Scheduler;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;

/** The time that an event has spent in each phase. Event loop only. */
final class EventTimeline {
  private final Scheduler clock;
  private final EventTrace trace;
  private final long arrivalNs;
  private Phase phase = Phase.QUEUEING;
  private long phaseStartNs;
  private long queueingNs;
  private long planningNs;
  private long preparingNs;
  private long waitingNs;
  private long replicatingNs;
  private long confirmingNs;
  private int planCount;

  /** Starts in the queueing phase, at {@code arrivalNs}. Later phases also go to {@code trace}. */
  EventTimeline(Scheduler clock, EventTrace trace, long arrivalNs) {
    this.clock = clock;
    this.trace = trace;
    this.arrivalNs = arrivalNs;
    this.phaseStartNs = arrivalNs;
  }

  void enterPhase(Phase next) {
    trace.enterPhase(next);
    if (next == Phase.PLANNING) {
      planCount++;
    }
    if (next != phase) {
      measurePhase();
      phase = next;
    }
  }

  /** Adds the time until now to the current phase, and returns the time since the arrival. */
  long measurePhase() {
    long nowNs = clock.getNowNs();
    long durationNs = nowNs - phaseStartNs;
    phaseStartNs = nowNs;
    switch (phase) {
      case QUEUEING -> queueingNs += durationNs;
      case PLANNING -> planningNs += durationNs;
      case PREPARING -> preparingNs += durationNs;
      case WAITING -> waitingNs += durationNs;
      case REPLICATING -> replicatingNs += durationNs;
      case CONFIRMING -> confirmingNs += durationNs;
      case HANDED_DOWN -> {} // A hand-down ends the event at this coordinator.
    }
    return nowNs - arrivalNs;
  }

  /** Returns the phases that took at least a millisecond, and the number of plans. */
  String describePhases() {
    StringJoiner text = new StringJoiner(", ");
    describePhase(Phase.QUEUEING, queueingNs, text);
    describePhase(Phase.PLANNING, planningNs, text);
    describePhase(Phase.PREPARING, preparingNs, text);
    describePhase(Phase.WAITING, waitingNs, text);
    describePhase(Phase.REPLICATING, replicatingNs, text);
    describePhase(Phase.CONFIRMING, confirmingNs, text);
    return text.add(planCount + (planCount == 1 ? " plan" : " plans")).toString();
  }

  private static void describePhase(Phase phase, long durationNs, StringJoiner text) {
    long durationMs = TimeUnit.NANOSECONDS.toMillis(durationNs);
    if (durationMs > 0) {
      text.add(phase.name().toLowerCase(Locale.ROOT) + " " + durationMs + " ms");
    }
  }
}
