package dev.tenure.core.relocation;

import dev.tenure.core.commit.AttemptId;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Infers how many attempts other shards have started from the numbers in their prepares. */
final class VisitorActivity {
  /** A shard numbers the attempts of each term consecutively. */
  private record Visitor(int shard, long term) {}

  private final Map<Visitor, LongSummaryStatistics> attemptNumbers = new HashMap<>();

  void recordAttempt(AttemptId attempt) {
    if (!attempt.isCarried()) {
      attemptNumbers
          .computeIfAbsent(
              new Visitor(attempt.shard(), attempt.term()), _ -> new LongSummaryStatistics())
          .accept(attempt.number());
    }
  }

  /** Returns 0 if no attempt has been recorded. */
  long getMedianAttemptCount() {
    return attemptNumbers.values().stream()
        .mapToLong(numbers -> numbers.getMax() - numbers.getMin())
        .sorted()
        .skip(attemptNumbers.size() / 2)
        .findFirst()
        .orElse(0);
  }
}
