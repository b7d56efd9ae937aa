package dev.tenure.core.execution;

import dev.tenure.core.schema.ClassModel;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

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

  private final Map<ClassModel, Set<ClassModel>> reachableClasses = new LinkedHashMap<>();

  ClassLevels(Collection<ClassModel> classes) {
    classes.forEach(model -> reachableClasses.put(model, findReachableClasses(model, classes)));
  }

  long getInitialLevel(ClassModel model) {
    Set<ClassModel> reachable = Objects.requireNonNull(reachableClasses.get(model));
    long rank =
        reachableClasses.entrySet().stream()
            .filter(
                other -> other.getValue().contains(model) && !reachable.contains(other.getKey()))
            .count();
    return (rank + 1) * RANK_GAP;
  }

  private static Set<ClassModel> findReachableClasses(
      ClassModel start, Collection<ClassModel> classes) {
    Set<ClassModel> reachable = new HashSet<>();
    ArrayDeque<ClassModel> unvisited = new ArrayDeque<>(List.of(start));
    while (!unvisited.isEmpty()) {
      ClassModel owner = unvisited.remove();
      for (ClassModel member : classes) {
        if (canHold(owner, member) && reachable.add(member)) {
          unvisited.add(member);
        }
      }
    }
    return reachable;
  }

  private static boolean canHold(ClassModel owner, ClassModel member) {
    return owner.getFields().stream()
        .flatMap(field -> field.getMemberClasses().stream())
        .anyMatch(type -> type.isAssignableFrom(member.getType()));
  }
}
