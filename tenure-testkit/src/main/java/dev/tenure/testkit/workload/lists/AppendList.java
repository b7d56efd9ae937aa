package dev.tenure.testkit.workload.lists;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.List;

/** A list that only grows. */
@Context
public class AppendList {
  @Id private final String id;
  private final List<Integer> values = new ArrayList<>();

  public AppendList(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  void appendValue(int value) {
    values.add(value);
  }

  List<Integer> readValues() {
    return List.copyOf(values);
  }
}
