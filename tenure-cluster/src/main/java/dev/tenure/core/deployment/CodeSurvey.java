package dev.tenure.core.deployment;

import dev.tenure.MethodReference;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link SchemaDescriptor} needs from an application's bytecode, which reflection cannot
 * tell.
 */
final class CodeSurvey {
  private static final String METHOD_REFERENCE_PREFIX =
      "L" + MethodReference.class.getName().replace('.', '/');

  private final InitializerSurvey initializers;
  private final ViewSurvey views;
  private final MessageSurvey messages;
  private final Set<DirectMethodHandleDesc> followUpTargets = new HashSet<>();
  private boolean usesPriorityQueue;

  CodeSurvey(Collection<byte[]> classFiles) {
    List<ClassModel> models = classFiles.stream().map(ClassFile.of()::parse).toList();
    initializers = new InitializerSurvey(models);
    views = new ViewSurvey(models);
    messages = new MessageSurvey(models);
    for (ClassModel model : models) {
      for (var entry : model.constantPool()) {
        usesPriorityQueue |=
            entry instanceof ClassEntry type
                && type.asInternalName().equals("java/util/PriorityQueue");
      }
      for (var method : model.methods()) {
        if (!method.methodName().equalsString("$deserializeLambda$")) {
          InitializerSurvey.listInstructions(method).forEach(this::surveyMethodReference);
        }
      }
    }
  }

  static CodeSurvey of(Application application) {
    Map<String, byte[]> classFiles = application.bundle().extractClassFiles();
    return new CodeSurvey(
        application.code().getClasses().stream()
            .map(type -> Objects.requireNonNull(classFiles.get(type.getName())))
            .toList());
  }

  Set<ClassDesc> getMessageTypes() {
    return messages.getMessageTypes();
  }

  InitializerSurvey getInitializers() {
    return initializers;
  }

  ViewSurvey getViews() {
    return views;
  }

  boolean usesPriorityQueue() {
    return usesPriorityQueue;
  }

  InitializerSurvey.Initializer getInitializer(Field field) {
    return initializers.getInitializer(field);
  }

  /** Returns whether the application can send a follow-up event or timer to {@code method}. */
  boolean isFollowUpTarget(Executable method, Class<?> targetClass) {
    List<String> parameters =
        Arrays.stream(method.getParameterTypes()).map(Class::descriptorString).toList();
    return followUpTargets.stream()
        .anyMatch(target ->
            mayCallMethod(target, method.getName())
                && isSubtypeOf(targetClass, target.invocationType().parameterType(0))
                && target.invocationType().parameterList().stream()
                    .skip(1)
                    .map(ClassDesc::descriptorString)
                    .toList()
                    .equals(parameters));
  }

  /** Kotlin discards a result in a static adapter, which it names {@code caller$method}. */
  private static boolean mayCallMethod(DirectMethodHandleDesc target, String methodName) {
    return target.invocationType().parameterCount() > 0
        && (target.kind() == DirectMethodHandleDesc.Kind.STATIC
            ? target
                .methodName()
                .matches("(?!lambda\\$).+\\$" + Pattern.quote(methodName) + "(\\$\\d+)?")
            : target.methodName().equals(methodName));
  }

  static boolean isSubtypeOf(@Nullable Class<?> type, ClassDesc supertype) {
    return type != null
        && (type.descriptorString().equals(supertype.descriptorString())
            || isSubtypeOf(type.getSuperclass(), supertype)
            || Arrays.stream(type.getInterfaces())
                .anyMatch(other -> isSubtypeOf(other, supertype)));
  }

  /** Returns whether {@code lambda} creates a {@link MethodReference}. */
  static boolean isMethodReference(InvokeDynamicInstruction lambda) {
    return lambda.typeSymbol().returnType().descriptorString().startsWith(METHOD_REFERENCE_PREFIX);
  }

  private void surveyMethodReference(Instruction instruction) {
    if (instruction instanceof InvokeDynamicInstruction lambda
        && isMethodReference(lambda)
        && lambda.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc target) {
      followUpTargets.add(target);
    }
  }
}
