package dev.tenure.instrument;

import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.HiddenFields;
import dev.tenure.core.value.TypeSurvey;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the classes with {@link HiddenFields} that an application evidently stores. Any other use
 * that would lose their state rejects its event.
 */
final class HiddenStateCheck {
  private HiddenStateCheck() {}

  static List<String> listProblems(Schema schema) {
    Stream<Class<?>> valueClasses =
        schema.getClasses().stream()
            .flatMap(model -> model.getFields().stream())
            .flatMap(field -> streamDeclaredClasses(TypeSurvey.of(field.getCodec())));
    return Stream.concat(schema.getClasses().stream().map(ClassModel::getType), valueClasses)
        .distinct()
        .map(HiddenFields::of)
        .filter(fields -> !fields.isEmpty())
        .map(HiddenFields::describeProblem)
        .sorted()
        .toList();
  }

  /** Omits the classes that only a supertype such as {@code Object} admits, and singletons. */
  private static Stream<Class<?>> streamDeclaredClasses(TypeSurvey survey) {
    return survey.listValueClasses().stream()
        .filter(type -> !type.isAnonymousClass() && !type.isLocalClass() && !type.isEnum())
        .filter(type ->
            Arrays.stream(type.getDeclaredConstructors())
                .anyMatch(constructor -> !Modifier.isPrivate(constructor.getModifiers())))
        .filter(type ->
            survey.isDeclaredClass(type)
                || survey.getSubtypings().stream()
                    .anyMatch(subtyping ->
                        subtyping.subtype() == type
                            && !ClassCatalog.isJdkClass(subtyping.declaredType())
                            && survey.isDeclaredClass(subtyping.declaredType())));
  }
}
