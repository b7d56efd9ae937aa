package dev.tenure.core.access;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/** One read's pause in the admission of new writers to its contexts. See {@link Gates}. */
public final class Gate {
  /** The method and the target of the call that has closed a gate, for operators. */
  public record Reader(int methodId, ContextKey target) {
    public static Reader readFrom(ByteReader reader) {
      return new Reader(reader.readInt(), ContextKey.readFrom(reader));
    }

    public void writeTo(ByteWriter writer) {
      target.writeTo(writer.writeInt(methodId));
    }
  }

  final Reader reader;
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
      Reader reader,
      long number,
      long closedNs,
      long timeoutNs,
      ContextHashes contexts,
      boolean spansShards,
      Runnable onDrained) {
    this.reader = reader;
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
