package dev.tenure.benchmarks.registration;

import java.time.Duration;

/** A pause of one node, which begins at {@code startSecond} of a trace. */
public record Pause(int nodeIndex, int startSecond) {
  static final Duration DURATION = Duration.ofSeconds(5);
}
