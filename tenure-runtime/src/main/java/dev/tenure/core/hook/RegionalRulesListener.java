package dev.tenure.core.hook;

import java.util.function.Predicate;

/** Learns of each library call whose result depends on the JDK's time zones or currencies. */
public interface RegionalRulesListener {
  RegionalRulesListener NONE = _ -> {};

  /** Called when a call uses {@code id}: a zone's id, or one from {@link CurrencyHooks}. */
  void onRulesUsed(String id);

  /** Called when a call depends on whether the ids that match {@code isSearched} exist. */
  default void onIdsSearched(Predicate<String> isSearched) {}
}
