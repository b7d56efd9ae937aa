package dev.tenure.core.admission;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventEnd;
import dev.tenure.core.event.EventSpec;
import dev.tenure.core.request.Reply;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts a shard's follow-up events when they are due.
 *
 * <p>A follow-up's run deletes its own outbox unit, so it takes effect exactly once however often
 * it is started, by this leader or the next.
 */
public final class FollowUpScheduler {
  private static final int MAX_RUNNING_EVENTS = 256;
  private static final int MAX_DELAYED_EVENTS = 4096;
  private static final long RETRY_DELAY_NS = 1_000_000_000;

  /** The wall clock may jump, so it is read at least this often while a timer is pending. */
  private static final long MAX_SLEEP_MS = 1_000;

  private final LeaderTerm leader;
  private final EventCoordinator events;
  private final FollowUpRefusals refusals;

  /** The keys of the follow-ups that are running, or were refused and await their retry. */
  private final Set<byte[]> startedKeys = new TreeSet<>(UnitKeys.ORDER);

  private int runningCount;
  private boolean isScanScheduled;
  private Scheduler.@Nullable Cancellable wakeUp;

  public FollowUpScheduler(LeaderTerm leader, EventCoordinator events) {
    this.leader = leader;
    this.events = events;
    this.refusals = new FollowUpRefusals(leader);
    scheduleScan();
  }

  /** Looks for due follow-ups after the current task. */
  public void scheduleScan() {
    if (!isScanScheduled) {
      isScanScheduled = true;
      leader.scheduleTask(0, this::startDueEvents);
    }
  }

  private void startDueEvents() {
    isScanScheduled = false;
    if (wakeUp != null) {
      wakeUp.cancel();
    }
    long nowMs = leader.getEnvironment().scheduler().getWallClockMs();
    int limit =
        Math.min(startedKeys.size() - runningCount, MAX_DELAYED_EVENTS) + MAX_RUNNING_EVENTS;
    for (Unit unit :
        leader
            .getStore()
            .scanUnits(SystemContexts.OUTBOX, UnitKeys.MIN, UnitKeys.MAX, false, limit)) {
      long delayMs = new ByteReader(unit.key()).readLong() - nowMs;
      if (delayMs > 0) {
        wakeUp =
            leader.scheduleTask(
                TimeUnit.MILLISECONDS.toNanos(Math.min(delayMs, MAX_SLEEP_MS)), this::scheduleScan);
        return;
      }
      if (runningCount < MAX_RUNNING_EVENTS && startedKeys.add(unit.key())) {
        startEvent(unit.key());
      }
    }
  }

  private void startEvent(byte[] key) {
    runningCount++;
    leader.incrementCounter("outbox.started_events");
    events.startEvent(
        EventSpec.createInternal(EventInput.Origin.FOLLOW_UP, key, leader.getNowNs()),
        end -> {
          runningCount--;
          if (end instanceof EventEnd.Completed completed
              && completed.outcome().status() == Reply.Status.REFUSED) {
            refusals.reportRefusal(key, completed.outcome());
          }
          if (end instanceof EventEnd.Completed completed && completed.isLogged()) {
            startedKeys.remove(key);
          } else {
            leader.scheduleTask(
                RETRY_DELAY_NS,
                () -> {
                  startedKeys.remove(key);
                  scheduleScan();
                });
          }
          scheduleScan();
        });
  }
}
