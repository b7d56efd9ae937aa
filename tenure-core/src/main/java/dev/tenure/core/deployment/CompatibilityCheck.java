package dev.tenure.core.deployment;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes after which a new version would fail to read stored state, or would silently
 * read it as empty. It compares declarations and never looks at the state, so the operator can
 * override a removal, by <em>dropping</em> the name, where nothing of value is stored.
 */
final class CompatibilityCheck {
  private final SchemaDescriptor next;
  private final Collection<String> droppedNames;

  /** A set, because every subclass reports the problems of an inherited field. */
  private final Set<String> problems = new LinkedHashSet<>();

  CompatibilityCheck(SchemaDescriptor next, Collection<String> droppedNames) {
    this.next = next;
    this.droppedNames = droppedNames;
  }

  List<String> findProblems(Collection<StoredClass> storedClasses) {
    for (StoredClass stored : storedClasses) {
      StoredClass successor = next.findClass(stored.storedName());
      if (!stored.isRetired()) {
        checkInstances(stored, successor);
      }
      if (successor != null) {
        checkLayout(stored, successor);
      }
    }
    return List.copyOf(problems);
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
        reportRemoval(stored.displayName(), stored.storedName(), "instances may be stored");
      }
    } else if (isConcreteContext && successor.kind() == StoredClass.Kind.ABSTRACT_CONTEXT) {
      reportUnlessDropped(stored.displayName(), "became abstract, but instances may be stored.");
    } else if (!lostTypes.isEmpty()) {
      reportUnlessDropped(
          stored.displayName(),
          "is no longer a " + lostTypes.getFirst() + ", but may be stored as one.");
    }
  }

  private void checkLayout(StoredClass stored, StoredClass successor) {
    if (stored.kind() != successor.kind() && !(stored.isContext() && successor.isContext())) {
      problems.add(
          successor.displayName()
              + " changed from "
              + stored.kind().description
              + " to "
              + successor.kind().description
              + ". Add a class with another name instead.");
      return;
    }
    if (!stored.rootName().equals(successor.rootName())) {
      problems.add(
          successor.displayName()
              + " changed its topmost context class, which is part of every key, from "
              + stored.rootName()
              + " to "
              + successor.rootName()
              + ".");
    }
    for (StoredMember member : stored.members()) {
      StoredMember nextMember = successor.findMember(member.storedName());
      if (nextMember != null) {
        checkMember(member, nextMember);
      }
    }
    stored
        .listMembersMissingFrom(successor)
        .forEach(member -> checkRemoval(member, stored, successor));
    if (stored.keyUse() == StoredClass.KeyUse.SORTED_KEY) {
      checkOrdinals(stored.listCurrentMembers(), successor.members());
    }
  }

  private void checkMember(StoredMember stored, StoredMember successor) {
    String name = successor.displayName();
    if (!isReadableAs(stored.type(), successor.type())) {
      problems.add(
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
      problems.add(
          name
              + " uses other type parameters of its class than the stored values do. Keep the field and add another.");
    } else if (successor.isConstant() && !stored.isConstant()) {
      problems.add(
          name
              + " became final and immutable, but nodes may have cached an outdated value of it. Declare it without 'final'.");
    }
  }

  private boolean isReadableAs(StoredType stored, StoredType successor) {
    StoredClass storedClass = next.findClass(stored.name());
    if (!stored.name().equals(successor.name()) && !stored.widensTo(successor)) {
      // A reference to a context is its key, whichever supertype is declared.
      return storedClass != null
          && storedClass.isContext()
          && storedClass.declaredTypes().contains(successor.name());
    }
    return stored.arguments().size() == successor.arguments().size()
        && IntStream.range(0, stored.arguments().size())
            .allMatch(index ->
                isReadableAs(stored.arguments().get(index), successor.arguments().get(index)));
  }

  private void checkRemoval(StoredMember member, StoredClass stored, StoredClass successor) {
    List<String> addedNames =
        successor.listMembersMissingFrom(stored).stream().map(StoredMember::displayName).toList();
    if (stored.kind() == StoredClass.Kind.ENUM) {
      reportRemoval(member.displayName(), member.storedName(), "it may be stored");
    } else if (stored.keyUse() != StoredClass.KeyUse.NONE) {
      problems.add(
          member.displayName()
              + " was removed, but it is part of stored map keys or set elements."
              + describeRename(member.storedName()));
    } else if (member.isOwning()) {
      reportRemoval(
          member.displayName(), member.storedName(), "the contexts in it would stay owned");
    } else if (!addedNames.isEmpty()) {
      reportRemoval(
          member.displayName(),
          member.storedName(),
          "the new " + String.join(", ", addedNames) + " would start empty");
    }
  }

  private void checkOrdinals(List<StoredMember> storedConstants, List<StoredMember> constants) {
    IntStream.range(0, storedConstants.size())
        .filter(ordinal ->
            ordinal >= constants.size()
                || !storedConstants
                    .get(ordinal)
                    .storedName()
                    .equals(constants.get(ordinal).storedName()))
        .findFirst()
        .ifPresent(ordinal ->
            problems.add(
                storedConstants.get(ordinal).displayName()
                    + " changed its position, which orders the keys of a sorted collection. Add constants only at the end."));
  }

  private void reportRemoval(String displayName, String storedName, String consequence) {
    reportUnlessDropped(
        displayName, "was removed, but " + consequence + "." + describeRename(storedName));
  }

  private static String describeRename(String storedName) {
    return " If it was renamed, annotate it with @StoredAs(\"" + storedName + "\").";
  }

  private void reportUnlessDropped(String displayName, String problem) {
    if (!droppedNames.contains(displayName)) {
      problems.add(
          displayName
              + " "
              + problem
              + " To give up its state, run 'tenure deploy' with --drop "
              + displayName
              + ".");
    }
  }
}
