package dev.tenure.server.cli;

import dev.tenure.Context;
import dev.tenure.Id;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Currency;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** The context class of {@link TimeZoneRulesIT}. */
@Context
public class ZoneCalendar {
  @Id private final String id;
  private final Set<ZonedDateTime> slots = new HashSet<>();

  public ZoneCalendar(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public ZonedDateTime addSlot(String zoneId) {
    ZonedDateTime slot = LocalDateTime.of(2030, 7, 1, 10, 0).atZone(ZoneId.of(zoneId));
    slots.add(slot);
    return slot;
  }

  public String getCurrencyCode(String country) {
    return Currency.getInstance(Locale.of("", country)).getCurrencyCode();
  }

  public boolean hasSlot(ZonedDateTime slot) {
    return slots.contains(slot);
  }
}
