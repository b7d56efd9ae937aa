package dev.tenure.core.deployment;

import dev.tenure.Id;
import dev.tenure.core.deployment.InitializerSurvey.Parameter;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.ValueType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares what the descriptors omit of the classes of the running and the next version. */
final class ClassChanges {
  static final ClassChanges NONE = new ClassChanges(Version.EMPTY, Version.EMPTY);

  private record Version(
      Map<String, Class<?>> classesByName,
      InitializerSurvey initializers,
      @Nullable ComponentSurvey components) {
    static final Version EMPTY = new Version(Map.of(), new InitializerSurvey(List.of()), null);

    static Version of(Application application) {
      Map<String, Class<?>> classesByName = new HashMap<>();
      application
          .code()
          .getClasses()
          .forEach(type -> classesByName.put(StoredNames.getStoredName(type), type));
      return new Version(
          classesByName,
          CodeSurvey.of(application).getInitializers(),
          application.isStub() ? null : new ComponentSurvey(application));
    }

    ComponentSurvey.@Nullable Computation findComputation(String className, String memberName) {
      return components == null
          ? null
          : findField(className, memberName)
              .findAny()
              .map(components::findComputation)
              .orElse(null);
    }

    Stream<Field> listFields(String className) {
      return Stream.ofNullable(classesByName.get(className))
          .flatMap(found -> ValueType.of(found).listFields().keySet().stream());
    }

    Stream<Field> findField(StoredClass type, StoredMember member) {
      return findField(type.storedName(), member.storedName());
    }

    Stream<Field> findField(String className, String memberName) {
      return listFields(className)
          .filter(field -> StoredNames.getStoredName(field).equals(memberName));
    }

    boolean isIdField(StoredClass type, StoredMember member) {
      return type.isContext()
          && findField(type, member).anyMatch(field -> field.isAnnotationPresent(Id.class));
    }

    boolean isConstant(StoredClass type, StoredMember member) {
      return findField(type, member).anyMatch(initializers::isConstant);
    }

    boolean isComparable(StoredClass type) {
      Class<?> found = classesByName.get(type.storedName());
      return found != null && Comparable.class.isAssignableFrom(found);
    }

    Set<List<String>> listConstructorSignatures(String className) {
      return Stream.ofNullable(classesByName.get(className))
          .flatMap(type -> Arrays.stream(type.getDeclaredConstructors()))
          .map(ClassChanges::getSignature)
          .collect(Collectors.toSet());
    }
  }

  private final Version running;
  private final Version next;

  private ClassChanges(Version running, Version next) {
    this.running = running;
    this.next = next;
  }

  static ClassChanges of(Application running, Application next) {
    return new ClassChanges(Version.of(running), Version.of(next));
  }

  @Nullable ValueLayout findNextLayout(String storedName) {
    Class<?> type = next.classesByName.get(storedName);
    return type == null || StoredNames.isContextClass(type) || type.isInterface()
        ? null
        : ValueLayout.of(type);
  }

  boolean isNextIdField(StoredClass type, StoredMember member) {
    return next.isIdField(type, member);
  }

  /** Returns false also if the code of the running version's constructors is unknown. */
  boolean hasRunningMember(StoredClass type, StoredMember member) {
    return running.components != null && running.findField(type, member).findAny().isPresent();
  }

  boolean hasNextMember(StoredClass type, StoredMember member) {
    return next.findField(type, member).findAny().isPresent();
  }

  ComponentSurvey.@Nullable Computation findRunningComputation(
      StoredClass type, StoredMember member) {
    return running.findComputation(type.storedName(), member.storedName());
  }

  ComponentSurvey.@Nullable Computation findNextComputation(StoredClass type, StoredMember member) {
    return next.findComputation(type.storedName(), member.storedName());
  }

  /** Returns whether the running version computes the component, and the next may do otherwise. */
  boolean changesComputation(String className, String memberName) {
    ComponentSurvey.Computation computation = running.findComputation(className, memberName);
    return computation != null
        && !computation.isKeptBy(next.findComputation(className, memberName));
  }

  boolean losesComparable(StoredClass type) {
    return running.isComparable(type) && !next.isComparable(type);
  }

  boolean losesConstantValue(StoredClass type, StoredMember member) {
    return running.isConstant(type, member) && !next.isConstant(type, member);
  }

  /**
   * Returns whether the added {@code member} gets its value from what existing instances were
   * created with: their id, or a parameter that their constructor had.
   */
  boolean hasDerivedValue(StoredClass stored, StoredClass successor, StoredMember member) {
    Set<String> addedNames =
        successor.listMembersMissingFrom(stored).stream()
            .map(StoredMember::storedName)
            .collect(Collectors.toSet());
    Set<Parameter> existingSources =
        next.listFields(stored.storedName())
            .filter(field -> !addedNames.contains(StoredNames.getStoredName(field)))
            .flatMap(field -> next.initializers.getSources(field).stream())
            .collect(Collectors.toSet());
    // The member can have the parameter of a removed one, which needs confirmation anyway.
    boolean hasRemoval = !stored.listMembersMissingFrom(successor).isEmpty();
    return running.isIdField(stored, member)
        || next.findField(stored, member)
            .anyMatch(field -> {
              Set<Parameter> sources = next.initializers.getSources(field);
              return !Collections.disjoint(sources, existingSources)
                  || sources.stream()
                      .anyMatch(source ->
                          next.initializers.isForwarded(source)
                              || (!hasRemoval && isExistingConstructor(stored, field, source)));
            });
  }

  private boolean isExistingConstructor(StoredClass type, Field field, Parameter source) {
    Set<List<String>> declared =
        running.listConstructorSignatures(StoredNames.getStoredName(field.getDeclaringClass()));
    return running
            .listConstructorSignatures(type.storedName())
            .containsAll(next.listConstructorSignatures(type.storedName()))
        || Arrays.stream(field.getDeclaringClass().getDeclaredConstructors())
            .anyMatch(constructor ->
                source.belongsTo(constructor) && declared.contains(getSignature(constructor)));
  }

  private static List<String> getSignature(Constructor<?> constructor) {
    return Arrays.stream(constructor.getParameterTypes()).map(StoredNames::getStoredName).toList();
  }
}
