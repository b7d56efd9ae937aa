package dev.tenure.core.escrow;

import org.jspecify.annotations.Nullable;

/**
 * What a node has observed about one field, or one collection field's size, over all contexts.
 *
 * <p>A profile affects which access a run asks for and never its result, so threads update it
 * without synchronization. Simulations that must replay identically do not share profiles.
 */
public final class CounterProfile {
  private long additionCount;
  private @Nullable String exactReadSite;

  /** Whether a plan has guarded the exact value of this field on another shard. */
  boolean hasRemoteExactRead;

  /** Returns the source line that most recently made a read exact, or null if none has. */
  public @Nullable String getExactReadSite() {
    return exactReadSite;
  }

  /** Returns how often runs have added to the field. */
  public long getAdditionCount() {
    return additionCount;
  }

  void recordAddition() {
    additionCount++;
  }

  void recordExactRead(String site) {
    exactReadSite = site;
  }
}
