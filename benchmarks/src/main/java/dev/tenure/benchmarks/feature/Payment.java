package dev.tenure.benchmarks.feature;

import java.time.Instant;
import java.util.UUID;

/** A value whose JSON form names its class, and has members that are no JSON scalars in Java. */
public interface Payment {
  long cents();

  /** How a card was presented. */
  enum Channel {
    ONLINE,
    TERMINAL
  }

  /** A payment by card. */
  record Card(UUID id, Instant time, Channel channel, long cents, double feeRate)
      implements Payment {
    static Card createSample(int index) {
      return new Card(
          new UUID(index, ~index),
          Instant.ofEpochSecond(1_800_000_000L + index),
          Channel.values()[index % 2],
          1,
          0.015);
    }
  }
}
