package dev.tenure.chaos;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The sequence of faults of one run. */
@FunctionalInterface
public interface FaultSchedule {
  /** Returns the next fault, or nothing if the run, which has lasted {@code elapsed}, is to end. */
  Optional<FaultSpec> pollFault(Duration elapsed);

  static FaultSchedule createScripted(List<FaultSpec> faults) {
    Queue<FaultSpec> remaining = new ArrayDeque<>(faults);
    return _ -> Optional.ofNullable(remaining.poll());
  }

  /** Draws without replacement, so that no fault repeats before all {@code candidates} have run. */
  static FaultSchedule createRandom(List<FaultSpec> candidates, Duration duration, long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    List<FaultSpec> remaining = new ArrayList<>();
    return elapsed -> {
      if (remaining.isEmpty()) {
        remaining.addAll(candidates);
        Collections.shuffle(remaining, random);
      }
      return elapsed.compareTo(duration) < 0
          ? Optional.of(remaining.removeLast())
          : Optional.empty();
    };
  }
}
