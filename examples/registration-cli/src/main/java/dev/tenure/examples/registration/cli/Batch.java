package dev.tenure.examples.registration.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Rows with one {@code key}, which one event imports.
 *
 * @param index the number of earlier batches with that key
 */
record Batch<K, R>(K key, int index, List<R> rows) {
  /**
   * Divides {@code rows} into batches whose weights add up to at most {@code maxWeight}; a heavier
   * row is a batch by itself. The keys alternate, so that concurrent batches spread their load.
   */
  static <K, R> List<Batch<K, R>> partitionRows(
      Collection<R> rows, Function<R, K> getKey, ToIntFunction<R> getWeight, int maxWeight) {
    List<Batch<K, R>> batches = new ArrayList<>();
    for (var group :
        rows.stream().collect(groupingBy(getKey, LinkedHashMap::new, toList())).entrySet()) {
      int batchCount = 0;
      int totalWeight = 0;
      for (R row : group.getValue()) {
        int weight = getWeight.applyAsInt(row);
        if (batchCount == 0 || totalWeight + weight > maxWeight) {
          batches.add(new Batch<>(group.getKey(), batchCount++, new ArrayList<>()));
          totalWeight = 0;
        }
        batches.getLast().rows().add(row);
        totalWeight += weight;
      }
    }
    batches.sort(Comparator.comparingInt(Batch::index));
    return batches;
  }

  <T> List<T> mapRows(Function<R, T> mapper) {
    return rows.stream().map(mapper).toList();
  }
}
