package dev.tenure.core.deployment;

import dev.tenure.core.value.StoredNames;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a deployment learns from the classes of the running and the next version, and not from their
 * descriptors.
 *
 * @param addedTransientFields the fields that the next version stores or sends although it newly
 *     declares them {@code transient}
 * @param mayLackConstants whether the running version is described by {@link DeclarationStubs}
 */
record CodeChanges(
    ParameterOrderCheck orderCheck,
    ClassChanges classChanges,
    List<String> addedTransientFields,
    boolean mayLackConstants) {
  static final CodeChanges NONE =
      new CodeChanges(
          ParameterOrderCheck.EMPTY, ClassChanges.NONE, List.of(), /* mayLackConstants= */ false);

  /** One name confirms all fields, since dropping a field's own name means erasing it. */
  private static final String TRANSIENT_NAME = "transient";

  /** {@code stored} describes {@code running}, and {@code declared} describes {@code next}. */
  static CodeChanges of(
      Application running, SchemaDescriptor stored, Application next, SchemaDescriptor declared) {
    Set<String> formerPaths =
        streamTransientFields(running, stored)
            .map(CodeChanges::getPath)
            .collect(Collectors.toSet());
    return new CodeChanges(
        ParameterOrderCheck.of(running, next),
        ClassChanges.of(running, next),
        describeFields(
            streamTransientFields(next, declared)
                .filter(field -> !formerPaths.contains(getPath(field)))),
        running.isStub());
  }

  void reportProblems(Problems problems) {
    orderCheck.reportUnverifiedMethods(problems);
    if (!addedTransientFields.isEmpty()) {
      problems.reportUnlessDropped(
          TRANSIENT_NAME,
          TRANSIENT_NAME,
          describeProblem(addedTransientFields),
          "To store and send it");
    }
  }

  /** See {@link Application#checkTransientFields}. */
  static void checkFirstVersion(Application application, List<String> droppedNames) {
    // Most applications are spared the survey of their bytecode.
    if (droppedNames.contains(TRANSIENT_NAME)
        || application.code().getClasses().stream()
            .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
            .noneMatch(field -> Modifier.isTransient(field.getModifiers()))) {
      return;
    }
    List<String> fields =
        describeFields(streamTransientFields(application, SchemaDescriptor.of(application)));
    if (!fields.isEmpty()) {
      throw new IllegalArgumentException(
          "%1$s %2$s To store and send it, repeat the command with --drop %1$s."
              .formatted(TRANSIENT_NAME, describeProblem(fields)));
    }
  }

  private static List<String> describeFields(Stream<Field> fields) {
    return fields.map(StoredNames::describeField).distinct().sorted().toList();
  }

  private static String describeProblem(List<String> transientFields) {
    return "has no effect on "
        + String.join(", ", transientFields)
        + ": such a field is stored, and sent to clients with its object. Remove the field or the modifier.";
  }

  private static Stream<Field> streamTransientFields(
      Application application, SchemaDescriptor descriptor) {
    return application.code().getClasses().stream()
        .flatMap(type -> {
          StoredClass stored = descriptor.findClass(StoredNames.getStoredName(type));
          return stored == null
              ? Stream.empty()
              : Stream.<Class<?>>iterate(type, owner -> owner != null, Class::getSuperclass)
                  .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                  .filter(field ->
                      Modifier.isTransient(field.getModifiers())
                          && stored.findMember(StoredNames.getStoredName(field)) != null);
        });
  }

  private static String getPath(Field field) {
    return StoredNames.getStoredName(field.getDeclaringClass())
        + "."
        + StoredNames.getStoredName(field);
  }
}
