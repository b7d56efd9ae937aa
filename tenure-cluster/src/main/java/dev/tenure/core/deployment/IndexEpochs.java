package dev.tenure.core.deployment;

import dev.tenure.core.execution.Drop;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.schema.IndexModel;
import dev.tenure.core.schema.Schema;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides which indexes of a new version can keep their entries. The others are built anew. */
final class IndexEpochs {
  /** One index in one version, with the classes that have its field. */
  private record Coverage(IndexModel model, Set<Integer> classIds) {}

  private IndexEpochs() {}

  /** Returns the epochs of the version {@code nextNumber} by index id, without those that are 0. */
  static Map<Long, Integer> computeEpochs(
      Schema running,
      Map<Long, Integer> runningEpochs,
      Schema next,
      int nextNumber,
      List<Drop> pendingDrops) {
    Map<Long, Coverage> previousCoverage = listCoverage(running);
    Map<Long, Integer> epochs = new HashMap<>();
    listCoverage(next)
        .forEach((id, coverage) -> {
          Coverage previous = previousCoverage.get(id);
          // A class that is new has no instance yet.
          coverage.classIds.removeIf(classId -> running.findClass(classId) == null);
          boolean isKept =
              previous != null
                  && previous.classIds.equals(coverage.classIds)
                  && (previous.model.isUnique() || !coverage.model.isUnique())
                  && getType(previous) == getType(coverage)
                  && pendingDrops.stream()
                      .noneMatch(drop -> drop.memberId() == coverage.model.field().getId());
          int epoch = isKept ? runningEpochs.getOrDefault(id, 0) : nextNumber;
          if (epoch != 0) {
            epochs.put(id, epoch);
          }
        });
    return epochs;
  }

  private static Class<?> getType(Coverage coverage) {
    return coverage.model.field().getField().getType();
  }

  private static Map<Long, Coverage> listCoverage(Schema schema) {
    Map<Long, Coverage> coverageById = new HashMap<>();
    for (ClassModel model : schema.getClasses()) {
      for (FieldModel field : model.getFields()) {
        IndexModel index = IndexModel.findIndex(model, field);
        if (index != null) {
          coverageById
              .computeIfAbsent(index.id(), _ -> new Coverage(index, new HashSet<>()))
              .classIds
              .add(model.getId());
        }
      }
    }
    return coverageById;
  }
}
