package dev.tenure.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.escrow.Counter;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which effects of a committed plan the coordinator applies to its cache of remote units. */
class CacheUpdateTest {
  private static final ContextKey CONTEXT = new ContextKey(1000, "c");
  private static final byte[] FIELD = UnitKeys.createFieldKey(1);
  private static final byte[] ENTRY = UnitKeys.getSuccessor(UnitKeys.createEntryPrefix(2));
  private static final int HOME_SHARD = CONTEXT.getHashShard(2);

  private final NodeState node = new NodeState(2, true, Long.MAX_VALUE);
  private final CounterProfiles profiles = new CounterProfiles();

  @BeforeEach
  void cacheContext() {
    cacheValue(UnitKeys.HEADER, new Header.Resident(1000, 1, 1).encode());
    cacheValue(FIELD, CounterCodec.encode(100));
  }

  @Test
  void assignmentIsApplied() {
    commitRun(units -> units.writeUnit(FIELD, CounterCodec.encode(7)));

    assertThat(getCachedCounter()).isEqualTo(7);
  }

  @Test
  void additionFarFromItsBoundsIsSkipped() {
    commitRun(units -> units.openCounter(FIELD).add(1));

    assertThat(getCachedCounter()).isEqualTo(100);
  }

  @Test
  void additionNearABoundIsApplied() {
    cacheValue(FIELD, CounterCodec.encode(3));

    commitRun(units -> {
      Counter counter = units.openCounter(FIELD);
      assertThat(counter.isPositive()).isTrue();
      counter.add(-1);
    });

    assertThat(getCachedCounter()).isEqualTo(2);
  }

  @Test
  void additionIsAppliedOnceTheFieldHasBeenReadExactly() {
    commitRun(units -> assertThat(units.openCounter(FIELD).readExact("a test")).isEqualTo(100));
    commitRun(units -> units.openCounter(FIELD).add(1));

    assertThat(getCachedCounter()).isEqualTo(101);
  }

  @Test
  void additionIsSkippedAfterAnExactReadOnTheCoordinatorsShard() {
    commitRun(
        HOME_SHARD,
        units -> assertThat(units.openCounter(FIELD).readExact("a test")).isEqualTo(100));
    commitRun(units -> units.openCounter(FIELD).add(1));

    assertThat(getCachedCounter()).isEqualTo(100);
  }

  @Test
  void assumedEntryIsSkipped() {
    assertThat(commitRun(CacheUpdateTest::addEntry).affectsCache()).isFalse();
  }

  @Test
  void cachedEntryIsApplied() {
    node.getCache().putValue(HOME_SHARD, CONTEXT, ENTRY, null);

    commitRun(CacheUpdateTest::addEntry);

    assertThat(node.getCache().findValue(HOME_SHARD, CONTEXT, ENTRY)).containsExactly(1);
  }

  private static void addEntry(ContextUnits units) {
    assertThat(units.isUnitPresentOrAssume(ENTRY, false)).isFalse();
    units.writeUnit(ENTRY, new byte[] {1});
  }

  private void cacheValue(byte[] key, byte[] value) {
    node.getCache().putValue(HOME_SHARD, CONTEXT, key, value);
  }

  private long getCachedCounter() {
    return CounterCodec.decode(node.getCache().findValue(HOME_SHARD, CONTEXT, FIELD));
  }

  private ContextClaims commitRun(Consumer<ContextUnits> run) {
    return commitRun(1 - HOME_SHARD, run);
  }

  private ContextClaims commitRun(int coordinatorShard, Consumer<ContextUnits> run) {
    PlanningView view = new PlanningView(node, coordinatorShard);
    try (RunScope scope = RunScope.openWithoutEvent(Long.MAX_VALUE);
        Transaction transaction = new Transaction(view, true, scope, profiles)) {
      run.accept(transaction.openContext(CONTEXT));
      ContextClaims claims = transaction.buildFootprint(true).contexts().getFirst();
      node.getCache().applyEffects(claims);
      return claims;
    }
  }
}
