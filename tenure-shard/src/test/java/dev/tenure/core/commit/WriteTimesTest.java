package dev.tenure.core.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.access.Demand;
import dev.tenure.core.environment.VirtualClock;
import dev.tenure.core.replication.Replica;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.store.ReplicatedStore;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteTimesTest implements Replica, ReplicatedStore.LeadershipListener {
  private static final int CONTEXT_COUNT = 3_000;
  private static final int UNIT_COUNT = 200_000;
  private static final long START_US = 1_700_000_000_000_000L;
  private static final long MAX_AGE_US = EventInput.MAX_FOLLOW_UP_DURATION_NS / 1_000;

  /** With the entries of their contexts, the units of this many writes fit in one generation. */
  private static final int RECENT_WRITE_COUNT = 20_000;

  private WriteTimes times;

  @BeforeEach
  void startTerm() {
    new ReplicatedStore(new VirtualClock(0), this).onLeadershipAcquired(this, 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 10_000, 5_000_000})
  void boundsEveryWriteAndIsExactForRecentOnes(long intervalUs) {
    Random random = new Random(intervalUs);
    int[] unitsByStep = new int[150_000];
    long[] timesByUnit = new long[UNIT_COUNT];
    int recentCount = (int) Math.min(RECENT_WRITE_COUNT, MAX_AGE_US / intervalUs);
    for (int step = 0; step < unitsByStep.length; step++) {
      int unit = random.nextInt(UNIT_COUNT);
      unitsByStep[step] = unit;
      timesByUnit[unit] = START_US + step * intervalUs;
      times.recordWrites(createDemand(unit, Effect.DELETE, timesByUnit[unit]));

      int anyUnit = unitsByStep[random.nextInt(step + 1)];
      assertThat(isValid(anyUnit, timesByUnit[anyUnit])).isFalse();
      int recentUnit = unitsByStep[step - random.nextInt(Math.min(step + 1, recentCount))];
      assertThat(isValid(recentUnit, timesByUnit[recentUnit] + 1)).isTrue();
    }
  }

  @Test
  void writerOfAHeaderFollowsEveryWriteToItsContext() {
    times.recordWrites(createDemand(7, Effect.DELETE, START_US));
    List<ContextClaims> deletion =
        List.of(createClaims(7, List.of(new Claim(UnitKeys.HEADER, Guard.ANY, Effect.DELETE))));

    assertThat(times.validateTime(new Demand(deletion, 0, true, START_US))).isNotNull();
    assertThat(times.validateTime(new Demand(deletion, 0, true, START_US + 1))).isNull();
    assertThat(isValid(7 + CONTEXT_COUNT, START_US - 1)).isTrue();
  }

  @Test
  void readerOfAStandingCopyFollowsItsCreation() {
    times.recordWrites(createCopyDemand(1, new Effect.Put(new byte[1]), START_US));
    assertThat(times.validateTime(createCopyDemand(1, Effect.NONE, START_US))).isNotNull();
    assertThat(times.validateTime(createCopyDemand(1, Effect.NONE, START_US + 1))).isNull();
    assertThat(times.validateTime(createCopyDemand(2, Effect.NONE, START_US))).isNull();
  }

  @Override
  public void onLeadershipAcquired(ShardLog log, long term) {
    times = new WriteTimes(log);
  }

  @Override
  public void onLeadershipLost() {}

  @Override
  public void appendEntry(byte[] buffer, int length) {}

  @Override
  public void confirmLeadership(Runnable callback) {}

  @Override
  public void resignLeadership() {}

  private boolean isValid(int unit, long timeUs) {
    return times.validateTime(createDemand(unit, Effect.NONE, timeUs)) == null;
  }

  private static Demand createDemand(int unit, Effect effect, long timeUs) {
    List<Claim> claims =
        List.of(
            new Claim(UnitKeys.HEADER, Guard.PRESENT, Effect.NONE),
            new Claim(UnitKeys.createFieldKey(unit), Guard.PRESENT, effect));
    return new Demand(List.of(createClaims(unit, claims)), Demand.SHARED_RANK, true, timeUs);
  }

  private static ContextClaims createClaims(int unit, List<Claim> claims) {
    return new ContextClaims(0, new ContextKey(1000, "c" + unit % CONTEXT_COUNT), 0, claims);
  }

  private static Demand createCopyDemand(int unit, Effect effect, long timeUs) {
    List<Claim> claims = List.of(new Claim(UnitKeys.createFieldKey(unit), Guard.ANY, effect));
    return new Demand(
        List.of(new ContextClaims(0, SystemContexts.STANDING_COPIES, 0, claims)),
        Demand.SHARED_RANK,
        true,
        timeUs);
  }
}
