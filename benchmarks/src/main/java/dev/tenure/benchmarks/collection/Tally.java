package dev.tenure.benchmarks.collection;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One map of counts. */
@Context
public class Tally {
  @Id private final String id;
  private final NavigableMap<Integer, Long> counts = new TreeMap<>();

  public Tally(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public void addKeys(int fromKey, int toKey) {
    for (int key = fromKey; key < toKey; key++) {
      counts.put(key, 0L);
    }
  }

  public void incrementCount(int key) {
    counts.merge(key, 1L, Long::sum);
  }

  public List<Long> getCounts(int fromKey, int toKey) {
    return new ArrayList<>(counts.subMap(fromKey, toKey).values());
  }
}
