package dev.tenure.core.hook;

import java.util.Currency;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Reports the calls of {@link Currency} to the run's {@link RegionalRulesListener}. */
public final class CurrencyHooks {
  /** No time zone's id has a space. */
  private static final String ID_PREFIX = "currency ";

  private CurrencyHooks() {}

  public static String getCurrencyId(String currencyCode) {
    return ID_PREFIX + currencyCode;
  }

  public static String getCountryId(String countryCode) {
    return ID_PREFIX + "of " + countryCode;
  }

  public static boolean isCurrencyId(String id) {
    return id.startsWith(ID_PREFIX);
  }

  /** Receives the currency, currency code or locale whose data a call reads. */
  public static void noteOperand(@Nullable Object operand) {
    if (operand instanceof Locale locale) {
      // Either extension overrides the country.
      String code = locale.getUnicodeLocaleType("cu");
      String region = locale.getUnicodeLocaleType("rg");
      if (code != null) {
        noteOperand(code.toUpperCase(Locale.ROOT));
      }
      if (region != null && region.length() >= 2) {
        getListener().onRulesUsed(getCountryId(region.substring(0, 2).toUpperCase(Locale.ROOT)));
      }
      getListener().onRulesUsed(getCountryId(locale.getCountry()));
    } else if (operand != null) {
      getListener().onRulesUsed(getCurrencyId(operand.toString()));
    }
  }

  /** Precedes a call that lists all currencies. */
  public static void noteAllCurrencies() {
    getListener().onIdsSearched(CurrencyHooks::isCurrencyId);
  }

  private static RegionalRulesListener getListener() {
    return RunScope.getCurrent().getHandler().getRulesListener();
  }
}
