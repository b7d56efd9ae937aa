package dev.tenure.benchmarks.harness;

import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Option;

/** The command-line options that size a generated load. */
public final class LoadOptions {
  private static final int MAX_REQUEST_COUNT = 100_000_000;

  @Option(names = "--rate", paramLabel = "N", description = "Requests per second.")
  public int rate = 20_000;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The measured duration of each case.")
  public int seconds = 30;

  @Option(
      names = "--warmup-seconds",
      paramLabel = "N",
      description = "The duration of the load before that.")
  public int warmUpSeconds = 5;

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description = "Multiplies the size of the data.")
  double scale = 1;

  @Option(names = "--seed", paramLabel = "N", description = "The random seed.")
  public long seed = 1;

  public void validateRanges() {
    if (rate < 1 || seconds < 1 || warmUpSeconds < 0 || !(scale > 0)) {
      throw new IllegalArgumentException(
          "--rate (%d), --seconds (%d) and --scale (%s) must be positive, and --warmup-seconds (%d) at least 0"
              .formatted(rate, seconds, scale, warmUpSeconds));
    }
    long requestCount = rate * ((long) seconds + warmUpSeconds);
    if (requestCount > MAX_REQUEST_COUNT) {
      throw new IllegalArgumentException(
          "a case can have at most %,d requests, got %,d"
              .formatted(MAX_REQUEST_COUNT, requestCount));
    }
  }

  /** Returns {@code count} times the scale, but at least {@code minimum}. */
  public int scaleCount(int count, int minimum) {
    return Math.max(minimum, (int) (count * scale));
  }

  /** Returns Poisson arrival times. Those of the warm-up are negative. */
  public long[] sampleArrivalsUs(RandomGenerator random) {
    return DoubleStream.iterate(
            -warmUpSeconds * 1e6,
            timeUs -> timeUs < seconds * 1e6,
            timeUs -> timeUs + random.nextExponential() * 1e6 / rate)
        .mapToLong(timeUs -> (long) timeUs)
        .toArray();
  }
}
