package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins which code gets escrow. {@link DifferentialTest} checks that the guards are safe. */
class EscrowInferenceTest {
  private static SubjectDriver loadQuota(String body) {
    return SubjectDriver.ofMembers(
        """
        int used = 3; int limit = 10; long balance = 100; String text;
        final Set<String> roster = new HashSet<>(List.of("a", "b", "c"));
        public void run() { %s }
        public int getUsed() { return used; }
        int getRemaining() { return limit - getUsed(); }
        boolean isFull() { return getRemaining() <= 0; }
        static void requireBelow(long value, long bound) { if (value >= bound) throw new IllegalStateException(); }
        public void release() { used--; }
        """
            .formatted(body));
  }

  /** Plans twice, since the first run teaches the node which fields are added to. */
  private static SubjectDriver.Plan planRun(SubjectDriver driver) {
    driver.planCall("run");
    return driver.planCall("run");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if (used >= limit) throw new IllegalStateException(); used++;",
        "if (limit <= used) throw new IllegalStateException(\"used: \" + used); used += 1;",
        "if (used == limit) return; used = used + 1;",
        "int next = used + 1; if (next > limit) return; used = next;",
        "if (++used > limit) throw new IllegalStateException();",
        "if (!isFull()) used++;",
        "requireBelow(getUsed(), limit); used = Math.addExact(used, 1);",
        "used = Math.min(used + 1, limit);",
        "Runnable task = () -> { if (used < limit) used++; }; task.run();"
      })
  void boundedIncrementTakesEscrow(String body) {
    SubjectDriver driver = loadQuota(body);
    SubjectDriver.Plan plan = planRun(driver);

    Claim claim = driver.findClaim(plan, "used").orElseThrow();
    assertThat(((Guard.Interval) claim.guard()).min()).isNegative();
    assertThat(((Guard.Interval) claim.guard()).max()).isEqualTo(9);
    assertThat(claim.effect()).isEqualTo(new Effect.Add(1));
    assertThat(driver.findClaim(plan, "limit").orElseThrow().getMode())
        .isEqualTo(AccessMode.SHARED);
  }

  @Test
  void collectionSizeTakesEscrow() {
    SubjectDriver driver =
        loadQuota(
            "if (roster.size() >= limit || roster.isEmpty()) throw new IllegalStateException(); roster.add(\"d\");");

    Claim claim = driver.findClaim(planRun(driver), "roster").orElseThrow();
    assertThat(claim.guard()).isEqualTo(new Guard.Interval(1, 9));
    assertThat(claim.effect()).isEqualTo(new Effect.Add(1));
  }

  @Test
  void withdrawalTakesEscrow() {
    SubjectDriver driver =
        loadQuota(
            "long amount = 30; if (balance < amount) throw new IllegalStateException(); balance -= amount;");

    Claim claim = driver.findClaim(planRun(driver), "balance").orElseThrow();
    assertThat(claim.guard()).isEqualTo(new Guard.Interval(30, Long.MAX_VALUE));
    assertThat(claim.effect()).isEqualTo(new Effect.Add(-30));
  }

  @Test
  void releaseFollowedByReservationHasAGuardAndNoEffect() {
    SubjectDriver driver =
        loadQuota("used--; if (used >= limit) throw new IllegalStateException(); used++;");

    Claim claim = driver.findClaim(planRun(driver), "used").orElseThrow();
    assertThat(((Guard.Interval) claim.guard()).max()).isEqualTo(10);
    assertThat(claim.effect()).isEqualTo(Effect.NONE);
  }

  @Test
  void guardExcludesOverflow() {
    SubjectDriver driver = loadQuota("used += 5;");

    assertThat(
            ((Guard.Interval) driver.findClaim(planRun(driver), "used").orElseThrow().guard())
                .max())
        .isEqualTo(Integer.MAX_VALUE - 5);
  }

  @Test
  void assignmentDoesNotReadTheField() {
    SubjectDriver driver = loadQuota("used = 7;");

    Claim claim = driver.findClaim(planRun(driver), "used").orElseThrow();
    assertThat(claim.guard()).isEqualTo(Guard.ANY);
    assertThat(claim.getMode()).isEqualTo(AccessMode.EXCLUSIVE);
  }

  @Test
  void otherUseMakesTheReadExactAndRecordsItsLine() {
    SubjectDriver driver = loadQuota("used++; text = \"seat \" + used;");

    assertThat(driver.findClaim(planRun(driver), "used").orElseThrow().getMode())
        .isEqualTo(AccessMode.EXCLUSIVE);
    assertThat(driver.findExactReadSite("used")).isEqualTo("app.Subject.run(Subject.java:3)");
  }

  @Test
  void resultOfTheEventIsReadExactly() {
    SubjectDriver driver = loadQuota("");
    driver.commitCall("release");

    assertThat(driver.findClaim(driver.planCall("getUsed"), "used").orElseThrow().guard())
        .isInstanceOf(Guard.Exact.class);
    assertThat(driver.findExactReadSite("used")).isEqualTo("app.Subject.getUsed(Subject.java:4)");
  }
}
