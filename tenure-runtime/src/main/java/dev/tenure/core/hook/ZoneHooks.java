package dev.tenure.core.hook;

import dev.tenure.core.value.ClassCatalog;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import org.jspecify.annotations.Nullable;

/**
 * The static methods through which rewritten code reports to the run's {@link
 * RegionalRulesListener}.
 */
public final class ZoneHooks {
  private ZoneHooks() {}

  /** Receives an operand or the result of a call, which may have a zone. */
  public static void noteValue(@Nullable Object value) {
    ZoneId zone =
        switch (value) {
          case ZoneId id -> id;
          case DateTimeFormatter formatter -> formatter.getZone();
          case TemporalAccessor temporal when ClassCatalog.isJdkClass(temporal.getClass()) ->
              temporal.query(TemporalQueries.zoneId());
          case null, default -> null;
        };
    if (zone != null && !(zone instanceof ZoneOffset) && !isFixedOffset(zone.getId())) {
      getListener().onRulesUsed(zone.getId());
    }
  }

  /** Receives text in which a call looks for the id of a zone. */
  public static void noteText(@Nullable Object text) {
    if (text != null && !isFixedOffset(text.toString())) {
      getListener().onIdsSearched(text.toString()::contains);
    }
  }

  /** Precedes a call that can depend on the existence of any zone. */
  public static void noteAllIds() {
    getListener().onIdsSearched(id -> !CurrencyHooks.isCurrencyId(id));
  }

  private static boolean isFixedOffset(String text) {
    return text.equals("Z")
        || ((text.startsWith("UT") || text.startsWith("GMT")) && text.indexOf('/') < 0);
  }

  private static RegionalRulesListener getListener() {
    return RunScope.getCurrent().getHandler().getRulesListener();
  }
}
