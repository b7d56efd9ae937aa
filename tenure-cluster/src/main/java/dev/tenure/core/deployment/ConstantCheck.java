package dev.tenure.core.deployment;

import dev.tenure.core.value.Sharing;
import dev.tenure.core.value.StoredConstant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the changes after which a stored or returned static constant would be read as another one,
 * or as a copy.
 */
final class ConstantCheck {
  private record Content(String className, long hash) {
    Content(StoredConstant constant) {
      this(constant.className(), constant.contentHash());
    }
  }

  /** Distinguishes a constant with a new path from another constant that took over its content. */
  private static final class MoveDetector {
    private final Set<String> previousFields = new HashSet<>();
    private final Set<String> nextFields = new HashSet<>();
    private final Map<Content, StoredConstant> successors = new HashMap<>();

    MoveDetector(SchemaDescriptor previous, SchemaDescriptor next) {
      previous.getConstants().forEach(constant -> previousFields.add(constant.getFieldPath()));
      for (StoredConstant constant : next.getConstants()) {
        nextFields.add(constant.getFieldPath());
        successors.put(new Content(constant), constant);
      }
    }

    /** Exactly one constant of the next version must have the content of {@code constant}. */
    boolean isMoved(StoredConstant constant) {
      StoredConstant successor = Objects.requireNonNull(successors.get(new Content(constant)));
      if (successor.getFieldPath().equals(constant.getFieldPath())) {
        return true;
      }
      boolean isFieldRemoved = !nextFields.contains(constant.getFieldPath());
      boolean isFieldAdded = !previousFields.contains(successor.getFieldPath());
      if (constant.hasIndexedPath() == successor.hasIndexedPath()) {
        return isFieldRemoved && isFieldAdded;
      }
      // A part was extracted into a static field, or a static field was inlined.
      return constant.hasIndexedPath() ? isFieldAdded : isFieldRemoved;
    }
  }

  private ConstantCheck() {}

  static void checkConstants(SchemaDescriptor previous, SchemaDescriptor next, Problems problems) {
    Map<Content, Long> previousCounts = countByContent(previous);
    Map<Content, Long> nextCounts = countByContent(next);
    Set<StoredConstant> nextConstants = new HashSet<>(next.getConstants());
    Set<String> previousPaths = listPaths(previous);
    Set<String> nextPaths = listPaths(next);
    MoveDetector moves = new MoveDetector(previous, next);
    Set<String> classesWithNewConstants =
        next.getConstants().stream()
            .filter(constant -> !previousPaths.contains(constant.path()))
            .map(StoredConstant::className)
            .collect(Collectors.toSet());
    for (StoredConstant constant : previous.getConstants()) {
      long equalCount = nextCounts.getOrDefault(new Content(constant), 0L);
      boolean isFoundByContent =
          equalCount == 1 && previousCounts.getOrDefault(new Content(constant), 0L) == 1;
      boolean isRemoved = !nextPaths.contains(constant.path());
      boolean isMoved = isFoundByContent && moves.isMoved(constant);
      boolean isCompared = next.getSharingByClass().get(constant.className()) == Sharing.OBJECT_ID;
      if (isMoved || nextConstants.contains(constant)) {
        // A value that was stored before a move is found only by its content.
        if (isCompared
            && equalCount > 1
            && previousCounts.getOrDefault(new Content(constant), 0L) == 1) {
          reportConstant(
              constant,
              "has the content of a new or changed constant, so values that were stored under a former name or index would be read as neither.",
              problems);
        }
        continue;
      }
      StoredClass type = previous.findClass(constant.className());
      boolean isStored = type == null || type.use() != StoredClass.Use.RESULT;
      if (equalCount > 0) {
        reportConstant(
            constant,
            "was removed or changed, and could be read as another constant with equal content, in stored values and by older Java clients. If it was renamed, annotate it with @StoredAs.",
            problems);
      } else if (isStored && isRemoved && classesWithNewConstants.contains(constant.className())) {
        reportConstant(
            constant,
            "was removed, and its stored values would not be read as any new constant. If it was renamed, keep its content and annotate it with @StoredAs.",
            problems);
      } else if (isStored
          && !isRemoved
          && previous.listPartClasses(constant.className()).stream()
              .anyMatch(className -> hasAddedFields(className, previous, next))) {
        reportConstant(
            constant,
            "changed its content while its class, or that of a part, gained a field, so its stored values would no longer be that constant. Leave the field at 0, false or null in it.",
            problems);
      } else if (!isRemoved && isCompared) {
        reportConstant(
            constant,
            "changed its content, so its stored values may no longer be that constant. Keep its content, or use an enum.",
            problems);
      } else {
        checkRemovedFields(constant, previous, next, problems);
      }
    }
    for (StoredConstant constant : previous.getFormerConstants()) {
      long equalCount = nextCounts.getOrDefault(new Content(constant), 0L);
      boolean isMoved = equalCount == 1 && constant.hasIndexedPath() && moves.isMoved(constant);
      if (equalCount > 0 && !isMoved && !nextConstants.contains(constant)) {
        reportConstant(
            constant,
            "of an earlier version has the content of a new or changed constant, as which it could be read in stored values and by older Java clients. If it was renamed, annotate it with @StoredAs.",
            problems);
      } else if (equalCount == 0) {
        checkRemovedFields(constant, previous, next, problems);
      }
    }
  }

  /** Reports each constant of {@code next} whose former content {@code previous} may lack. */
  static void reportUnverifiedConstants(
      SchemaDescriptor previous, SchemaDescriptor next, Problems problems) {
    Set<String> previousPaths = listPaths(previous);
    for (StoredConstant constant : next.getConstants()) {
      if (!previousPaths.contains(constant.path())) {
        reportConstant(
            constant,
            "cannot be compared with the constants of the stored application, which does not load. Confirm it if it keeps its name and content, and no removed constant had that content.",
            problems);
      }
    }
  }

  /** The content hash of {@code constant} includes the removed fields, which decoding ignores. */
  private static void checkRemovedFields(
      StoredConstant constant,
      SchemaDescriptor previous,
      SchemaDescriptor next,
      Problems problems) {
    if (next.getConstants().stream()
            .anyMatch(other ->
                other.className().equals(constant.className())
                    && !other.path().equals(constant.path()))
        && previous.listPartClasses(constant.className()).stream()
            .anyMatch(className -> hasRemovedFields(className, previous, next))) {
      reportConstant(
          constant,
          "lost a field, without which it could be read as another constant, in stored values and by older Java clients. Check that no other constant has its remaining former content.",
          problems);
    }
  }

  private static boolean hasRemovedFields(
      String className, SchemaDescriptor previous, SchemaDescriptor next) {
    StoredClass stored = previous.findClass(className);
    StoredClass successor = next.findClass(className);
    return stored != null
        && successor != null
        && !stored.listMembersMissingFrom(successor).isEmpty();
  }

  /** Returns the constants of all versions before {@code next} whose content none of its has. */
  static List<StoredConstant> listFormerConstants(
      SchemaDescriptor previous, SchemaDescriptor next) {
    Set<Content> nextContents = countByContent(next).keySet();
    return Stream.concat(previous.getFormerConstants().stream(), previous.getConstants().stream())
        .filter(constant -> !nextContents.contains(new Content(constant)))
        .toList();
  }

  private static Map<Content, Long> countByContent(SchemaDescriptor descriptor) {
    return descriptor.getConstants().stream()
        .collect(Collectors.groupingBy(Content::new, Collectors.counting()));
  }

  private static Set<String> listPaths(SchemaDescriptor descriptor) {
    return descriptor.getConstants().stream().map(StoredConstant::path).collect(Collectors.toSet());
  }

  private static boolean hasAddedFields(
      String className, SchemaDescriptor previous, SchemaDescriptor next) {
    StoredClass stored = previous.findClass(className);
    StoredClass successor = next.findClass(className);
    return stored != null
        && successor != null
        && !successor.listMembersMissingFrom(stored).isEmpty();
  }

  private static void reportConstant(StoredConstant constant, String problem, Problems problems) {
    problems.reportUnlessDropped(
        constant.getDeclaringClassName(),
        constant.getDisplayName(),
        problem,
        "If no stored value or client needs its identity");
  }
}
