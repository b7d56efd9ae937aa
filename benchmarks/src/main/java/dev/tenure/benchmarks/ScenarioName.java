package dev.tenure.benchmarks;

import java.util.Locale;

/** The scenarios that {@link ScenarioCommand} offers. */
enum ScenarioName {
  ASSIGNED_FIELD,
  CONVOY,
  TWO_HOT_UNITS,
  DEPENDENT_FOOTPRINT,
  CPU,
  SMALL_COLLECTION,
  LARGE_COLLECTION,
  PRIMITIVE_INVOICES,
  LIBRARY_INVOICES,
  BANK,
  TPCC;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
