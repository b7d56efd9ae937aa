package dev.tenure.core.value;

import dev.tenure.Id;
import dev.tenure.core.value.ReachableCode.MethodName;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the fields of contexts, other than ids, that code in a client reads directly. Such a read
 * of a placeholder returns the default value, whereas its methods throw.
 */
public final class ContextReads {
  private static final ClassValue<Optional<Field>> CONSTRUCTOR_READS =
      new ClassValue<>() {
        @Override
        protected Optional<Field> computeValue(Class<?> type) {
          List<MethodName> constructors =
              Arrays.stream(type.getDeclaredConstructors()).map(MethodName::of).toList();
          return new ContextReads(type, StoredNames::isContextClass)
              .streamReadFields(constructors)
              .findFirst();
        }
      };

  /** A class of the loader that has the analyzed code. */
  private final Class<?> referrer;

  private final Predicate<Class<?>> isContextClass;

  private ContextReads(Class<?> referrer, Predicate<Class<?>> isContextClass) {
    this.referrer = referrer;
    this.isContextClass = isContextClass;
  }

  /**
   * Throws {@link InvalidValueException} if a constructor of {@code argumentClass} reads such a
   * field. The node would keep what the client has computed from it.
   */
  static void requireNoRead(Class<?> argumentClass) {
    Field field = CONSTRUCTOR_READS.get(argumentClass).orElse(null);
    if (field != null) {
      throw new InvalidValueException(
          "a constructor of %s reads %s, but a context has no state in a client; read the field in the called method"
              .formatted(argumentClass.getSimpleName(), StoredNames.describeField(field)));
    }
  }

  /**
   * Returns a field of {@code declaringClass}, a context class or its superclass, that a client can
   * read by running code in that class's nest: a static member of a context class, or any method of
   * another class.
   */
  public static @Nullable Field findFieldReadInNest(Class<?> declaringClass) {
    ContextReads reads =
        new ContextReads(
            declaringClass, type -> type == declaringClass || StoredNames.isContextClass(type));
    List<MethodName> entryPoints =
        Arrays.stream(declaringClass.getNestMembers()).flatMap(reads::streamEntryPoints).toList();
    return reads
        .streamReadFields(entryPoints)
        .filter(field -> field.getDeclaringClass() == declaringClass)
        .findFirst()
        .orElse(null);
  }

  private Stream<MethodName> streamEntryPoints(Class<?> type) {
    byte[] classFile = ClassFiles.readClassFile(type, Type.getInternalName(type));
    if (classFile == null) {
      return Stream.empty();
    }
    ClassNode model = ClassFiles.parseClass(classFile, ClassReader.SKIP_CODE);
    return model.methods.stream()
        .filter(method -> !isContextClass.test(type) || isStaticEntryPoint(method, model))
        .map(method -> new MethodName(model.name, method.name, method.desc));
  }

  /** The static initializer counts if a field can expose one of its lambdas. */
  private static boolean isStaticEntryPoint(MethodNode method, ClassNode owner) {
    return method.name.equals(ConstantDescs.CLASS_INIT_NAME)
        ? owner.fields.stream()
            .anyMatch(field -> isAccessibleStatic(field.access) && field.value == null)
        : isAccessibleStatic(method.access);
  }

  private static boolean isAccessibleStatic(int access) {
    return (access & (Opcodes.ACC_STATIC | Opcodes.ACC_PRIVATE | Opcodes.ACC_SYNTHETIC))
        == Opcodes.ACC_STATIC;
  }

  private Stream<Field> streamReadFields(List<MethodName> entryPoints) {
    return ReachableCode.of(referrer, entryPoints, call -> !isOverridden(call))
        .getMethods()
        .stream()
        .flatMap(method -> method.instructions().stream())
        .filter(instruction -> instruction.getOpcode() == Opcodes.GETFIELD)
        .map(FieldInsnNode.class::cast)
        .flatMap(read ->
            streamContextHierarchy(loadClass(read.owner))
                .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
                .filter(field -> read.name.equals(field.getName()))
                .limit(1))
        .filter(field -> !field.isAnnotationPresent(Id.class));
  }

  /** Returns whether every placeholder that can receive {@code call} overrides its method. */
  private boolean isOverridden(MethodName call) {
    Class<?> owner = loadClass(call.owner());
    return streamContextHierarchy(owner)
            .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
            .filter(method -> MethodName.of(method).hasSameSignature(call))
            .limit(1)
            .anyMatch(method ->
                (method.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE | Modifier.FINAL))
                    == 0)
        && isExtensible(owner);
  }

  private static boolean isExtensible(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).allMatch(ContextReads::isExtensible)
        : !Modifier.isFinal(type.getModifiers());
  }

  /** Returns {@code Object} for an array, and for a class that the client lacks and cannot run. */
  private Class<?> loadClass(String internalName) {
    if (internalName.startsWith("[")) {
      return Object.class;
    }
    try {
      return Class.forName(internalName.replace('/', '.'), false, referrer.getClassLoader());
    } catch (ClassNotFoundException | NoClassDefFoundError unused) {
      return Object.class;
    }
  }

  /** Returns a context class and its superclasses, or nothing for another {@code type}. */
  private Stream<Class<?>> streamContextHierarchy(Class<?> type) {
    return isContextClass.test(type)
        ? Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        : Stream.empty();
  }
}
