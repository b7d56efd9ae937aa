package dev.tenure.core.deployment;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes after which a new version would fail to read stored state, arguments or
 * results, or would silently misread them. It compares declarations and never looks at the state,
 * so the operator can override a removal, by <em>dropping</em> the name, where nothing of value is
 * stored.
 *
 * <p>A record or plain object keeps the values of its removed fields when it is changed or moved. A
 * collection that is one unit and holds a dropped enum constant or subtype can only be replaced. A
 * field can still hold an instance of a dropped context class, and an event that reads it is
 * rejected. Dropping a subtype that can hold contexts removes the ownership edges of its instances.
 * Once a dropped context class or field is erased, its name can normally be used again.
 */
final class CompatibilityCheck {
  private final SchemaDescriptor previous;
  private final SchemaDescriptor next;
  private final TypeCompatibility types;
  private final ClassChanges code;
  private final Problems problems;

  CompatibilityCheck(
      SchemaDescriptor stored, SchemaDescriptor next, ClassChanges code, Problems problems) {
    this.code = code;
    this.previous = stored;
    this.next = next;
    this.types = new TypeCompatibility(stored, next);
    this.problems = problems;
  }

  void checkClass(StoredClass stored) {
    StoredClass successor = next.findClass(stored.storedName());
    if (stored.status() == Status.DROPPED) {
      if (stored.isContext() ? !next.isConcreteContext(stored.storedName()) : successor == null) {
        return;
      } else if (previous.isPurging(stored)) {
        reportUnfinishedDrop(stored.displayName());
      } else {
        problems.report(
            stored.displayName()
                + " reuses the name of a dropped class, whose instances a field may still hold without their state. Give it another name or @StoredAs name.");
      }
      return;
    }
    if (!stored.isRetired() && stored.use() != StoredClass.Use.RESULT) {
      checkInstances(stored, successor);
    }
    if (successor != null) {
      checkLayout(stored, successor);
    }
  }

  /** Checks that an instance of {@code stored} can still be created wherever one may be stored. */
  private void checkInstances(StoredClass stored, @Nullable StoredClass successor) {
    List<String> lostTypes =
        stored.declaredTypes().stream()
            .filter(name ->
                next.isDeclaredType(name)
                    && (successor == null || !successor.declaredTypes().contains(name)))
            .toList();
    boolean isConcreteContext = stored.kind() == StoredClass.Kind.CONTEXT;
    if (successor == null) {
      if (isConcreteContext || (!stored.isContext() && !lostTypes.isEmpty())) {
        reportRemoval(stored, stored.displayName(), stored.storedName(), "instances may be stored");
      }
    } else if (isConcreteContext && successor.kind() == StoredClass.Kind.ABSTRACT_CONTEXT) {
      reportUnlessDropped(
          stored, stored.displayName(), "became abstract, but instances may be stored.");
    } else if (!lostTypes.isEmpty()) {
      reportUnlessDropped(
          stored,
          stored.displayName(),
          "is no longer a " + lostTypes.getFirst() + ", but may be stored as one.");
    }
  }

  private void checkLayout(StoredClass stored, StoredClass successor) {
    if (stored.kind() != successor.kind() && !(stored.isContext() && successor.isContext())) {
      problems.report(
          successor.displayName()
              + " changed from "
              + stored.kind().description
              + " to "
              + successor.kind().description
              + ". Add a class with another name instead.");
      return;
    }
    if (!stored.rootName().equals(successor.rootName())) {
      problems.report(
          successor.displayName()
              + " changed its topmost context class, which is part of every key, from "
              + stored.rootName()
              + " to "
              + successor.rootName()
              + ".");
    }
    if (stored.kind() == StoredClass.Kind.ABSTRACT_CONTEXT) {
      // It has no instances, and each subclass is checked with the members that it inherits.
      stored.members().stream()
          .filter(member -> member.status() == Status.DROPPED)
          .filter(member -> successor.findMember(member.storedName()) != null)
          .forEach(member -> reportUnfinishedDrop(member.displayName()));
      return;
    }
    for (StoredMember member : stored.members()) {
      StoredMember nextMember = successor.findMember(member.storedName());
      if (nextMember != null) {
        checkMember(member, nextMember, stored);
        checkViewSources(member, stored, successor);
        checkConstantValue(nextMember, stored);
      } else if (!member.isRetired() && code.isNextIdField(stored, member)) {
        reportUnlessDropped(
            stored,
            member.displayName(),
            "became the @Id field, so existing instances would read their ids in it.");
      }
    }
    if (stored.use() != StoredClass.Use.RESULT && code.losesComparable(stored)) {
      problems.reportUnlessDropped(
          stored.storedName(),
          stored.displayName() + ".compareTo",
          "does not implement Comparable, but stored sorted collections may need it.",
          "If no sorted collection or priority queue holds that class");
    }
    if (stored.kind() != StoredClass.Kind.ENUM && stored.use() != StoredClass.Use.RESULT) {
      successor
          .listMembersMissingFrom(stored)
          .forEach(member -> checkAddition(member, stored, successor));
    }
    stored
        .listMembersMissingFrom(successor)
        .forEach(member -> checkRemoval(member, stored, successor));
    if (stored.keyUse() == StoredClass.KeyUse.SORTED_KEY) {
      checkOrdinals(stored, successor.members());
    }
  }

  /** A stored view has no element of its own, so it needs the field that it presents. */
  private void checkViewSources(StoredMember view, StoredClass stored, StoredClass successor) {
    for (String sourceName : view.viewSourceNames()) {
      StoredMember source = stored.findMember(sourceName);
      if (source != null
          && successor.findMember(sourceName) == null
          && (view.isRetired() || !source.isRetired())) {
        problems.reportUnlessDropped(
            stored.storedName(),
            view.displayName(),
            "may be a view of "
                + source.displayName()
                + ", which was removed. Keep that field, or first assign a copy in every instance.",
            "If no instance holds such a view");
      }
    }
  }

  /** The reads of a compile-time constant are inlined, so it has never needed a stored value. */
  private void checkConstantValue(StoredMember member, StoredClass stored) {
    if (stored.use() == StoredClass.Use.STATE && code.losesConstantValue(stored, member)) {
      problems.reportUnlessDropped(
          stored.storedName(),
          member.displayName(),
          "was a compile-time constant. Each instance would read the value that it had when the instance was created, or 0, false or null if it was added later.",
          "To accept that");
    }
  }

  /** The {@link SuppliedComponentCheck} covers a component that a record's constructor computes. */
  private void checkAddition(StoredMember member, StoredClass stored, StoredClass successor) {
    if (stored.keyUse() != StoredClass.KeyUse.NONE) {
      problems.reportUnlessDropped(
          stored.storedName(),
          member.displayName(),
          "was added, but its class may be part of map keys or set elements, and the stored ones would not be found. Add a class with another name instead.",
          "If no key of that class is stored");
    } else if (code.findNextComputation(successor, member) == null
        && (member.initialValue() == StoredMember.InitialValue.OTHER
            || (stored.findMember(member.storedName()) == null
                && code.hasDerivedValue(stored, successor, member)))) {
      problems.reportUnlessDropped(
          stored.storedName(),
          member.displayName(),
          "was added with an initial value, which existing instances would not get. Give the field a meaning for which 0, false or null is right.",
          "To let them read 0, false or null");
    }
  }

  private void checkMember(StoredMember stored, StoredMember successor, StoredClass storedClass) {
    String name = successor.displayName();
    if (stored.status() == Status.DROPPED && storedClass.isContext()) {
      reportUnfinishedDrop(name);
    } else if (stored.status() == Status.DROPPED) {
      problems.report(
          name + " reuses the name of a dropped field. Give it another name or @StoredAs name.");
    } else if (!types.isReadableAs(
            stored.type(), successor.type(), storedClass.keyUse() != StoredClass.KeyUse.NONE)
        && !(storedClass.use() == StoredClass.Use.RESULT
            && types.isReadableAs(successor.type(), stored.type(), false))) {
      problems.report(
          stored.isRetired()
              ? name
                  + " reuses the name of a removed field of type "
                  + stored.type()
                  + ", whose values may still be stored. Give it another name or @StoredAs name."
              : name
                  + " changed from "
                  + stored.type()
                  + " to "
                  + successor.type()
                  + ", which cannot read the stored values. Keep the field and add another, or annotate a renamed class with @StoredAs.");
    } else if (!stored.typeVariables().equals(successor.typeVariables())) {
      problems.report(
          name
              + " uses other type parameters of its class than the stored values do. Keep the field and add another.");
    } else if (successor.isConstant() && !stored.isConstant()) {
      problems.report(
          name
              + " became final and immutable, but nodes may have cached an outdated value of it. Declare it without 'final'.");
    } else if (stored.isRetired()
        && storedClass.kind() != StoredClass.Kind.ENUM
        && storedClass.use() == StoredClass.Use.STATE) {
      checkRetiredValues(stored, new HashSet<>());
      // A purge runs while the new version serves, so it cannot erase a field that is in use.
      problems.reportUnlessReused(
          storedClass.storedName(),
          name,
          storedClass.isContext()
              ? "first deploy the running version with --drop " + stored.displayName()
              : "give it another name or @StoredAs name");
    }
  }

  /** Checks the classes that only the values of {@code member}, which returns, have kept. */
  private void checkRetiredValues(StoredMember member, Set<String> visitedNames) {
    for (StoredClass type : previous.getClasses()) {
      if (type.status() == Status.RETIRED
          && type.use() == StoredClass.Use.STATE
          && !type.isContext()
          && type.declaredTypes().stream().anyMatch(member.type()::mentionsClass)
          && visitedNames.add(type.storedName())) {
        checkInstances(type, next.findClass(type.storedName()));
        type.members().forEach(part -> checkRetiredValues(part, visitedNames));
      }
    }
  }

  private void checkRemoval(StoredMember member, StoredClass stored, StoredClass successor) {
    List<String> addedNames =
        successor.listMembersMissingFrom(stored).stream().map(StoredMember::displayName).toList();
    if (stored.kind() == StoredClass.Kind.ENUM) {
      if (stored.use() != StoredClass.Use.RESULT || !addedNames.isEmpty()) {
        reportRemoval(
            stored, member.displayName(), member.storedName(), "it may be stored or sent");
      }
    } else if (stored.keyUse() == StoredClass.KeyUse.POSSIBLE_KEY) {
      problems.reportUnlessDropped(
          stored.storedName(),
          member.displayName(),
          "was removed, but its class may be part of map keys or set elements, since some are declared as a type variable or as Object."
              + describeRename(member.storedName()),
          "If no key of that class is stored");
    } else if (stored.keyUse() != StoredClass.KeyUse.NONE) {
      problems.report(
          member.displayName()
              + " was removed, but it is part of stored map keys or set elements."
              + describeRename(member.storedName()));
    } else if (member.isOwning() && stored.use() == StoredClass.Use.STATE) {
      reportRemoval(
          stored, member.displayName(), member.storedName(), "the contexts in it would stay owned");
    } else if (!addedNames.isEmpty()) {
      reportRemoval(
          stored,
          member.displayName(),
          member.storedName(),
          "the new " + String.join(", ", addedNames) + " would start empty");
    } else if (stored.use() == StoredClass.Use.RESULT && !next.isInCallShape(stored.storedName())) {
      reportRemoval(
          stored,
          member.displayName(),
          member.storedName(),
          "older clients would read it as empty");
    }
  }

  /** Removing the last constants changes no position, and {@link #checkRemoval} reports it. */
  private void checkOrdinals(StoredClass stored, List<StoredMember> constants) {
    for (int ordinal = 0;
        ordinal < Math.min(stored.members().size(), constants.size());
        ordinal++) {
      StoredMember constant = stored.members().get(ordinal);
      if (constant.storedName().equals(constants.get(ordinal).storedName())) {
        continue;
      } else if (!constant.isRetired()) {
        problems.report(
            constant.displayName()
                + " changed its position, which orders the keys of a sorted collection. Add constants only at the end.");
        return;
      }
      problems.reportUnlessDropped(
          stored.storedName(),
          constant.displayName(),
          "was removed by an earlier version, and its keys in sorted collections would be read as "
              + constants.get(ordinal).displayName()
              + ".",
          "If no such key is stored");
    }
  }

  private void reportRemoval(
      StoredClass stored, String displayName, String storedName, String consequence) {
    reportUnlessDropped(
        stored, displayName, "was removed, but " + consequence + "." + describeRename(storedName));
  }

  private static String describeRename(String storedName) {
    return " If it was renamed, annotate it with @StoredAs(\"" + storedName + "\").";
  }

  private void reportUnlessDropped(StoredClass stored, String displayName, String problem) {
    problems.reportUnlessDropped(stored.storedName(), displayName, problem, "To give up its state");
  }

  private void reportUnfinishedDrop(String displayName) {
    problems.report(
        displayName
            + " reuses a name whose dropped state is not erased yet. Deploy the running version again first, which finishes that.");
  }
}
