package dev.tenure.core.unit;

import org.jspecify.annotations.Nullable;

/** What a committed event does to a unit. */
public sealed interface Effect {
  Effect NONE = Simple.KEEP;
  Effect DELETE = Simple.REMOVE;

  /** The effects that have no operand. */
  enum Simple implements Effect {
    KEEP,
    REMOVE
  }

  /** Assigns {@code value}. */
  record Put(byte[] value) implements Effect {}

  /** Adds to a counter. The guard is a {@link Guard.Interval} within which this cannot overflow. */
  record Add(long delta) implements Effect {}

  /** Returns what {@code effect} makes of {@code value}; null stands for an absent unit. */
  static byte @Nullable [] applyTo(Effect effect, byte @Nullable [] value) {
    if (effect instanceof Put put) {
      return put.value();
    } else if (effect instanceof Add add) {
      return CounterCodec.encode(Math.addExact(CounterCodec.decode(value), add.delta()));
    }
    return effect == Simple.KEEP ? value : null;
  }
}
