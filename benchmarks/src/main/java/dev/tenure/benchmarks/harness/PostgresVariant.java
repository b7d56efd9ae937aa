package dev.tenure.benchmarks.harness;

import java.util.Locale;

/** How the PostgreSQL peer handles contention. */
public enum PostgresVariant {
  /** Row locks in a fixed order under {@code READ COMMITTED}. */
  PLAIN(1),
  /** The same functions under {@code SERIALIZABLE}, retried after serialization failures. */
  SERIALIZABLE(1),
  /** Like {@link #PLAIN}, with each hot counter split over several rows. */
  STRIPED(16),
  /**
   * Like {@link #STRIPED}, but commits asynchronously and flushes before it replies. No lock is
   * held during replication, so a transaction can read what is not yet durable.
   */
  TUNED(16);

  private final int stripeCount;

  PostgresVariant(int stripeCount) {
    this.stripeCount = stripeCount;
  }

  public int getStripeCount() {
    return stripeCount;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
