package dev.tenure.core.value;

import dev.tenure.Id;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the fields of contexts that a record's canonical constructor reads directly. In a client,
 * such a read returns the default value, whereas a placeholder's methods throw.
 */
final class ContextReads {
  private static final ClassValue<Optional<String>> READ_FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<String> computeValue(Class<?> type) {
          Class<?>[] componentTypes =
              Arrays.stream(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new);
          try {
            return ReachableCode.of(type.getDeclaredConstructor(componentTypes))
                .getMethods()
                .stream()
                .flatMap(method -> findDirectRead(method, type).stream())
                .findFirst();
          } catch (NoSuchMethodException e) {
            throw new LinkageError(type + " has no canonical constructor", e);
          }
        }
      };

  private ContextReads() {}

  /** Returns the name of such a field, other than an id, as in {@code Product.cents}. */
  static Optional<String> findReadField(Class<?> recordClass) {
    return READ_FIELDS.get(recordClass);
  }

  private static Optional<String> findDirectRead(
      ReachableCode.MethodCode method, Class<?> recordClass) {
    List<Instruction> code = method.instructions();
    for (int index = 1; index < code.size(); index++) {
      if (code.get(index) instanceof FieldInstruction read && read.opcode() == Opcode.GETFIELD) {
        Class<?> owner = loadOwner(read, recordClass);
        String fieldName = read.name().stringValue();
        if (StoredNames.isContextClass(owner)
            && !isIdField(owner, fieldName)
            && !(code.get(index - 1).opcode() == Opcode.ALOAD_0
                && hasOverridableMethod(owner, method.name()))) {
          return Optional.of(owner.getSimpleName() + "." + fieldName);
        }
      }
    }
    return Optional.empty();
  }

  /** Returns {@code Object} for a class that the client lacks, and so cannot have read. */
  private static Class<?> loadOwner(FieldInstruction read, Class<?> recordClass) {
    try {
      return Class.forName(
          read.owner().asInternalName().replace('/', '.'), false, recordClass.getClassLoader());
    } catch (ClassNotFoundException | NoClassDefFoundError _) {
      return Object.class;
    }
  }

  private static boolean isIdField(Class<?> contextClass, String name) {
    return streamHierarchy(contextClass)
        .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
        .anyMatch(field -> field.getName().equals(name) && field.isAnnotationPresent(Id.class));
  }

  private static boolean hasOverridableMethod(Class<?> contextClass, String name) {
    return streamHierarchy(contextClass)
        .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
        .anyMatch(method ->
            method.getName().equals(name)
                && !Modifier.isFinal(contextClass.getModifiers())
                && (method.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE | Modifier.FINAL))
                    == 0);
  }

  private static Stream<Class<?>> streamHierarchy(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass);
  }
}
