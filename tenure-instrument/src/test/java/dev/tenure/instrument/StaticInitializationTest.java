package dev.tenure.instrument;

import static dev.tenure.instrument.EventSteps.assertSameResults;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Classes whose initializers use each other start in an order that assigns before it reads. */
class StaticInitializationTest {
  @ParameterizedTest
  @ValueSource(strings = {"Grade", "Zone"})
  void constantOfAnEnumThatReadsItsUserIsAssigned(String enumName) {
    assertSameResults(
        """
        static class Rates { static final BigDecimal BASE = BigDecimal.TEN; static final %1$s LOWEST = %1$s.valueOf("A"); }
        enum %1$s { A(Rates.BASE); final BigDecimal rate; %1$s(BigDecimal rate) { this.rate = rate; } }
        """
            .formatted(enumName),
        "return Rates.LOWEST + \" \" + Rates.LOWEST.rate;");
  }

  @Test
  void constantOfASubclassIsAssigned() {
    assertSameResults(
        """
        static class Unit { static final Unit DEFAULT = Meter.INSTANCE; }
        static class Meter extends Unit { static final Meter INSTANCE = new Meter(); }
        """,
        "return Unit.DEFAULT instanceof Meter;");
  }

  @Test
  void contextIsInitializedBeforeTheClassesThatItUses() {
    SubjectDriver driver =
        new SubjectDriver(
            SourceCompiler.wrapMembers(
                    "static final Integer LIMIT = Defaults.LIMIT; public Integer getLimit() { return LIMIT; }")
                + "class Defaults { static final Integer LIMIT = Subject.LIMIT == null ? 5 : 6; }");
    assertThat(driver.commitCall("getLimit")).isEqualTo("5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BigInteger.TWO.modPow(BigInteger.TEN, BigInteger.TWO.pow(6_143)).intValue()",
        "new ArrayList<>(Collections.nCopies(45_000, \"a\")).removeAll(new ArrayList<>(Collections.nCopies(45_000, \"a\")))"
      })
  void limitsOnLibraryCallsDoNotApply(String expression) {
    assertSameResults("static final Object VALUE = " + expression + ";", "return VALUE;");
  }

  @Test
  void enumConstantOfTheJdkIsImmutable() {
    assertSameResults(
        "static final java.util.concurrent.TimeUnit UNIT = java.util.concurrent.TimeUnit.SECONDS;",
        "return UNIT.toMillis(2);");
  }
}
