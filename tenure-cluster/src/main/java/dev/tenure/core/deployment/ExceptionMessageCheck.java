package dev.tenure.core.deployment;

import dev.tenure.core.schema.SchemaException;
import dev.tenure.core.value.MessageOverrides;
import dev.tenure.core.value.ReachableCode;
import dev.tenure.core.value.StoredNames;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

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
            Type.getInternalName(exceptionClass),
            "getMessage",
            "()Ljava/lang/String;",
            internalName -> classFiles.get(internalName.replace('/', '.')),
            supertype -> listReceivers(supertype, exceptionClass))
        .getMethods().stream()
            .flatMap(method -> method.instructions().stream())
            .anyMatch(this::usesNodeState);
  }

  /** The overrides in other exception classes do not run for {@code exceptionClass}. */
  private List<String> listReceivers(String supertype, Class<?> exceptionClass) {
    return classes.stream()
        .filter(type -> CodeSurvey.isSubtypeOf(type, ClassDesc.ofInternalName(supertype)))
        .filter(type -> type == exceptionClass || !Throwable.class.isAssignableFrom(type))
        .map(Type::getInternalName)
        .toList();
  }

  private boolean usesNodeState(AbstractInsnNode instruction) {
    return switch (instruction) {
      case FieldInsnNode access ->
          contextTypes.contains(ClassDesc.ofInternalName(access.owner))
              || contextTypes.contains(ClassDesc.ofDescriptor(access.desc));
      case MethodInsnNode call ->
          call.name.equals("getCause") && call.desc.equals("()Ljava/lang/Throwable;");
      default -> false;
    };
  }
}
