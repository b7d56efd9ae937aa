package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.execution.RegionalRules;
import dev.tenure.core.execution.RegionalRulesCheck;
import dev.tenure.core.execution.VersionHistory;
import dev.tenure.core.hook.CurrencyHooks;
import dev.tenure.core.run.RunResult;
import java.util.Currency;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster has other data than this JVM for JPY and for Canada, has QQQ, and lacks CHF. */
class CurrencyDataTest {
  private static final Currency YEN = Currency.getInstance("JPY");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "yen.getDefaultFractionDigits()",
        "yen.getNumericCode()",
        "Stream.of(yen).map(Currency::getNumericCodeAsString).toList()",
        "Currency.getInstance(\"QQQ\")",
        "Currency.getInstance(\"CHF\")",
        "Currency.getInstance(Locale.CANADA)",
        "Currency.getInstance(Locale.forLanguageTag(\"en-US-u-rg-cazzzz\"))",
        "Currency.getInstance(Locale.forLanguageTag(\"en-US-u-cu-chf\"))",
        "Currency.getAvailableCurrencies().size()"
      })
  void useOfDifferentDataIsRefusedDespiteAHandler(String expression) {
    assertThat(createDriver(expression).runMethod(false, "run", YEN))
        .isInstanceOfSatisfying(
            RunResult.LimitExceeded.class,
            exceeded ->
                assertThat(exceeded.refusal().reason()).contains("other rules for currency"));
  }

  @Test
  void otherCurrenciesAndTimeZonesAreUnaffected() {
    String expression =
        """
        List.of(yen.getCurrencyCode(), Currency.getInstance("EUR").getDefaultFractionDigits(),
            Currency.getInstance(Locale.US), java.time.ZoneId.getAvailableZoneIds().isEmpty())
        """;
    assertThat(createDriver(expression).commitCall("run", YEN)).isEqualTo("[JPY, 2, USD, false]");
  }

  private static SubjectDriver createDriver(String expression) {
    SortedMap<String, Long> digests = new TreeMap<>(RegionalRules.getLocal().digestsById());
    digests.merge(CurrencyHooks.getCurrencyId("JPY"), 1L, Long::sum);
    digests.merge(CurrencyHooks.getCountryId("CA"), 1L, Long::sum);
    digests.put(CurrencyHooks.getCurrencyId("QQQ"), 1L);
    digests.remove(CurrencyHooks.getCurrencyId("CHF"));
    RegionalRulesCheck check = new RegionalRulesCheck(new RegionalRules(digests));
    String members =
        """
        public String run(Currency yen) {
          try {
            return "" + EXPRESSION;
          } catch (Throwable e) {
            return "caught";
          }
        }
        """;
    return new SubjectDriver(
        SourceCompiler.wrapMembers(members.replace("EXPRESSION", expression)),
        code -> new ApplicationRunner(code, VersionHistory.EMPTY, check));
  }
}
