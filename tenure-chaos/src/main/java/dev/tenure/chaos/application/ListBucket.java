package dev.tenure.chaos.application;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stores some of the numbered lists. A list is empty until its first append. */
@Context
public class ListBucket {
  @Id private final String id;
  private final Map<Integer, List<Integer>> lists = new HashMap<>();

  public ListBucket(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public Map<Integer, List<Integer>> getLists() {
    return new HashMap<>(lists);
  }

  List<Integer> readList(int key) {
    return List.copyOf(lists.getOrDefault(key, List.of()));
  }

  void appendValue(int key, int value) {
    lists.computeIfAbsent(key, _ -> new ArrayList<>()).add(value);
  }
}
