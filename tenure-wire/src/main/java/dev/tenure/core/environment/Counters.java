package dev.tenure.core.environment;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The monotonic counts, gauges and request latencies of one process, used on the event loop only.
 * The server exports them as metrics, and tests use them to show that a recovery path ran.
 */
public final class Counters {
  /** One count. Hot paths keep it in a field. */
  public static final class Counter {
    private long value;

    public void increment() {
      value++;
    }

    public void add(long amount) {
      value += amount;
    }

    public long getValue() {
      return value;
    }
  }

  private final Map<String, Counter> counters = new HashMap<>();
  private final Map<String, LongSupplier> gauges = new HashMap<>();
  private final LatencyHistogram requestLatency = new LatencyHistogram();
  private final MethodMetrics methodMetrics = new MethodMetrics();

  /** Returns the counter with {@code name}, which has the form {@code area.snake_case}. */
  public Counter getCounter(String name) {
    return counters.computeIfAbsent(name, unused -> new Counter());
  }

  public void increment(String name) {
    getCounter(name).increment();
  }

  public SortedMap<String, Long> getValues() {
    SortedMap<String, Long> values = new TreeMap<>();
    counters.forEach((name, counter) -> values.put(name, counter.value));
    return values;
  }

  /** Registers a value that can also decrease. {@code gauge} runs only when metrics are read. */
  public void registerGauge(String name, LongSupplier gauge) {
    gauges.put(name, gauge);
  }

  public SortedMap<String, Long> readGauges() {
    SortedMap<String, Long> values = new TreeMap<>();
    gauges.forEach((name, gauge) -> values.put(name, gauge.getAsLong()));
    return values;
  }

  /** Returns the times from a request's arrival at its shard's leader to its outcome. */
  public LatencyHistogram getRequestLatency() {
    return requestLatency;
  }

  public MethodMetrics getMethodMetrics() {
    return methodMetrics;
  }
}
