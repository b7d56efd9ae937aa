package dev.tenure.core.deployment;

import dev.tenure.core.schema.SchemaException;
import dev.tenure.core.value.MessageOverrides;
import dev.tenure.core.value.ReachableCode;
import dev.tenure.core.value.StoredNames;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Refuses an exception class that a Java client could not instantiate with the node's message: its
 * {@code getMessage} cannot be overridden, and uses a context or the cause, which a client lacks.
 */
final class ExceptionMessageCheck {
  private final List<Class<?>> classes;
  private final Map<String, byte[]> classFiles;
  private final Set<ClassDesc> contextTypes;

  private ExceptionMessageCheck(Application application) {
    classes = application.code().getClasses();
    classFiles = application.bundle().extractClassFiles();
    contextTypes =
        classes.stream()
            .filter(StoredNames::isContextClass)
            .map(type -> ClassDesc.of(type.getName()))
            .collect(Collectors.toSet());
  }

  /** Throws {@link SchemaException} if {@code application} has such a class. */
  static void checkExceptions(Application application) {
    ExceptionMessageCheck check = new ExceptionMessageCheck(application);
    List<String> problems =
        check.classes.stream()
            .filter(type ->
                Throwable.class.isAssignableFrom(type)
                    && !Modifier.isAbstract(type.getModifiers())
                    && !MessageOverrides.canOverrideMessage(type)
                    && check.needsNodeState(type))
            .map(type ->
                type.getSimpleName()
                    + ".getMessage uses a context or the cause, which a Java client lacks, and cannot be overridden there. Pass the text to super(...), or make the class and the method neither final nor sealed.")
            .toList();
    if (!problems.isEmpty()) {
      throw new SchemaException(problems);
    }
  }

  private boolean needsNodeState(Class<?> exceptionClass) {
    return new ReachableCode(
            ClassDesc.of(exceptionClass.getName()),
            "getMessage",
            "()Ljava/lang/String;",
            internalName -> classFiles.get(internalName.replace('/', '.')),
            supertype -> listReceivers(supertype, exceptionClass))
        .getMethods().stream()
            .flatMap(method -> method.instructions().stream())
            .anyMatch(this::usesNodeState);
  }

  /** The overrides in other exception classes do not run for {@code exceptionClass}. */
  private List<ClassDesc> listReceivers(ClassDesc supertype, Class<?> exceptionClass) {
    return classes.stream()
        .filter(type -> CodeSurvey.isSubtypeOf(type, supertype))
        .filter(type -> type == exceptionClass || !Throwable.class.isAssignableFrom(type))
        .map(type -> ClassDesc.of(type.getName()))
        .toList();
  }

  private boolean usesNodeState(Instruction instruction) {
    return switch (instruction) {
      case FieldInstruction access ->
          contextTypes.contains(access.owner().asSymbol())
              || contextTypes.contains(access.typeSymbol());
      case InvokeInstruction call ->
          call.name().equalsString("getCause")
              && call.type().equalsString("()Ljava/lang/Throwable;");
      default -> false;
    };
  }
}
