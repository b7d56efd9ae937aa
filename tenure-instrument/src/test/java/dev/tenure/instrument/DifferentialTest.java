package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.Guard;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plans generated methods on one state and validates the plan on another. Whenever the guards hold,
 * the outcome and the resulting state must be those of the unrewritten method on the second state.
 * The system property {@code tenure.differential.seeds} sets the number of programs.
 */
class DifferentialTest {
  private static final int METHOD_COUNT = 150;
  private static final int TRIAL_COUNT = 10_000;
  private static final List<CounterField> COUNTER_FIELDS =
      List.of(
          new CounterField("a", Integer.MIN_VALUE, Integer.MAX_VALUE),
          new CounterField("b", Integer.MIN_VALUE, Integer.MAX_VALUE),
          new CounterField("c", Long.MIN_VALUE, Long.MAX_VALUE),
          new CounterField("d", Long.MIN_VALUE, Long.MAX_VALUE),
          new CounterField("set", 0, 7));

  private record CounterField(String name, long min, long max) {
    /**
     * Favors small values, which comparisons distinguish, and values that are about to overflow.
     */
    long drawValue(SplittableRandom random) {
      return switch (random.nextInt(10)) {
        case 0 -> min + random.nextInt(4);
        case 1 -> max - random.nextInt(4);
        default -> Math.clamp(random.nextLong(-5, 8), min, max);
      };
    }
  }

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("tenure.differential.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void validatedPlansAgreeWithUnrewrittenCode(int seed) {
    Comparison comparison = new Comparison(seed, guard -> guard);

    assertThat(comparison.findDifference()).isEmpty();
    assertThat(comparison.staleEscrowCount)
        .as("plans that escrow kept valid on another value")
        .isGreaterThan(TRIAL_COUNT / 10);
  }

  @Test
  void detectsAnIntervalThatIsTooWideByOne() {
    UnaryOperator<Guard> plantedBug =
        guard ->
            guard instanceof Guard.Interval(long min, long max) && max < Long.MAX_VALUE / 2
                ? new Guard.Interval(min, max + 1)
                : guard;

    assertThat(new Comparison(0, plantedBug).findDifference()).isPresent();
  }

  @Test
  void detectsAMissingExactRead() {
    assertThat(
            new Comparison(0, guard -> guard instanceof Guard.Exact ? Guard.ANY : guard)
                .findDifference())
        .isPresent();
  }

  /** The trials of one generated program. */
  private static final class Comparison {
    private final SplittableRandom random;
    private final UnaryOperator<Guard> guardMutation;
    private final String members;
    private final SubjectDriver driver;
    private int staleEscrowCount;

    Comparison(int seed, UnaryOperator<Guard> guardMutation) {
      this.random = new SplittableRandom(seed);
      this.guardMutation = guardMutation;
      this.members = new ProgramGenerator(random).generateMembers(METHOD_COUNT);
      this.driver = SubjectDriver.ofMembers(members);
    }

    Optional<String> findDifference() {
      return IntStream.range(0, TRIAL_COUNT)
          .mapToObj(trial -> runTrial("method" + trial % METHOD_COUNT))
          .flatMap(Optional::stream)
          .findFirst();
    }

    private Optional<String> runTrial(String methodName) {
      Object[] arguments = {random.nextInt(-4, 8), random.nextLong(-4, 8)};
      Object[] staleValues =
          COUNTER_FIELDS.stream().map(field -> field.drawValue(random)).toArray();
      driver.commitCall("setState", staleValues);
      SubjectDriver.Plan plan = driver.planCall(methodName, arguments);
      Object[] currentValues = new Object[staleValues.length];
      boolean isEscrowStale = false;
      for (int index = 0; index < currentValues.length; index++) {
        CounterField field = COUNTER_FIELDS.get(index);
        Guard guard = driver.findClaim(plan, field.name()).map(Claim::guard).orElse(Guard.ANY);
        currentValues[index] =
            drawCurrentValue(field, (long) staleValues[index], guardMutation.apply(guard));
        isEscrowStale |=
            guard instanceof Guard.Interval && !currentValues[index].equals(staleValues[index]);
      }
      driver.commitCall("setState", currentValues);
      if (!driver.tryCommit(mutateGuards(plan.footprint()))) {
        return Optional.empty();
      }
      staleEscrowCount += isEscrowStale ? 1 : 0;
      String expected = runOriginal(currentValues, methodName, arguments);
      String actual = plan.outcome() + ", " + driver.commitCall("dumpState");
      return expected.equals(actual)
          ? Optional.empty()
          : Optional.of(
              "%s with %s, planned on %s and committed on %s: expected %s, got %s"
                  .formatted(
                      members.lines().filter(line -> line.contains(methodName + "(")).toList(),
                      Arrays.toString(arguments),
                      Arrays.toString(staleValues),
                      Arrays.toString(currentValues),
                      expected,
                      actual));
    }

    /** Returns the outcome and the resulting state, which an exception rolls back. */
    private String runOriginal(Object[] values, String methodName, Object[] arguments) {
      Object original = driver.createOriginal();
      driver.callOriginal(original, "setState", values);
      String outcome = driver.callOriginal(original, methodName, arguments);
      if (outcome.startsWith("threw ")) {
        driver.callOriginal(original, "setState", values);
      }
      return outcome + ", " + driver.callOriginal(original, "dumpState");
    }

    /** Favors values that {@code guard} accepts, and among those the bounds, where errors show. */
    private long drawCurrentValue(CounterField field, long staleValue, Guard guard) {
      if (guard instanceof Guard.Interval(long min, long max) && random.nextInt(4) > 0) {
        return Math.clamp(random.nextBoolean() ? min : max, field.min(), field.max());
      }
      return guard instanceof Guard.Exact && random.nextInt(10) > 0
          ? staleValue
          : field.drawValue(random);
    }

    private Footprint mutateGuards(Footprint footprint) {
      return new Footprint(
          footprint.contexts().stream()
              .map(part ->
                  new ContextClaims(
                      part.shard(),
                      part.context(),
                      part.level(),
                      part.claims().stream().map(this::mutateGuard).toList()))
              .toList());
    }

    private Claim mutateGuard(Claim claim) {
      return new Claim(claim.key(), guardMutation.apply(claim.guard()), claim.effect());
    }
  }
}
