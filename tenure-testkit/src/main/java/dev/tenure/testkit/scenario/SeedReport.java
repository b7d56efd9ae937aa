package dev.tenure.testkit.scenario;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * The results of a range of seeds.
 *
 * @param failures what each failing seed threw, in order of seed
 * @param counters the sums of the counters of the seeds that passed
 * @param traceHash the sum of their trace hashes
 */
public record SeedReport(
    Map<Long, Throwable> failures, Map<String, Long> counters, long traceHash) {
  /**
   * Runs a {@link Scenario} for each seed from {@code firstSeed} to {@code lastSeed}, inclusive, on
   * all cores.
   */
  public static SeedReport runSeeds(
      Supplier<? extends Workload<?>> workloadFactory, long firstSeed, long lastSeed) {
    Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
    Map<String, Long> counters = new ConcurrentSkipListMap<>();
    long traceHash =
        LongStream.rangeClosed(firstSeed, lastSeed)
            .parallel()
            .map(seed -> {
              try {
                Scenario.Summary summary = Scenario.runSeed(workloadFactory.get(), seed);
                summary.counters().forEach((name, value) -> counters.merge(name, value, Long::sum));
                return summary.traceHash();
              } catch (RuntimeException | AssertionError | StackOverflowError failure) {
                failures.put(seed, failure);
                return 0;
              }
            })
            .sum();
    return new SeedReport(failures, counters, traceHash);
  }

  /** Throws unless every seed passed. The cause is the failure of the lowest seed. */
  public SeedReport requireNoFailures() {
    if (!failures.isEmpty()) {
      throw new AssertionError(
          "these seeds failed: " + failures.keySet(), failures.values().iterator().next());
    }
    return this;
  }
}
