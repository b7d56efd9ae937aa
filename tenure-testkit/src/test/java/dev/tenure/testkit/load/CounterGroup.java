package dev.tenure.testkit.load;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.List;

/** The application of the load tests: counters that are spread over all shards. */
@Context
public class CounterGroup {
  /** One counter. */
  @Context
  public static class Counter {
    @Id final String id;
    long count;

    Counter(String id) {
      this.id = id;
    }
  }

  @Id final String id;
  private final List<Counter> counters = new ArrayList<>();

  public CounterGroup(String id, int counterCount) {
    this.id = id;
    for (int index = 0; index < counterCount; index++) {
      counters.add(new Counter("counter" + index));
    }
  }

  /** Runs under escrow, so only the CPU of a counter's shard limits its rate. */
  public void incrementBoth(Counter first, Counter second) {
    first.count++;
    second.count++;
  }

  /** Needs exclusive access to each counter. */
  public long takeNumbers(List<Counter> sequences) {
    long sum = 0;
    for (Counter sequence : sequences) {
      sum += ++sequence.count;
    }
    return sum;
  }
}
