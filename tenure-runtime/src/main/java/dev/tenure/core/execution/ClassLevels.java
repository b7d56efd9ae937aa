package dev.tenure.core.execution;

import dev.tenure.core.schema.ClassModel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Derives the initial level of each context class from the class graph, in which an edge leads from
 * a class to each class that its fields can hold.
 *
 * <p>A class's rank is the number of classes that reach it and that it does not reach. Ranks
 * increase along every edge except those among mutually recursive classes, so only such edges ever
 * change a level.
 */
final class ClassLevels {
  /** Leaves room for recursive structures between two ranks. */
  private static final long RANK_GAP = 1L << 46;

  private final List<ClassModel> classes;

  /** By index in {@link #classes}, the indexes of the classes that it reaches. */
  private final List<BitSet> reachableIndexes = new ArrayList<>();

  ClassLevels(Collection<ClassModel> classes) {
    this.classes = List.copyOf(classes);
    Map<Class<?>, BitSet> subclassIndexes = new HashMap<>();
    for (ClassModel owner : classes) {
      BitSet members = new BitSet();
      owner.getFields().stream()
          .flatMap(field -> field.getMemberClasses().stream())
          .forEach(type -> members.or(subclassIndexes.computeIfAbsent(type, this::findSubclasses)));
      reachableIndexes.add(members);
    }
    // Warshall's algorithm computes the transitive closure.
    for (int index = 0; index < classes.size(); index++) {
      for (BitSet reachable : reachableIndexes) {
        if (reachable.get(index)) {
          reachable.or(reachableIndexes.get(index));
        }
      }
    }
  }

  long getInitialLevel(ClassModel model) {
    int index = classes.indexOf(model);
    BitSet reachable = reachableIndexes.get(index);
    long rank =
        IntStream.range(0, classes.size())
            .filter(other -> reachableIndexes.get(other).get(index) && !reachable.get(other))
            .count();
    return (rank + 1) * RANK_GAP;
  }

  /** Returns the topmost classes of the contexts that can be part of a cycle of edges. */
  List<Integer> listRecursiveRootIds() {
    return IntStream.range(0, classes.size())
        .filter(index -> reachableIndexes.get(index).get(index))
        .mapToObj(index -> classes.get(index).getRootId())
        .distinct()
        .toList();
  }

  private BitSet findSubclasses(Class<?> type) {
    BitSet indexes = new BitSet();
    IntStream.range(0, classes.size())
        .filter(index -> type.isAssignableFrom(classes.get(index).getType()))
        .forEach(indexes::set);
    return indexes;
  }
}
