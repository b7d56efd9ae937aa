package dev.tenure.core.admission;

import dev.tenure.RefusalCode;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ShardMessage.FollowUpHandBack;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventEnd;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.event.EventRefusals;
import dev.tenure.core.event.EventSpec;
import dev.tenure.core.event.RunningEvent;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.flow.Stall;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.OutboxKeys;
import dev.tenure.core.unit.OutboxKeys.StreamId;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts a shard's follow-up events in order of their due time.
 *
 * <p>A follow-up's run deletes its own outbox unit, so it takes effect exactly once however often
 * it is started, by this leader or the next. The next follow-up of its {@linkplain OutboxKeys
 * stream} starts after that deletion, and so follows it in the log.
 *
 * <p>Two kinds of follow-up leave the running ones, so that they delay no others. One that stalls
 * like an earlier one is <i>suspended</i>. One that overruns a small step budget waits for one of
 * the {@link LongRunSlots}, and becomes a dead letter if it overruns there too. Nor do the {@link
 * FollowUpHandDowns} count as running, and those beyond their limit are suspended.
 *
 * <p>A stream that finds the storage or a backlog full joins the {@link ParkedStreams}, and so does
 * any that has to wait while many others do. So waiting work never hides later follow-ups.
 */
public final class FollowUpScheduler {
  private static final int MAX_RUNNING_EVENTS = 256;

  /** Beyond this many streams, those that have to wait are parked. */
  private static final int MAX_TRACKED_STREAMS = 2_048;

  private static final long SHORT_RUN_STEPS = 1 << 20;
  private static final long RETRY_DELAY_NS = 1_000_000_000;
  private static final long STALL_CHECK_INTERVAL_NS = 50_000_000;

  /** Endless code that reads frequently written state never has valid reads at its time limit. */
  private static final int MAX_STALE_OVERRUNS = 16;

  /** The next try is exclusive, which is the last resort: its writers may miss their deadlines. */
  private static final int MAX_STARVED_TRIES = 2;

  /** The wall clock may jump, so it is read at least this often while a timer is pending. */
  private static final long MAX_SLEEP_MS = 500;

  /** A stream with due follow-ups. It is ready, running, suspended, delayed or awaiting a slot. */
  private static final class Stream {
    final StreamId id;
    final TreeSet<byte[]> batchPrefixes = new TreeSet<>(OutboxKeys.DUE_ORDER);

    /** The undecided run of its first follow-up. */
    @Nullable Run run;

    /** The stall that it has last met, until a run of it ends without a suspension. */
    @Nullable Stall stall;

    /** The key of its last follow-up to overrun a short run. */
    byte @Nullable [] longRunKey;

    /** How many long runs of that follow-up have reached the time limit with stale reads. */
    int staleOverrunCount;

    /** How many long tries of that follow-up have starved since the last exclusive one. */
    int starvedTryCount;

    /** Whether its last long run ended while it waited for a silent shard. */
    boolean wasLongRunStalled;

    /** The key of a follow-up that another shard has refused, and that runs here next. */
    byte @Nullable [] localKey;

    /** Whether that refusal was for its size, so that it is not handed down again. */
    boolean isTooLargeToHandDown;

    /** The sweep that has resumed it, if it was parked. */
    ParkedStreams.@Nullable Sweep sweep;

    Stream(StreamId id) {
      this.id = id;
    }

    /** Returns whether earlier tries of the follow-up {@code key} decide how it runs next. */
    boolean hasHistory(byte[] key) {
      return Arrays.equals(key, longRunKey)
          || (isTooLargeToHandDown && Arrays.equals(key, localKey));
    }
  }

  /** One try at a follow-up. */
  private static final class Run {
    final Stream stream;
    final byte[] key;
    final boolean isLong;
    boolean isStoringDeadLetter;
    boolean isHandedDown;
    boolean isWaitingForSilentShard;
    @Nullable RunningEvent event;
    @Nullable Stall suspension;

    Run(Stream stream, byte[] key, boolean isLong) {
      this.stream = stream;
      this.key = key;
      this.isLong = isLong;
    }
  }

  private final LeaderTerm leader;
  private final EventCoordinator events;
  private final LongRunSlots longRunSlots;
  private final FollowUpRefusals refusals;
  private final OutboxCursor cursor;
  private final FollowUpHandDowns handDowns;
  private final TimerSweeper timerSweeper;
  private final Map<StreamId, Stream> streams = new HashMap<>();
  private final ArrayDeque<Stream> readyStreams = new ArrayDeque<>();
  private final SuspensionQueues<Stream> suspendedStreams;
  private final ParkedStreams parkedStreams;

  /** In order of starting. */
  private final Set<Run> runs = new LinkedHashSet<>();

  private int heldSlotCount;
  private boolean isScanScheduled;
  private boolean isClosed;
  private Scheduler.@Nullable Cancellable wakeUp;

  public FollowUpScheduler(LeaderTerm leader, EventCoordinator events, LongRunSlots longRunSlots) {
    this.leader = leader;
    this.events = events;
    this.longRunSlots = longRunSlots;
    this.refusals = new FollowUpRefusals(leader);
    this.cursor = new OutboxCursor(leader.getStore());
    this.handDowns = new FollowUpHandDowns(leader, events);
    this.timerSweeper = new TimerSweeper(leader, events);
    this.suspendedStreams = new SuspensionQueues<>(leader, this::addReadyStream);
    this.parkedStreams = new ParkedStreams(leader, cursor, this::scheduleScan);
    scheduleScan();
  }

  /** Reports the {@code claims} on the outbox of an event that has just been applied. */
  public void onOutboxChanged(List<Claim> claims) {
    for (Claim claim : claims) {
      if (claim.effect() instanceof Effect.Put) {
        cursor.rewindTo(claim.key());
      } else if (claim.hasEffect()) {
        Stream stream = streams.get(OutboxKeys.getStreamId(claim.key()));
        if (stream != null && stream.run != null && Arrays.equals(stream.run.key, claim.key())) {
          advanceStream(stream);
        }
        handDowns.recordRemoval(claim.key());
      }
    }
    scheduleScan();
  }

  public void handleHandBack(int shard, FollowUpHandBack message) {
    handDowns.handleHandBack(shard, message);
  }

  public void onLeaderChanged(int shard) {
    handDowns.onLeaderChanged(shard);
  }

  /** Resends as time requires, and returns whether any follow-up is handed down. */
  public boolean checkTimeouts(long nowNs) {
    return handDowns.checkTimeouts(nowNs);
  }

  /** Ends the term. */
  public void close() {
    isClosed = true;
    longRunSlots.releaseSlots(heldSlotCount);
  }

  private void scheduleScan() {
    if (!isScanScheduled) {
      isScanScheduled = true;
      leader.scheduleTask(0, this::startDueEvents);
    }
  }

  private void startDueEvents() {
    isScanScheduled = false;
    timerSweeper.startIfNeeded();
    if (wakeUp != null) {
      wakeUp.cancel();
    }
    if (leader.isOutboxIncomplete()) {
      return; // A stream may lack its first follow-up. onOutboxChanged schedules the next scan.
    }
    long nowMs = leader.getEnvironment().clock().getTimeUs() / 1_000;
    if (readyStreams.size() < 2 * MAX_RUNNING_EVENTS) {
      parkedStreams.resumeBatches(nowMs, this::enqueueBatch);
    }
    enqueueDueBatches(nowMs);
    if (runs.size() >= MAX_RUNNING_EVENTS) {
      suspendStalledRuns();
    }
    for (int count = 0;
        count < MAX_RUNNING_EVENTS && runs.size() < MAX_RUNNING_EVENTS && !readyStreams.isEmpty();
        count++) {
      continueStream(readyStreams.remove(), false);
    }
    if (runs.size() >= MAX_RUNNING_EVENTS) {
      wakeUp = leader.scheduleTask(STALL_CHECK_INTERVAL_NS, this::scheduleScan);
      return;
    }
    enqueueDueBatches(nowMs);
    suspendedStreams.resumeUnconfirmed(MAX_RUNNING_EVENTS - runs.size() - readyStreams.size());
    byte[] timer = cursor.findNextTimer();
    if (!readyStreams.isEmpty()) {
      scheduleScan();
    } else if (timer != null) {
      long delayMs = Math.clamp(OutboxKeys.getDueMs(timer) - nowMs, 0, MAX_SLEEP_MS);
      wakeUp = leader.scheduleTask(TimeUnit.MILLISECONDS.toNanos(delayMs), this::scheduleScan);
    }
  }

  private void enqueueDueBatches(long nowMs) {
    for (int count = 0; readyStreams.size() < MAX_RUNNING_EVENTS; count++) {
      if (count == ParkedStreams.MAX_BATCHES_PER_TASK) {
        scheduleScan();
        return;
      }
      byte[] prefix = cursor.pollDueBatch(nowMs);
      if (prefix == null) {
        return;
      } else if (!parkedStreams.contains(OutboxKeys.getStreamId(prefix))) {
        enqueueBatch(prefix, /* sweep= */ null);
      }
    }
  }

  private void enqueueBatch(byte[] prefix, ParkedStreams.@Nullable Sweep sweep) {
    StreamId id = OutboxKeys.getStreamId(prefix);
    Stream stream = streams.get(id);
    if (stream == null) {
      stream = new Stream(id);
      stream.sweep = sweep;
      streams.put(id, stream);
      Scheduler scheduler = leader.getEnvironment().scheduler();
      enqueueStream(stream, OutboxKeys.isTimer(prefix) ? 0 : scheduler.drawReorderingDelayNs());
    }
    stream.batchPrefixes.add(prefix);
  }

  private void enqueueStream(Stream stream, long delayNs) {
    if (delayNs == 0) {
      readyStreams.add(stream);
      return;
    }
    leader.scheduleTask(delayNs, () -> addReadyStream(stream));
  }

  private void addReadyStream(Stream stream) {
    readyStreams.add(stream);
    scheduleScan();
  }

  /** Starts the first follow-up of {@code stream}, or forgets the stream if none is due. */
  private void continueStream(Stream stream, boolean holdsSlot) {
    byte[] key = null;
    while (key == null && !stream.batchPrefixes.isEmpty()) {
      key = cursor.findFirstKey(stream.batchPrefixes.first());
      if (key == null) {
        stream.batchPrefixes.removeFirst();
      }
    }
    if (key == null) {
      streams.remove(stream.id);
      replaceStall(stream, null);
      if (holdsSlot) {
        releaseSlot();
      }
    } else if (!holdsSlot && Arrays.equals(key, stream.longRunKey)) {
      longRunSlots.requestSlot(() -> acceptSlot(stream), stream.wasLongRunStalled);
    } else {
      leader.incrementCounter("outbox.started_events");
      long stepBudget = holdsSlot ? EventInput.MAX_FOLLOW_UP_STEPS : SHORT_RUN_STEPS;
      boolean canHandDown = !Arrays.equals(key, stream.localKey);
      boolean isExclusive =
          Arrays.equals(key, stream.longRunKey) && stream.starvedTryCount >= MAX_STARVED_TRIES;
      if (isExclusive) {
        stream.starvedTryCount = 0;
      }
      startRun(
          new Run(stream, key, holdsSlot),
          EventSpec.createFollowUp(key, stepBudget, leader.getNowNs(), isExclusive, canHandDown));
    }
  }

  private void startRun(Run run, EventSpec spec) {
    run.stream.run = run;
    runs.add(run);
    run.event = events.startEvent(spec, end -> handleEventEnd(run, spec, end));
    if (run.isLong) {
      checkLongRunStall(run);
    }
  }

  /**
   * Refuses {@code run} if two consecutive checks find it waiting for a silent shard, and another
   * follow-up can use its slot. A shard that has recovered counts as silent until it answers again.
   */
  private void checkLongRunStall(Run run) {
    if (!runs.contains(run)) {
      return;
    }
    RunningEvent event = Objects.requireNonNull(run.event);
    Stall stall = event.findStall();
    if (stall == null || !stall.isShardSilent()) {
      run.isWaitingForSilentShard = false;
    } else if (run.isWaitingForSilentShard && longRunSlots.hasUnstalledWaiter()) {
      event.refuseEvent(leader.getLinks().createStallRefusal(stall));
    } else {
      run.isWaitingForSilentShard = true;
    }
    leader.scheduleTask(STALL_CHECK_INTERVAL_NS, () -> checkLongRunStall(run));
  }

  private void handleEventEnd(Run run, EventSpec spec, EventEnd end) {
    if (isClosed) {
      return;
    }
    runs.remove(run);
    scheduleScan();
    if (end instanceof EventEnd.HandedDown target && run.stream.run == run) {
      replaceStall(run.stream, new Stall(target.shard(), target.context()));
      run.isHandedDown = true;
      if (handDowns.tryHandDown(
          run.key,
          spec.followUpStepBudget(),
          target,
          (outcome, hasOverrun) -> endRun(run, outcome, hasOverrun))) {
        return;
      }
      run.suspension = run.stream.stall;
    }
    endRun(
        run,
        end instanceof EventEnd.Completed completed ? completed.outcome() : null,
        run.event != null && run.event.hasOverrun());
  }

  /** Continues {@code stream}, whose running follow-up has left the outbox. */
  private void advanceStream(Stream stream) {
    stream.run = null;
    readyStreams.add(stream);
    if (stream.sweep != null) {
      stream.sweep.recordSuccess();
    }
    if (stream.stall != null) {
      // Each success resumes two, so the suspended streams drain at a growing rate.
      suspendedStreams.resumeFirst(stream.stall);
      replaceStall(stream, null);
    }
  }

  /** Resumes a successor for the previous stall, whose streams would otherwise stop draining. */
  private void replaceStall(Stream stream, @Nullable Stall stall) {
    if (stream.stall != null && !stream.stall.equals(stall)) {
      suspendedStreams.resumeFirst(stream.stall);
    }
    stream.stall = stall;
  }

  private void endRun(Run run, @Nullable EventOutcome outcome, boolean hasOverrun) {
    scheduleScan();
    Refusal refusal = outcome == null ? null : outcome.findRefusal();
    RefusalCause cause = refusal == null ? null : refusal.cause();
    if (run.isLong) {
      run.stream.wasLongRunStalled =
          run.isWaitingForSilentShard
              || cause == RefusalCause.SILENT_SHARD
              || cause == RefusalCause.NO_MAJORITY;
      releaseSlot();
    }
    Stream stream = run.stream;
    if (stream.run != run) {
      return;
    }
    stream.run = null;

    if (run.suspension != null) {
      Stall stall = run.suspension;
      if (streams.size() <= MAX_TRACKED_STREAMS
          || !tryParkStream(run, List.of(stall.shard(), stall.isShardSilent()))) {
        suspendedStreams.addLast(stall, stream);
      }
      return;
    }
    replaceStall(stream, null);
    boolean isStaleOverrun = cause == RefusalCause.STALE_OVERRUN;
    stream.starvedTryCount += cause == RefusalCause.STARVATION ? 1 : 0;
    if (hasOverrun && run.isLong) {
      storeDeadLetter(run, EventRefusals.OVERRUN.reason());
    } else if (isStaleOverrun && ++stream.staleOverrunCount >= MAX_STALE_OVERRUNS) {
      storeDeadLetter(
          run, EventRefusals.STALE_OVERRUN.reason() + ", in " + stream.staleOverrunCount + " runs");
    } else if (hasOverrun) {
      stream.longRunKey = run.key;
      stream.staleOverrunCount = 0;
      stream.starvedTryCount = 0;
      readyStreams.add(stream);
    } else if (refusal != null && switchShard(run, refusal)) {
      retryLater(run, refusal);
    } else if (refusal != null && isPermanent(refusal) && !run.isStoringDeadLetter) {
      storeDeadLetter(run, refusal.reason());
    } else if (refusal != null) {
      retryLater(run, refusal);
    } else {
      enqueueStream(stream, RETRY_DELAY_NS);
    }
  }

  private void retryLater(Run run, Refusal refusal) {
    refusals.reportRefusal(run.key, refusal);
    boolean shouldPark =
        refusal.getCode() == RefusalCode.STORAGE_FULL || streams.size() > MAX_TRACKED_STREAMS;
    // The reason names the subscription, and each backlog drains by itself.
    Object resource =
        refusal.cause() == RefusalCause.BACKLOG_FULL ? refusal.reason() : refusal.cause();
    if (!shouldPark || !tryParkStream(run, resource)) {
      enqueueStream(run.stream, RETRY_DELAY_NS);
    }
  }

  private boolean tryParkStream(Run run, Object resource) {
    if (run.stream.hasHistory(run.key)) {
      return false;
    }
    streams.remove(run.stream.id);
    parkedStreams.parkStream(run.stream.id, resource);
    return true;
  }

  /** Returns whether {@code refusal} is for the size of the plan, or a defect of the runtime. */
  private static boolean isPermanent(Refusal refusal) {
    return refusal.getCode() == RefusalCode.TOO_LARGE
        || refusal.getCode() == RefusalCode.INTERNAL_ERROR;
  }

  /**
   * Returns whether the next try runs on the other of this shard and the one that the follow-up was
   * handed to. Its size and its duration depend on which of its units are remote.
   */
  private static boolean switchShard(Run run, Refusal refusal) {
    Stream stream = run.stream;
    boolean isTooLarge = refusal.cause() == RefusalCause.FOOTPRINT_SIZE;
    if (run.isStoringDeadLetter || (isPermanent(refusal) && !isTooLarge)) {
      return false;
    }
    if (run.isHandedDown) {
      stream.localKey = run.key;
      stream.isTooLargeToHandDown = isTooLarge;
      return true;
    }
    if (Arrays.equals(run.key, stream.localKey) && !stream.isTooLargeToHandDown) {
      stream.localKey = null;
      return true;
    }
    return false;
  }

  private void storeDeadLetter(Run failed, String reason) {
    Run run = new Run(failed.stream, failed.key, false);
    run.isStoringDeadLetter = true;
    byte[] payload = SystemEvents.encodeStoreDeadLetter(run.key, reason);
    startRun(run, EventSpec.createInternal(EventInput.Origin.SYSTEM, payload, leader.getNowNs()));
  }

  /** Of the runs with one stall, keeps the oldest, whose success resumes the others. */
  private void suspendStalledRuns() {
    Set<Stall> stalls = new HashSet<>();
    for (Run run : List.copyOf(runs)) {
      RunningEvent event = Objects.requireNonNull(run.event);
      Stall stall = event.findStall();
      if (stall != null) {
        replaceStall(run.stream, stall);
        if (!stalls.add(stall)) {
          run.suspension = stall;
          event.refuseEvent(RefusalCause.ABORTED.createRefusal("suspended"));
        }
      }
    }
  }

  private boolean acceptSlot(Stream stream) {
    if (isClosed) {
      return false;
    }
    heldSlotCount++;
    leader.scheduleTask(0, () -> continueStream(stream, true));
    return true;
  }

  private void releaseSlot() {
    heldSlotCount--;
    longRunSlots.releaseSlots(1);
  }
}
