package dev.tenure.core.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.VirtualClock;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the table with a pairwise check of all claims, under random requests and releases. */
class AccessModelTest {
  private static final int CONTEXT_COUNT = 3;
  private static final int STEP_COUNT = 5_000;

  private final VirtualClock clock = new VirtualClock(0);
  private final AccessTable table = new AccessTable(new UnitStore(), clock, new Counters());
  private final List<Holder> holders = new ArrayList<>();
  private final Set<Holder> awaitedHolders = new HashSet<>();

  private final class Holder implements Acquisition.Listener {
    final Acquisition acquisition = new Acquisition(table, this);
    final ContextClaims claims;
    final List<Claim> decodedClaims;

    Holder(ContextClaims claims) {
      this.claims = claims;
      this.decodedClaims = claims.claims();
    }

    boolean conflictsWith(Holder other) {
      return claims.context().equals(other.claims.context())
          && decodedClaims.stream()
              .anyMatch(claim ->
                  other.decodedClaims.stream()
                      .anyMatch(otherClaim ->
                          isBlocking(claim, otherClaim) || isBlocking(otherClaim, claim)));
    }

    @Override
    public void onProgress() {}

    @Override
    public void onAwaited() {
      awaitedHolders.add(this);
    }

    @Override
    public void onContention() {}
  }

  @ParameterizedTest
  @CsvSource({"6,false", "40,false", "250,false", "12,true", "60,true", "250,true"})
  void grantsExactlyTheRequestsThatConflictWithNoHolder(int keyCount, boolean hasCollections) {
    IntFunction<byte[]> keys =
        hasCollections ? AccessModelTest::createCollectionKey : AccessModelTest::createKey;
    Random random = new Random(keyCount);
    Set<Holder> expectedAwaitedHolders = new HashSet<>();
    int grantCount = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      // The number of holders rises and falls, so that indexes grow, shrink and are reused.
      while (holders.size() > random.nextInt(1 + step % 500)) {
        holders.remove(random.nextInt(holders.size())).acquisition.releaseAccess();
      }
      Holder next = new Holder(createClaims(random, keyCount, keys));
      List<Holder> blockers = holders.stream().filter(next::conflictsWith).toList();
      Demand demand = new Demand(List.of(next.claims), Demand.SHARED_RANK, true);

      assertThat(next.acquisition.isAccessFree(demand)).isEqualTo(blockers.isEmpty());
      next.acquisition.requestAccess(demand);
      assertThat(next.acquisition.getWait() == null).isEqualTo(blockers.isEmpty());
      if (blockers.isEmpty()) {
        holders.add(next);
        grantCount++;
      } else {
        next.acquisition.releaseAccess();
      }
      clock.runFor(0);
      expectedAwaitedHolders.addAll(blockers);
      assertThat(awaitedHolders.equals(expectedAwaitedHolders)).as("awaited holders").isTrue();
    }
    holders.forEach(holder -> holder.acquisition.releaseAccess());

    assertThat(grantCount).isBetween(STEP_COUNT / 20, STEP_COUNT - STEP_COUNT / 20);
    assertThat(table.getContextCount()).isZero();
  }

  @Test
  void contextThatIsNeverFreeForgetsReleasedUnits() {
    ContextKey context = new ContextKey(1000, "busy");
    for (int index = 0; index < STEP_COUNT; index++) {
      byte[] key = UnitKeys.createEntryPrefix(index);
      List<Claim> claims =
          List.of(
              new Claim(UnitKeys.HEADER, Guard.ABSENT, Effect.NONE),
              new Claim(key, Guard.ANY, new Effect.Put(new byte[1])));
      Holder next = new Holder(new ContextClaims(0, context, 0, claims));
      next.acquisition.requestAccess(new Demand(List.of(next.claims), Demand.SHARED_RANK, true));
      holders.add(next);
      if (holders.size() > 10) {
        holders.removeFirst().acquisition.releaseAccess();
      }

      assertThat(table.isHeld(context, key)).isTrue();
      assertThat(table.isHeld(context, UnitKeys.createEntryPrefix(index - 10))).isFalse();
      assertThat(Objects.requireNonNull(table.findContext(next.claims)).getIndexSize())
          .isLessThan(50);
    }
  }

  /** Returns whether {@code write} excludes {@code other}. No interval is near its bounds. */
  private static boolean isBlocking(Claim write, Claim other) {
    if (write.getMode() == AccessMode.SHARED) {
      return false;
    }
    int order = UnitKeys.compare(write.key(), other.key());
    if (other.guard() instanceof Guard.Range range) {
      return order >= 0 && UnitKeys.compare(write.key(), range.end()) < 0;
    }
    return order == 0
        && (write.getMode() == AccessMode.EXCLUSIVE || other.getMode() != AccessMode.ESCROW);
  }

  private static ContextClaims createClaims(Random random, int keyCount, IntFunction<byte[]> keys) {
    List<Claim> claims = new ArrayList<>();
    claims.add(new Claim(UnitKeys.HEADER, Guard.ABSENT, Effect.NONE));
    for (int index : random.ints(0, keyCount).distinct().limit(1 + random.nextInt(4)).toArray()) {
      byte[] key = keys.apply(index);
      claims.add(
          switch (random.nextInt(4)) {
            case 0 -> new Claim(key, Guard.ANY, new Effect.Put(new byte[1]));
            case 1 ->
                new Claim(key, new Guard.Interval(-STEP_COUNT, STEP_COUNT), new Effect.Add(1));
            default -> new Claim(key, Guard.ABSENT, Effect.NONE);
          });
      while (random.nextInt(5) == 0) {
        byte[] end = keys.apply(index + 1 + random.nextInt(3));
        claims.add(new Claim(key, Guard.ofRange(end, List.of()), Effect.NONE));
      }
    }
    claims.sort(Claim.KEY_ORDER);
    return new ContextClaims(
        0, new ContextKey(1000, "c" + random.nextInt(CONTEXT_COUNT)), 0, claims);
  }

  /** Returns ascending keys, so that ranges end inside, at the end of and beyond a collection. */
  private static byte[] createCollectionKey(int index) {
    byte[] prefix = UnitKeys.createEntryPrefix(index / 4);
    return index % 4 == 0 ? prefix : UnitKeys.concatenate(prefix, new byte[] {(byte) (index % 4)});
  }

  /** Some keys are too long for a pooled buffer. */
  private static byte[] createKey(int index) {
    return Arrays.copyOf(new byte[] {UnitKeys.ENTRIES[0], (byte) index}, index % 7 == 0 ? 60 : 2);
  }
}
