package dev.tenure.core.access;

import dev.tenure.core.unit.ContextClaims;
import org.jspecify.annotations.Nullable;

/** One read's pause in the admission of new writers to its contexts. See {@link Gates}. */
public final class Gate {
  final long number;
  final long closedNs;
  final long timeoutNs;
  final ContextHashes contexts;

  /** Whether the read has gates on other shards too, and so keeps this one closed once drained. */
  final boolean spansShards;

  /** Null once the gate has drained. */
  @Nullable Runnable onDrained;

  /** How many requests with an effect hold one of {@link #contexts}. */
  int writerCount;

  /** How many writers have had to wait at this gate. */
  int delayedWriterCount;

  Gate(
      long number,
      long closedNs,
      long timeoutNs,
      ContextHashes contexts,
      boolean spansShards,
      Runnable onDrained) {
    this.number = number;
    this.closedNs = closedNs;
    this.timeoutNs = timeoutNs;
    this.contexts = contexts;
    this.spansShards = spansShards;
    this.onDrained = onDrained;
  }

  /** Returns the first claims of {@code demand} that write behind this gate, or null. */
  @Nullable ContextClaims findGatedClaims(Demand demand) {
    for (int index = 0; index < demand.contexts().size(); index++) {
      ContextClaims claims = demand.contexts().get(index);
      if (claims.hasEffect() && contexts.contains(claims.context())) {
        return claims;
      }
    }
    return null;
  }
}
