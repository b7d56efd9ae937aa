package dev.tenure.core.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.VirtualClock;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which pairs of claims on one context conflict. Every counter is 0. */
class AccessTableTest implements Acquisition.Listener {
  private static final ContextKey CONTEXT = new ContextKey(1000, "c");
  private static final byte[] KEY = UnitKeys.createFieldKey(1);
  private static final Claim WRITE = new Claim(KEY, Guard.ANY, new Effect.Put(new byte[1]));
  private static final Claim EMPTY_RANGE =
      new Claim(
          UnitKeys.createFieldKey(0),
          Guard.ofRange(UnitKeys.createFieldKey(2), List.of()),
          Effect.NONE);

  private final UnitStore store = new UnitStore();
  private final VirtualClock clock = new VirtualClock(0);
  private final AccessTable table = new AccessTable(store, clock, new Counters());

  @Test
  void writeWaitsForTheReaderOfARangeThatContainsIt() {
    assertThat(isGranted(EMPTY_RANGE)).isTrue();
    assertThat(isGranted(new Claim(UnitKeys.createFieldKey(2), Guard.ANY, Effect.DELETE))).isTrue();
    assertThat(isGranted(WRITE)).isFalse();
  }

  @Test
  void rangeWaitsForAWriterWithinIt() {
    assertThat(isGranted(WRITE)).isTrue();
    assertThat(isGranted(EMPTY_RANGE)).isFalse();
  }

  @Test
  void rangeIsStaleAfterAnInsertion() {
    store.putValue(CONTEXT, KEY, new byte[1]);
    List<Correction> corrections = new ArrayList<>();
    new GuardValidator(store).validateClaims(createClaims(EMPTY_RANGE), corrections);

    assertThat(corrections).extracting(Correction::kind).containsExactly(Correction.Kind.RANGE);
  }

  @Test
  void escrowWaitsIfAHolderCouldFalsifyItsGuard() {
    assertThat(isGranted(createIncrement(100))).isTrue();
    assertThat(isGranted(createIncrement(0))).isFalse();
  }

  @Test
  void escrowWaitsIfItCouldFalsifyAHoldersGuard() {
    assertThat(isGranted(createIncrement(1))).isTrue();
    assertThat(isGranted(createIncrement(100))).isTrue();
    assertThat(isGranted(createIncrement(100))).isFalse();
  }

  @Test
  void requestThatAssumedAnotherLevelIsTurnedBackInsteadOfQueued() {
    assertThat(isGranted(WRITE)).isTrue();
    store.putValue(
        CONTEXT, UnitKeys.HEADER, new Header.Resident(CONTEXT.getClassId(), 5, 1).encode());

    assertThat(requestAccess(WRITE).isTurnedBack()).isTrue();
  }

  @Test
  void outcomeExcludesOnlyOtherClaimsOnTheSameOutcome() {
    byte[] otherKey = UnitKeys.createFieldKey(2);
    Acquisition first = requestOutcome(KEY);
    Acquisition other = requestOutcome(otherKey);
    Acquisition duplicate = requestOutcome(KEY);

    assertThat(first.getWait()).isNull();
    assertThat(other.getWait()).isNull();
    assertThat(duplicate.getWait()).isNotNull();
    other.releaseAccess();
    assertThat(table.isHeld(SystemContexts.OUTCOMES, KEY)).isTrue();
    assertThat(table.isHeld(SystemContexts.OUTCOMES, otherKey)).isFalse();
  }

  @Test
  void reviewOfALongQueueComparesNoUnchangedWaiters() {
    assertThat(isGranted(WRITE)).isTrue();
    for (int count = 0; count < 200; count++) {
      assertThat(isGranted(EMPTY_RANGE)).isFalse();
    }
    clock.runFor(1);
    long initialComparisonCount = table.waiterComparisonCount;
    table.reviewWaiters();
    clock.runFor(1);

    assertThat(table.waiterComparisonCount).isEqualTo(initialComparisonCount);
  }

  @Override
  public void onProgress() {}

  @Override
  public void onContention() {}

  private boolean isGranted(Claim claim) {
    return requestAccess(claim).getWait() == null;
  }

  private Acquisition requestAccess(Claim claim) {
    Acquisition acquisition = new Acquisition(table, this);
    acquisition.requestAccess(new Demand(List.of(createClaims(claim)), Demand.SHARED_RANK, true));
    return acquisition;
  }

  private Acquisition requestOutcome(byte[] key) {
    Claim claim = new Claim(key, Guard.ABSENT, new Effect.Put(new byte[0]));
    ContextClaims claims = new ContextClaims(0, SystemContexts.OUTCOMES, 0, List.of(claim));
    Acquisition acquisition = new Acquisition(table, this);
    acquisition.requestAccess(new Demand(List.of(claims), Demand.SHARED_RANK, true));
    return acquisition;
  }

  private static Claim createIncrement(long maxValue) {
    return new Claim(KEY, new Guard.Interval(0, maxValue), new Effect.Add(1));
  }

  private static ContextClaims createClaims(Claim claim) {
    return new ContextClaims(
        0, CONTEXT, 0, List.of(new Claim(UnitKeys.HEADER, Guard.ABSENT, Effect.NONE), claim));
  }
}
