package dev.tenure.core.deployment;

import dev.tenure.Tenure;
import dev.tenure.core.execution.Drop;
import dev.tenure.core.value.ClassFiles;
import dev.tenure.core.value.ClassTraits;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.ReachableCode;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.TypeSurvey;
import dev.tenure.core.value.ValueCodecs;
import dev.tenure.core.value.ValueType;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Describes how the constructors of an application's records compute their components. */
final class ComponentSurvey {
  /**
   * @param codeHash the hash of the {@link ConstructorCode}, and of the code that it can run
   * @param isDeterministic whether that code uses neither the event nor a context's mutable state
   * @param exposedTypes the types in the record, by stored name, if that code passes values to the
   *     JDK, which reads ordinals, names and components without an instruction that names them
   */
  record Computation(int codeHash, boolean isDeterministic, Map<String, Shape> exposedTypes) {
    /** Returns whether {@code next} computes the same from every value that is stored. */
    boolean isKeptBy(@Nullable Computation next) {
      return next != null
          && codeHash == next.codeHash
          && isDeterministic == next.isDeterministic
          && exposedTypes.entrySet().stream()
              .allMatch(type -> type.getValue().isKeptBy(next.exposedTypes.get(type.getKey())));
    }
  }

  /** The Java names of an enum's constants or of another type's fields, in their order. */
  record Shape(String className, boolean isEnum, List<String> memberNames) {
    boolean isKeptBy(@Nullable Shape next) {
      return (isEnum && next != null)
          ? Collections.indexOfSubList(next.memberNames, memberNames) == 0
          : equals(next);
    }
  }

  private static final String TENURE_NAME = Type.getInternalName(Tenure.class);
  private static final Type STRING_TYPE = Type.getType(String.class);

  /** The methods that the JDK calls on a value that it is given. */
  private static final Set<String> CALLBACK_NAMES =
      Set.of("toString", "hashCode", "equals", "compareTo");

  private final Map<String, Class<?>> classesByInternalName;
  private final Map<String, byte[]> classFiles;
  private final ValueCodecs codecs;

  ComponentSurvey(Application application) {
    classesByInternalName =
        application.code().getClasses().stream()
            .collect(Collectors.toMap(Type::getInternalName, Function.identity()));
    classFiles = application.bundle().extractClassFiles();
    codecs = application.code().getSchema().getCodecs();
  }

  /** Returns every computed component of {@code classes} as an unsupplied one. */
  static Stream<Drop> listComputedComponents(List<Class<?>> classes) {
    return classes.stream()
        .filter(Class::isRecord)
        .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
        .filter(ComponentSurvey::isComputed)
        .map(field ->
            Drop.ofUnsuppliedComponent(
                StoredNames.getClassId(field.getDeclaringClass()),
                StoredNames.computeId(StoredNames.getStoredName(field))))
        .sorted(Comparator.comparingInt(Drop::classId).thenComparingInt(Drop::memberId));
  }

  /** Returns null unless {@code field} is a component that its record's constructor computes. */
  @Nullable Computation findComputation(Field field) {
    if (!isComputed(field)) {
      return null;
    }
    byte[] classFile = Objects.requireNonNull(classFiles.get(field.getDeclaringClass().getName()));
    MethodNode code = ConstructorCode.extractCode(classFile, field);
    boolean isDeterministic = streamInstructions(code).noneMatch(this::usesEventOrContext);
    Map<String, Shape> exposedTypes =
        streamInstructions(code).anyMatch(this::passesValueToJdk)
            ? describeShapes(field.getDeclaringClass())
            : Map.of();
    addCallbacks(code, field.getDeclaringClass());
    List<Integer> hashes =
        streamInstructions(code)
            .flatMap(node -> Stream.ofNullable(findInspectedEnum(node)))
            .distinct()
            .map(name ->
                new ReachableCode(
                        name,
                        ConstantDescs.CLASS_INIT_NAME,
                        "()V",
                        this::findClassFile,
                        this::listSubtypes)
                    .computeHash())
            .toList();
    return new Computation(
        Objects.hash(findReachableCode(code).computeHash(), hashes), isDeterministic, exposedTypes);
  }

  private boolean passesValueToJdk(AbstractInsnNode instruction) {
    return switch (instruction) {
      case InvokeDynamicInsnNode call -> hasObjectParameter(call.desc);
      case MethodInsnNode call when !classesByInternalName.containsKey(call.owner) ->
          hasObjectParameter(call.desc)
              || (call.getOpcode() != Opcodes.INVOKESTATIC
                  && !call.name.equals(ConstantDescs.INIT_NAME)
                  && !call.owner.equals(STRING_TYPE.getInternalName()));
      default -> false;
    };
  }

  private static boolean hasObjectParameter(String descriptor) {
    return Arrays.stream(Type.getArgumentTypes(descriptor))
        .anyMatch(type -> type.getSort() >= Type.ARRAY && !type.equals(STRING_TYPE));
  }

  private Map<String, Shape> describeShapes(Class<?> recordClass) {
    return listValueClasses(recordClass).stream()
        .filter(type -> type != recordClass && classFiles.containsKey(type.getName()))
        .distinct()
        .collect(Collectors.toMap(StoredNames::getStoredName, this::describeShape));
  }

  /** Reads the class file, since reflection does not promise the order of declaration. */
  private Shape describeShape(Class<?> type) {
    ClassNode node =
        ClassFiles.parseClass(Objects.requireNonNull(classFiles.get(type.getName())), 0);
    return new Shape(
        type.getSimpleName(),
        type.isEnum(),
        node.fields.stream()
            .filter(field ->
                type.isEnum()
                    ? (field.access & Opcodes.ACC_ENUM) != 0
                    : !Modifier.isStatic(field.access))
            .map(field -> field.name)
            .toList());
  }

  private ReachableCode findReachableCode(MethodNode code) {
    return ReachableCode.ofFragment(code, this::findClassWithoutConstants, this::listSubtypes);
  }

  private Stream<AbstractInsnNode> streamInstructions(MethodNode code) {
    return findReachableCode(code).getMethods().stream()
        .flatMap(method -> method.instructions().stream());
  }

  /** Adds calls of the explicit callbacks of the values in {@code recordClass}. */
  private void addCallbacks(MethodNode code, Class<?> recordClass) {
    listValueClasses(recordClass).stream()
        .filter(type -> type != recordClass && classFiles.containsKey(type.getName()))
        .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
        .filter(method -> CALLBACK_NAMES.contains(method.getName()))
        // The implicit methods of a record are final.
        .filter(method ->
            !method.getDeclaringClass().isRecord() || !Modifier.isFinal(method.getModifiers()))
        .sorted(Comparator.comparing(Method::toString))
        .forEach(method ->
            code.visitMethodInsn(
                Opcodes.INVOKEVIRTUAL,
                Type.getInternalName(method.getDeclaringClass()),
                method.getName(),
                Type.getMethodDescriptor(method),
                false));
  }

  private List<Class<?>> listValueClasses(Class<?> recordClass) {
    try {
      return TypeSurvey.of(codecs.getCodec(ValueType.of(recordClass))).listValueClasses();
    } catch (InvalidValueException _) {
      return List.of(); // No event can store such a record.
    }
  }

  /** Returns the enum that {@code instruction} uses otherwise than by loading a constant. */
  private @Nullable String findInspectedEnum(AbstractInsnNode instruction) {
    String name =
        switch (instruction) {
          case MethodInsnNode call -> call.owner;
          case LdcInsnNode load when load.cst instanceof Type type -> type.getInternalName();
          case FieldInsnNode access when !isEnumConstant(access) -> access.owner;
          default -> "";
        };
    Class<?> type = classesByInternalName.get(name);
    return type != null && type.isEnum() ? name : null;
  }

  private boolean isEnumConstant(FieldInsnNode access) {
    return Stream.ofNullable(classesByInternalName.get(access.owner))
        .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
        .anyMatch(field -> field.isEnumConstant() && field.getName().equals(access.name));
  }

  private static boolean isComputed(Field field) {
    ClassTraits traits = field.getDeclaringClass().getAnnotation(ClassTraits.class);
    return traits != null && List.of(traits.computedComponents()).contains(field.getName());
  }

  private byte @Nullable [] findClassFile(String internalName) {
    return classFiles.get(internalName.replace('/', '.'));
  }

  /** Omits the static initializer of an enum, which changes with each added constant. */
  private byte @Nullable [] findClassWithoutConstants(String internalName) {
    Class<?> type = classesByInternalName.get(internalName);
    byte[] classFile = findClassFile(internalName);
    if (classFile == null || type == null || !type.isEnum()) {
      return classFile;
    }
    ClassNode node = ClassFiles.parseClass(classFile, 0);
    node.methods.removeIf(method -> method.name.equals(ConstantDescs.CLASS_INIT_NAME));
    ClassWriter writer = new ClassWriter(0);
    node.accept(writer);
    return writer.toByteArray();
  }

  private List<String> listSubtypes(String supertype) {
    return classesByInternalName.values().stream()
        .filter(type -> CodeSurvey.isSubtypeOf(type, ClassDesc.ofInternalName(supertype)))
        .map(Type::getInternalName)
        .sorted()
        .toList();
  }

  private boolean usesEventOrContext(AbstractInsnNode instruction) {
    return switch (instruction) {
      case MethodInsnNode call -> isEventOperation(call.owner, call.name);
      case InvokeDynamicInsnNode lambda ->
          Arrays.stream(lambda.bsmArgs)
              .anyMatch(argument ->
                  argument instanceof Handle target
                      && isEventOperation(target.getOwner(), target.getName()));
      case FieldInsnNode access when access.getOpcode() == Opcodes.GETFIELD ->
          Stream.ofNullable(findContextClass(access.owner))
              .flatMap(type -> ValueType.of(type).listFields().keySet().stream())
              .anyMatch(field -> field.getName().equals(access.name) && !isImmutable(field));
      default -> false;
    };
  }

  private boolean isEventOperation(String owner, String methodName) {
    return owner.equals(TENURE_NAME)
        ? !methodName.equals("getRef")
        : methodName.equals(ConstantDescs.INIT_NAME) && findContextClass(owner) != null;
  }

  private @Nullable Class<?> findContextClass(String internalName) {
    Class<?> type = classesByInternalName.get(internalName);
    return type != null && StoredNames.isContextClass(type) ? type : null;
  }

  private static boolean isImmutable(Field field) {
    return Modifier.isFinal(field.getModifiers())
        && (field.getType().isPrimitive() || field.getType() == String.class);
  }
}
