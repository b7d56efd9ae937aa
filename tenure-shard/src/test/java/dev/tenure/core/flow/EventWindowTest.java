package dev.tenure.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.MemoryAccount;
import dev.tenure.core.environment.ProcessTally;
import dev.tenure.core.environment.VirtualClock;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class EventWindowTest {
  private static final FlowLimits LIMITS = FlowLimits.DEFAULT;
  private static final TestEvent RUNNING = new TestEvent(null, false);
  private static final TestEvent DECIDED = new TestEvent(null, true);
  private static final TestEvent SILENT = new TestEvent(Stall.ofSilentShard(1), false);

  private record TestEvent(
      @Nullable Stall findStall,
      boolean isDecided,
      int deferringShard,
      List<BooleanSupplier> resumeConditions)
      implements AdmittedEvent {
    TestEvent(@Nullable Stall stall, boolean isDecided) {
      this(stall, isDecided, -1, List.of());
    }

    @Override
    public @Nullable ContextKey findAwaitedContext() {
      return findStall == null ? null : findStall.awaitedContext();
    }

    @Override
    public boolean awaitsOnlyConfirmation() {
      return false;
    }

    @Override
    public int findDeferringShard() {
      return deferringShard;
    }

    @Override
    public void setResumeCondition(BooleanSupplier tryResume) {
      resumeConditions.add(tryResume);
    }

    @Override
    public void refuseEvent(Refusal refusal) {
      throw new AssertionError("unexpected " + refusal);
    }
  }

  private final TestEvent deferred = new TestEvent(null, false, 1, new ArrayList<>());
  private boolean isLeaderLost;
  private boolean isLimiting;
  private long cpuNs;
  private final VirtualClock clock =
      new VirtualClock(0) {
        @Override
        public long getCpuTimeNs() {
          return cpuNs;
        }
      };
  private final Ticker ticker = new Ticker(clock, _ -> false);
  private final EventWindow window = new EventWindow(new TestHost(), /* isForHandDowns= */ false);
  private final List<EventWindow.Slot> slots = new ArrayList<>();

  @Test
  void lateWaitersOfAFewContextsDoNotShrinkIt() {
    startEvents(128, index -> createWaiter(index % 11));

    runTicks(10, 0, 0);

    assertThat(measureCapacity()).isEqualTo(LIMITS.idleWindowEvents());
  }

  @Test
  void shortWaitsAtManyContextsDoNotShrinkIt() {
    startEvents(128, EventWindowTest::createWaiter);

    runTicks(3, 0, 0);

    assertThat(measureCapacity()).isEqualTo(LIMITS.idleWindowEvents());
  }

  @Test
  void lateWaitersOfManyContextsShrinkItUntilEventsFinishAgain() {
    startEvents(128, EventWindowTest::createWaiter);
    runTicks(40, 0, 0);
    assertThat(measureCapacity()).isEqualTo(LIMITS.minWindowEvents());

    for (int round = 0; round < 80; round++) {
      runTicks(1, 0, 0);
      measureCapacity();
    }

    assertThat(measureCapacity()).isEqualTo(LIMITS.idleWindowEvents());
  }

  @Test
  void lateWaitersDoNotShrinkItWhileYoungerEventsFinish() {
    startEvents(40, EventWindowTest::createWaiter);
    runTicks(3, 0, 0);
    for (int count = 0; count < 60; count++) {
      window.removeSlot(window.addSlot(clock.getNowNs()), clock.getNowNs());
    }

    runTicks(2, 0, 0);

    assertThat(measureCapacity()).isEqualTo(LIMITS.idleWindowEvents());
  }

  @Test
  void busyLoopKeepsTheEventsThatItRunsAndAddsOneForEachWindowOfThem() {
    startEvents(30, _ -> RUNNING);
    runTicks(5, 30, 45);
    assertThat(measureCapacity()).isEqualTo(30);

    startEvents(30, _ -> RUNNING);
    runTicks(1, 30, 45);

    assertThat(measureCapacity()).isEqualTo(31);
  }

  @Test
  void loopAtTheDelayThatSendersMaintainAddsOneEventForEveryFour() {
    startEvents(32, _ -> RUNNING);
    runTicks(5, 12, 27);
    assertThat(measureCapacity()).isEqualTo(32);

    startEvents(32, _ -> RUNNING);
    runTicks(1, 12, 27);

    assertThat(measureCapacity()).isEqualTo(40);
  }

  @Test
  void shortStallsOfAnIdleLoopDoNotShrinkIt() {
    startEvents(30, _ -> RUNNING);

    runTicks(10, 20, 1);

    assertThat(measureCapacity()).isEqualTo(LIMITS.idleWindowEvents());
  }

  @Test
  void repeatedPausesOfAnIdleLoopDoNotShrinkIt() {
    startEvents(128, _ -> RUNNING);

    runTicks(20, 60, 0);

    assertThat(measureCapacity()).isEqualTo(LIMITS.idleWindowEvents());
  }

  @Test
  void oneLongIterationDoesNotShrinkItButRepeatedOnesDo() {
    startEvents(128, _ -> RUNNING);
    runTicks(1, 300, 315);
    assertThat(window.isCongested(clock.getNowNs())).isFalse();

    runTicks(20, 60, 75);

    assertThat(measureCapacity()).isEqualTo(LIMITS.minSaturatedEvents());
  }

  @Test
  void growsWhileItLimitsEventsThatQueueNowhereAndReturnsOnceUnused() {
    isLimiting = true;
    for (int round = 0; round < 4; round++) {
      measureCapacity();
      runTicks(1, 0, 0);
    }
    assertThat(measureCapacity()).isGreaterThan(4 * LIMITS.idleWindowEvents());

    isLimiting = false;
    for (int round = 0; round < 60; round++) {
      measureCapacity();
      runTicks(1, 0, 0);
    }

    assertThat(measureCapacity()).isEqualTo(LIMITS.idleWindowEvents());
  }

  @Test
  void doesNotGrowWhileItsEventsWaitForAccessOrASendWindow() {
    isLimiting = true;
    for (TestEvent waiter : List.of(createWaiter(0), deferred)) {
      measureCapacity();
      startEvents(128, index -> index % 4 == 0 ? waiter : RUNNING);
      runTicks(1, 0, 0);

      assertThat(measureCapacity()).isEqualTo(LIMITS.idleWindowEvents());
    }
  }

  @Test
  void eventsOfAFailedShardLeaveTheWindowOfABusyLoop() {
    isLeaderLost = true;
    startEvents(128, index -> index < 28 ? SILENT : RUNNING);
    runTicks(5, 20, 35);

    assertThat(countEvictions()).isEqualTo(28);
  }

  @Test
  void thousandsOfEventsOfASilentOrSlowShardLeaveRoomForOthers() {
    for (int round = 0; round < 50; round++) {
      assertThat(startEvents(128, index -> index % 2 == 0 ? SILENT : deferred)).isEqualTo(128);
      window.evictEvents(clock.getNowNs());
    }

    assertThat(startEvents(Integer.MAX_VALUE, _ -> RUNNING)).isEqualTo(128);
  }

  @Test
  void parkedEventDoesNotResumeWhileTheWindowThrashes() {
    startEvents(1, _ -> deferred);
    window.evictEvents(clock.getNowNs());
    BooleanSupplier tryResume = deferred.resumeConditions().getFirst();
    startEvents(128, EventWindowTest::createWaiter);
    runTicks(10, 0, 0);
    assertThat(tryResume.getAsBoolean()).isFalse();

    slots.subList(1, slots.size()).forEach(slot -> window.removeSlot(slot, clock.getNowNs()));

    assertThat(tryResume.getAsBoolean()).isTrue();
  }

  @Test
  void noEventStartsWhileATickIsLate() {
    ticker.requestTick();

    clock.pauseFor(70);

    assertThat(window.hasRoom()).isFalse();
    assertThat(ticker.wasLatelySaturated()).isTrue();
  }

  @Test
  void onlyTheFirstWaitersOfAContextKeepTheirSlots() {
    startEvents(128, _ -> createWaiter(0));

    assertThat(countEvictions()).isEqualTo(128 - LIMITS.minWindowEvents());
  }

  @Test
  void eventsOfASilentShardLeaveAtOnceAndSlowOnesAfter100Ms() {
    startEvents(128, index -> index < 28 ? SILENT : RUNNING);
    assertThat(window.evictEvents(clock.getNowNs())).isTrue();
    assertThat(startEvents(128, _ -> RUNNING)).isEqualTo(28);

    runTicks(6, 0, 0);
    assertThat(countEvictions()).isZero();
    runTicks(1, 0, 0);
    assertThat(countEvictions()).isEqualTo(128);
  }

  @Test
  void busyLoopReplacesOnlyDecidedEventsUntilTheOthersAreTwoSecondsOld() {
    startEvents(128, index -> List.of(SILENT, RUNNING, RUNNING, DECIDED).get(index % 4));
    runTicks(5, 20, 35);
    assertThat(countEvictions()).isEqualTo(32);

    runTicks(53, 20, 35);

    assertThat(countEvictions()).isEqualTo(96);
  }

  private static TestEvent createWaiter(int contextIndex) {
    return new TestEvent(new Stall(1, new ContextKey(300, "c" + contextIndex)), false);
  }

  /** Returns how many of {@code maxCount} events the window had room for. */
  private int startEvents(int maxCount, IntFunction<TestEvent> events) {
    int count = 0;
    while (count < maxCount && window.hasRoom()) {
      slots.add(window.addSlot(clock.getNowNs()));
      window.setEvent(slots.getLast(), events.apply(count++));
    }
    return count;
  }

  /** Finishes all events, and then as many as the window admits at once. */
  private int measureCapacity() {
    finishEvents();
    int capacity = startEvents(Integer.MAX_VALUE, _ -> RUNNING);
    finishEvents();
    return capacity;
  }

  private void finishEvents() {
    slots.forEach(slot -> window.removeSlot(slot, clock.getNowNs()));
    slots.clear();
  }

  /** Evicts events from the full window, and fills it again. */
  private int countEvictions() {
    window.evictEvents(clock.getNowNs());
    return startEvents(Integer.MAX_VALUE, _ -> RUNNING);
  }

  private void runTicks(int tickCount, long latenessMs, long cpuMs) {
    for (int count = 0; count < tickCount; count++) {
      ticker.requestTick();
      cpuNs += TimeUnit.MILLISECONDS.toNanos(cpuMs);
      clock.pauseFor(TimeUnit.NANOSECONDS.toMillis(LIMITS.tickIntervalNs()) + latenessMs);
      clock.runFor(0);
      window.updateCapacity(clock.getNowNs(), isLimiting);
    }
  }

  private final class TestHost implements FlowHost {
    private final MemoryAccount account =
        new MemoryAccount(new ProcessTally(new AtomicLong()), 1 << 30);

    @Override
    public MemoryAccount getEventAccount() {
      return account;
    }

    @Override
    public int getShard() {
      return 0;
    }

    @Override
    public Environment getEnvironment() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Ticker getTicker() {
      return ticker;
    }

    @Override
    public void runBeforeFlush(Runnable task) {
      clock.runBeforeFlush(task);
    }

    @Override
    public boolean hasRoomForRequest(long byteCount) {
      return true;
    }

    @Override
    public void addRequestBytes(long byteCount) {}

    @Override
    public boolean hasShardFailed(int shard) {
      return isLeaderLost || !ticker.wasLatelyBusy();
    }

    @Override
    public boolean isShardBacklogged(int shard) {
      return true;
    }

    @Override
    public Refusal createStallRefusal(Stall stall) {
      throw new UnsupportedOperationException();
    }
  }
}
