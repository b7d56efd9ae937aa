package dev.tenure.core.environment;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What one process logs about events: the application's lines, undeclared exceptions and slow
 * events. Thread-safe.
 */
public final class EventLog {
  public static final Duration DEFAULT_SLOW_EVENT_THRESHOLD = Duration.ofMillis(500);

  public static final String AUDIT_LOGGER_NAME = "dev.tenure.Audit";

  private static final int BURST_LINE_COUNT = 5;
  private static final long LINE_INTERVAL_NS = 10_000_000_000L;

  private record Topic(String method, String kind) {}

  private record Limiter(TokenBucket bucket, LongAdder omittedCount) {}

  private final long slowEventThresholdNs;
  private final Consumer<LogLine> output;
  private final Map<Topic, Limiter> limiters = new ConcurrentHashMap<>();

  /**
   * Creates a log that passes its lines to {@code output}, which must not block.
   *
   * @param slowEventThreshold zero if no event counts as slow
   */
  public EventLog(Duration slowEventThreshold, Consumer<LogLine> output) {
    this.slowEventThresholdNs =
        slowEventThreshold.isZero() ? Long.MAX_VALUE : slowEventThreshold.toNanos();
    this.output = output;
  }

  public static EventLog createDisabled() {
    return new EventLog(Duration.ZERO, unused -> {});
  }

  public boolean isSlow(long durationNs) {
    return durationNs >= slowEventThresholdNs;
  }

  public void writeLine(LogLine line) {
    output.accept(line);
  }

  /**
   * Writes the line of {@code lineFactory}, unless too many had the same {@code method} and {@code
   * kind} recently. Both must come from a bounded set.
   */
  public void writeLimitedLine(
      String method, String kind, long nowNs, Supplier<LogLine> lineFactory) {
    Limiter limiter = getLimiter(method, kind);
    if (!limiter.bucket.tryAcquireToken(nowNs)) {
      limiter.omittedCount.increment();
      return;
    }
    LogLine line = lineFactory.get();
    long omittedCount = limiter.omittedCount.sumThenReset();
    String suffix = omittedCount == 0 ? "" : "\n(" + omittedCount + " similar lines were omitted)";
    writeLine(new LogLine(line.level(), line.loggerName(), line.event(), line.message() + suffix));
  }

  /** Counts an occurrence for which the caller has no line to offer. */
  public void omitLine(String method, String kind) {
    getLimiter(method, kind).omittedCount.increment();
  }

  private Limiter getLimiter(String method, String kind) {
    Topic topic = new Topic(method, kind);
    Limiter limiter = limiters.get(topic);
    return limiter != null
        ? limiter
        : limiters.computeIfAbsent(
            topic,
            unused ->
                new Limiter(new TokenBucket(BURST_LINE_COUNT, LINE_INTERVAL_NS), new LongAdder()));
  }
}
