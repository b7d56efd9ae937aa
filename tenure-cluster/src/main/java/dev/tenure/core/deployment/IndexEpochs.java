package dev.tenure.core.deployment;

import dev.tenure.core.execution.Drop;
import dev.tenure.core.execution.IndexStates;
import dev.tenure.core.execution.IndexStep.Build;
import dev.tenure.core.execution.VersionHistory;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.schema.IndexModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.transaction.Transaction;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which indexes of a new version keep their entries, and so serve throughout. The others
 * get a new epoch, and refuse look-ups and unique values until they are built.
 */
final class IndexEpochs {
  /** One index in one version, with the concrete classes that have its field. */
  private record Coverage(IndexModel model, Set<Integer> classIds) {
    int getFieldId() {
      return model.field().getId();
    }

    Class<?> getType() {
      return model.field().getField().getType();
    }
  }

  private final Schema running;
  private final VersionHistory history;
  private final Schema next;
  private final List<Drop> pendingDrops;
  private final Confirmations confirmations;
  private final List<Coverage> runningIndexes;

  IndexEpochs(
      Schema running,
      VersionHistory history,
      Schema next,
      List<Drop> pendingDrops,
      Confirmations confirmations) {
    this.running = running;
    this.history = history;
    this.next = next;
    this.pendingDrops = pendingDrops;
    this.confirmations = confirmations;
    this.runningIndexes = listCoverage(running);
  }

  /** Records on a shard of a new cluster that the indexes of {@code schema} are verified. */
  static void recordInitialIndexes(Transaction transaction, int activeVersion, Schema schema) {
    int shard = transaction.getView().getCoordinatorShard();
    List<Build> builds =
        listCoverage(schema).stream().map(index -> Build.ofInitial(index.model.id())).toList();
    if (!builds.isEmpty()
        && activeVersion >= IndexStates.MIN_ACTIVE_VERSION
        && shard < transaction.getView().getShardLayout().hashShardCount()) {
      IndexStates.readAtShard(transaction, shard)
          .withBuilds(builds, /* isVerified= */ true)
          .writeAtShard(transaction, shard);
    }
  }

  /** Returns whether the release that stored the running version ignored its indexes. */
  boolean hasIgnoredIndexes() {
    return history.indexBuilds() == null && !runningIndexes.isEmpty();
  }

  /**
   * Updates the {@link IndexStates}, and returns the {@link VersionHistory#indexBuilds} of the
   * version {@code nextNumber}.
   */
  Map<Long, Build> applySwitch(Transaction transaction, int activeVersion, int nextNumber) {
    Map<Integer, IndexStates> statesByShard =
        activeVersion >= IndexStates.MIN_ACTIVE_VERSION && !runningIndexes.isEmpty()
            ? IndexStates.readAtAllShards(transaction)
            : Map.of();
    IndexStates primaryStates = statesByShard.get(ApplicationKeys.PRIMARY_SHARD);
    Map<Long, Build> builds = new HashMap<>();
    List<Build> buildsToVerify = new ArrayList<>();
    for (Coverage index : listCoverage(next)) {
      Coverage previous =
          runningIndexes.stream()
              .filter(
                  other -> hasSameEntries(other, index) && maySucceed(other, index, primaryStates))
              .findFirst()
              .orElse(null);
      Build build =
          previous == null
              ? new Build(index.model.id(), nextNumber)
              : history.getIndexBuild(previous.model.id());
      builds.put(index.model.id(), build);
      if (previous != null && needsVerification(previous, index)) {
        buildsToVerify.add(build);
      }
    }
    statesByShard.forEach((shard, states) -> {
      IndexStates updated =
          states.retainBuilds(builds.values()).withoutVerification(buildsToVerify);
      if (!updated.equals(states)) {
        updated.writeAtShard(transaction, shard);
      }
    });
    builds.entrySet().removeIf(entry -> entry.getValue().equals(Build.ofInitial(entry.getKey())));
    return builds;
  }

  /** Returns whether each context that remains has the same entry in both indexes. */
  private boolean hasSameEntries(Coverage previous, Coverage index) {
    Set<Integer> remainingIds =
        previous.classIds.stream().filter(id -> isConcrete(next, id)).collect(Collectors.toSet());
    boolean isMoved =
        !remainingIds.isEmpty()
            && previous.getFieldId() == index.getFieldId()
            && IndexModel.getRootId(previous.model.id()) == IndexModel.getRootId(index.model.id());
    return (previous.model.id() == index.model.id() || isMoved)
        && hasSameTexts(previous.getType(), index.getType())
        && index.classIds.containsAll(remainingIds)
        && index.classIds.stream()
            .allMatch(id -> remainingIds.contains(id) || hasNoValue(id, index))
        && pendingDrops.stream()
            .noneMatch(drop ->
                drop.kind() == Drop.Kind.FIELD
                    && drop.memberId() == index.getFieldId()
                    && index.classIds.contains(drop.classId()));
  }

  /** Returns whether every stored instance of {@code classId} has null in the indexed field. */
  private boolean hasNoValue(int classId, Coverage index) {
    ClassModel model = findConcreteClass(running, classId);
    return model == null
        || (!index.getType().isPrimitive()
            && confirmations.reusedNames().isEmpty()
            && model.getFields().stream().noneMatch(field -> field.getId() == index.getFieldId()));
  }

  /**
   * Returns whether {@code index} may use the stored entries of {@code previous}.
   *
   * @param states null while an earlier release may run events, which neither follows a moved index
   *     nor skips the entries of a dropped class
   */
  private boolean maySucceed(Coverage previous, Coverage index, @Nullable IndexStates states) {
    Build build = history.getIndexBuild(previous.model.id());
    boolean wasIgnored =
        history.indexBuilds() == null && (states == null || !states.hasBuild(build));
    boolean mayHaveStaleEntries = states == null || !states.isVerified(build);
    return !wasIgnored
        && !(mayHaveStaleEntries && reusesDroppedClass(index))
        && (states != null
            || (previous.model.id() == index.model.id() && !needsVerification(previous, index)));
  }

  /** The entries that a dropped class has left would count again for a new class of its name. */
  private boolean reusesDroppedClass(Coverage index) {
    return history.purges().stream()
        .map(VersionHistory.Purge::drop)
        .anyMatch(drop ->
            drop.kind() == Drop.Kind.CLASS
                && index.classIds.contains(drop.classId())
                && !isConcrete(running, drop.classId()));
  }

  private static boolean needsVerification(Coverage previous, Coverage index) {
    return (index.model.isUnique() && !previous.model.isUnique())
        || !index.classIds.containsAll(previous.classIds);
  }

  private static boolean hasSameTexts(Class<?> previous, Class<?> type) {
    return previous == type
        || (previous == int.class && type == long.class)
        || (previous == Integer.class && type == Long.class);
  }

  private static boolean isConcrete(Schema schema, int classId) {
    return findConcreteClass(schema, classId) != null;
  }

  private static @Nullable ClassModel findConcreteClass(Schema schema, int classId) {
    ClassModel model = schema.findClass(classId);
    return model == null || Modifier.isAbstract(model.getType().getModifiers()) ? null : model;
  }

  private static List<Coverage> listCoverage(Schema schema) {
    Map<Long, Coverage> coverageById = new TreeMap<>();
    for (ClassModel model : schema.getClasses()) {
      for (FieldModel field : model.getFields()) {
        IndexModel index = IndexModel.findIndex(model, field);
        if (index != null) {
          Coverage coverage =
              coverageById.computeIfAbsent(index.id(), _ -> new Coverage(index, new HashSet<>()));
          if (isConcrete(schema, model.getId())) {
            coverage.classIds.add(model.getId());
          }
        }
      }
    }
    return List.copyOf(coverageById.values());
  }
}
