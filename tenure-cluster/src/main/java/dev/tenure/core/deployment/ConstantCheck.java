package dev.tenure.core.deployment;

import dev.tenure.core.value.StoredConstant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Compares the static constants of two versions as sets of paths with their content. A value that
 * was stored from a constant that disappears is read as a copy, or as another constant with equal
 * content.
 */
final class ConstantCheck {
  private record Content(String className, long hash) {
    Content(StoredConstant constant) {
      this(constant.className(), constant.contentHash());
    }
  }

  private final StoredIdentities previous;
  private final StoredIdentities next;
  private final Problems problems;
  private final Set<String> changedClasses = new HashSet<>();
  private final Set<StoredConstant> reportedConstants = new HashSet<>();

  private ConstantCheck(StoredIdentities previous, StoredIdentities next, Problems problems) {
    this.previous = previous;
    this.next = next;
    this.problems = problems;
  }

  /**
   * Reports each change, and returns the classes that lose their identity once it is confirmed.
   *
   * @param mayLackConstants whether {@link DeclarationStubs} completed {@code previous}
   */
  static Set<String> checkConstants(
      StoredIdentities previous,
      StoredIdentities next,
      boolean mayLackConstants,
      Problems problems) {
    ConstantCheck check = new ConstantCheck(previous, next, problems);
    for (StoredConstant removed : subtractConstants(previous, next)) {
      if (check.isCompared(removed.className())) {
        check.reportConstant(
            removed,
            "was removed or changed, so its stored values would no longer be that constant. If it was renamed, annotate it with @StoredAs.");
      }
    }
    Map<Content, List<StoredConstant>> earlierByContent =
        previous.streamAllConstants().collect(Collectors.groupingBy(Content::new));
    for (StoredConstant added : subtractConstants(next, previous)) {
      check.checkAddition(
          added, earlierByContent.getOrDefault(new Content(added), List.of()), mayLackConstants);
    }
    return check.changedClasses;
  }

  private static List<StoredConstant> subtractConstants(
      StoredIdentities minuend, StoredIdentities subtrahend) {
    Set<StoredConstant> excluded = new HashSet<>(subtrahend.constants());
    return minuend.constants().stream().filter(constant -> !excluded.contains(constant)).toList();
  }

  /** {@code equalConstants} are those of earlier versions with the content of {@code added}. */
  private void checkAddition(
      StoredConstant added, List<StoredConstant> equalConstants, boolean mayLackConstants) {
    if (equalConstants.isEmpty()
        && (mayLackConstants || previous.classesWithLostIdentity().contains(added.className()))) {
      reportConstant(
          added,
          "is new or changed, and not all earlier constants of its class are known. The stored values of one with equal content would be read as it.");
    }
    for (StoredConstant earlier : equalConstants) {
      if (earlier.path().equals(added.path())) {
        continue;
      }
      if (!next.constants().contains(earlier)) {
        reportConstant(
            earlier,
            "had the content of "
                + added.getDisplayName()
                + ", as which it would be read in stored values and by older Java clients. If it was renamed, annotate it with @StoredAs.");
      } else {
        reportConstant(
            added,
            "has the content of another constant, so values that were stored under a former name or index would be read as neither.");
      }
    }
  }

  /** The values of a class that {@code next} does not store can return in a later version. */
  private boolean isCompared(String className) {
    return (next.sharingByClass().containsKey(className) ? next : previous).isCompared(className);
  }

  private void reportConstant(StoredConstant constant, String problem) {
    if (!reportedConstants.add(constant)) {
      return;
    }
    boolean isCompared = isCompared(constant.className());
    if (isCompared) {
      changedClasses.add(constant.className());
    }
    problems.reportUnlessDropped(
        constant.getDeclaringClassName(),
        constant.getDisplayName(),
        problem,
        isCompared
            ? "To let == reject its event for equal instances of " + constant.className()
            : "If no stored value or client needs its identity");
  }
}
