package dev.tenure.benchmarks.feature;

import java.util.List;
import java.util.Locale;

/** A feature of the programming model, with its two input sizes and its rows in the table. */
public enum Feature {
  READ(1, 1, "baseline: read an `int`"),
  WRITE(1, 1, "baseline: increment an `int`"),
  FOLLOW_UPS(1, 1_000, "send *n* follow-ups to one context, until all have run"),
  FAN_OUT(1, 1_000, "send a follow-up to each of *n* contexts, until the sender commits"),
  DUE_TIMERS(1, 1_000, "schedule *n* timers of 10 ms, until all have run"),
  STORED_TIMERS(1, 1_000, "schedule *n* timers and store them in a list", "cancel those timers"),
  MESSAGES(100, 1_000, "publish *n* records with distinct keys, until a subscriber has all"),
  CART(3, 1_000, "cart: change a counter in *n* contexts hashed over the shards"),
  CONTEXTS(1, 1_000, "create *n* owned contexts", "delete those contexts"),
  SORTED_MAP(10, 10_000, "return *n* of the 2*n* values of a sorted map"),
  QUEUE(1, 10_000, "add *n* elements to a queue", "remove those elements"),
  LIST(10, 10_000, "insert in the middle of a list of *n*, remove the last"),
  MUTABLE_OBJECT(1, 10_000, "change one of the *n* rows of a mutable plain object"),
  DECIMALS(1, 10_000, "add *n* `BigDecimal`s to a field"),
  RECORDS(1, 10_000, "pass *n* records and store their sum"),
  SUBTYPES(1, 10_000, "pass *n* values of an interface, each with an enum, `UUID` and `Instant`"),
  BYTES(100, 1_000_000, "pass and store *n* bytes"),
  EXCEPTION(1, 10_000, "throw an exception with *n* records"),
  LOOK_UP(10, 10_000, "look up an outcome of *n* strings; only HTTP decodes them");

  final int smallSize;
  final int largeSize;

  /** One for each of the feature's operations. */
  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  final List<String> descriptions;

  Feature(int smallSize, int largeSize, String... descriptions) {
    this.smallSize = smallSize;
    this.largeSize = largeSize;
    this.descriptions = List.of(descriptions);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
