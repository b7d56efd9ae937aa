package dev.tenure.core.environment;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Named, monotonic counts of what one process did, used on the event loop only. The server exports
 * them as metrics, and tests use them to show that a recovery path ran.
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

  /** Returns the counter with {@code name}, which has the form {@code area.snake_case}. */
  public Counter getCounter(String name) {
    return counters.computeIfAbsent(name, _ -> new Counter());
  }

  public void increment(String name) {
    getCounter(name).increment();
  }

  public SortedMap<String, Long> getValues() {
    SortedMap<String, Long> values = new TreeMap<>();
    counters.forEach((name, counter) -> values.put(name, counter.value));
    return values;
  }
}
