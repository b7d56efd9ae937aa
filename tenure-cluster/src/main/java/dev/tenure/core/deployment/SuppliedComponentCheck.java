package dev.tenure.core.deployment;

import dev.tenure.core.deployment.ComponentSurvey.Computation;
import dev.tenure.core.execution.Drop;
import dev.tenure.core.value.StoredNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Decides which components a record's constructor supplies to the stored values that lack them.
 *
 * <p>An encoding has each component that the constructor computes, and omits any other that is 0,
 * false or null. So the constructor supplies a component only if it has computed it since the
 * component was added. Every other computed component is recorded as {@linkplain
 * Drop#ofUnsuppliedComponent unsupplied}. Cluster version 8 recorded none, and supplied them all.
 */
final class SuppliedComponentCheck {
  private final SchemaDescriptor previous;
  private final ClassChanges code;
  private final Problems problems;

  SuppliedComponentCheck(SchemaDescriptor previous, ClassChanges code, Problems problems) {
    this.previous = previous;
    this.code = code;
    this.problems = problems;
  }

  /**
   * Reports each change of a supplied value, and returns the unsupplied components of {@code next}
   * that are not among the {@code recorded} ones.
   */
  List<Drop> checkComponents(SchemaDescriptor next, Set<Drop> recorded) {
    return Stream.concat(
            selectComponents(next, recorded, this::checkComponent).stream(),
            selectComponents(previous, recorded, this::isRemovedWithOmittedValues).stream())
        .toList();
  }

  private static List<Drop> selectComponents(
      SchemaDescriptor descriptor,
      Set<Drop> recorded,
      BiPredicate<StoredClass, StoredMember> isUnsupplied) {
    List<Drop> unsupplied = new ArrayList<>();
    for (StoredClass type : descriptor.getClasses()) {
      if (type.kind() != StoredClass.Kind.STRUCT) {
        continue;
      }
      for (StoredMember member : type.members()) {
        Drop drop =
            Drop.ofUnsuppliedComponent(
                StoredNames.computeId(type.storedName()),
                StoredNames.computeId(member.storedName()));
        if (!recorded.contains(drop) && isUnsupplied.test(type, member)) {
          unsupplied.add(drop);
        }
      }
    }
    return unsupplied;
  }

  /** Such a member can return in a version that computes it. */
  private boolean isRemovedWithOmittedValues(StoredClass type, StoredMember member) {
    return type.use() != StoredClass.Use.RESULT
        && code.hasRunningMember(type, member)
        && !code.hasNextMember(type, member)
        && code.findRunningComputation(type, member) == null;
  }

  /** Returns whether {@code member} becomes unsupplied. */
  private boolean checkComponent(StoredClass type, StoredMember member) {
    StoredClass stored = previous.findClass(type.storedName());
    Computation next = code.findNextComputation(type, member);
    Computation running = code.findRunningComputation(type, member);
    if (stored == null || (running == null && code.hasRunningMember(type, member))) {
      return next != null;
    } else if (!previous.mayStoreInstances(stored) || (running == null && next == null)) {
      return false;
    } else if (next == null) {
      reportComponent(
          type,
          member,
          "is not computed by the constructor, which may supply it to older stored values. Keep that code.",
          "To let them read 0, false or null");
      return true;
    } else if (!next.isDeterministic()) {
      reportComponent(
          type,
          member,
          "would differ between reads of a stored value that lacks it, since the constructor uses the event or a context. Move that code to where the record is created.",
          "To let such values read 0, false or null");
      return true;
    } else if (running != null && !running.isKeptBy(next)) {
      reportChange(type.storedName(), member.displayName());
    }
    return false;
  }

  /** A subscriber knows no history, so its constructor supplies whatever a message lacks. */
  void checkMessages(List<ValueLayout> layouts) {
    for (ValueLayout stored : layouts) {
      ValueLayout successor = code.findNextLayout(stored.storedName());
      if (successor != null && !successor.isEnum()) {
        successor.listMembersMissingFrom(stored).stream()
            .filter(member -> code.changesComputation(stored.storedName(), member.storedName()))
            .forEach(member -> reportChange(stored.storedName(), member.displayName()));
      }
    }
  }

  private void reportChange(String className, String displayName) {
    problems.reportUnlessDropped(
        className,
        displayName,
        "may be supplied to older stored values by a constructor whose code has changed. Assign those values again first, which stores it.",
        "If no stored value lacks it, or to give them the new result (0, false or null if the constructor throws)");
  }

  private void reportComponent(
      StoredClass type, StoredMember member, String problem, String purpose) {
    problems.reportUnlessDropped(type.storedName(), member.displayName(), problem, purpose);
  }
}
