package dev.tenure.benchmarks.harness;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The clock of a workload that another process sends.
 *
 * @param zero the end of the warm-up
 * @param end when the last request is due
 */
public record RunClock(Instant zero, Instant end) {
  private static final Pattern SCHEDULE_LINE =
      Pattern.compile("Time zero is (\\S+), and the last request is due at (\\S+)\\.");

  /** Returns the clock if {@code line} is the one in which the load generator announces it. */
  public static Optional<RunClock> parseLine(String line) {
    Matcher matcher = SCHEDULE_LINE.matcher(line);
    return matcher.matches()
        ? Optional.of(
            new RunClock(Instant.parse(matcher.group(1)), Instant.parse(matcher.group(2))))
        : Optional.empty();
  }

  public long convertToUs(Instant time) {
    return ChronoUnit.MICROS.between(zero, time);
  }

  public long getNowUs() {
    return convertToUs(Instant.now());
  }

  public long getEndUs() {
    return convertToUs(end);
  }

  /** Returns whether {@code timeUs} is after the warm-up, and not after the last request. */
  public boolean isMeasured(long timeUs) {
    return timeUs >= 0 && timeUs <= getEndUs();
  }

  public void sleepUntil(long timeUs) throws InterruptedException {
    Thread.sleep(Duration.of(timeUs - getNowUs(), ChronoUnit.MICROS));
  }
}
