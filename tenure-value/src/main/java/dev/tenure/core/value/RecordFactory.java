package dev.tenure.core.value;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Creates the decoded instances of one record class. Thread-safe.
 *
 * <p>An encoded record has been through its constructor once, and a second time could change it
 * again. Rewriting therefore adds {@link RecordObject#tenure$createRecord}.
 */
public final class RecordFactory {
  private final List<Field> fields;
  private final Constructor<?> canonicalConstructor;
  private final boolean isConstructorTrivial;

  private final boolean isRewritten;

  /** An instance of a rewritten class that creates the others. A race allocates two. */
  private @Nullable RecordObject prototype;

  /** Creates the factory of {@code type}, whose components are {@code fields}, in order. */
  RecordFactory(Class<?> type, List<Field> fields) throws ReflectiveOperationException {
    this.fields = fields;
    Class<?>[] parameterTypes = fields.stream().map(Field::getType).toArray(Class<?>[]::new);
    canonicalConstructor = type.getDeclaredConstructor(parameterTypes);
    canonicalConstructor.setAccessible(true);
    ClassTraits traits = type.getAnnotation(ClassTraits.class);
    isConstructorTrivial =
        traits != null && traits.computedComponents().length == 0 && !traits.mayModifyArguments();
    isRewritten = RecordObject.class.isAssignableFrom(type);
  }

  boolean isConstructorTrivial() {
    return isConstructorTrivial;
  }

  /** Returns the {@link ConstructorProbe} result of a client's {@code record}. */
  long probeConstructor(Object record, StructMembers members, ContextResolver resolver) {
    return ConstructorProbe.probeConstructor(
        record,
        canonicalConstructor,
        copies -> members.getValues(construct(copies)),
        members,
        resolver);
  }

  /** Calls the canonical constructor. */
  Object construct(@Nullable Object[] values) {
    return Instances.invokeConstructor(canonicalConstructor, values);
  }

  /** Returns a record with exactly the components {@code values}, and runs no application code. */
  Object createExact(@Nullable Object[] values) {
    RecordObject creator = prototype;
    if (creator == null) {
      Class<?> type = canonicalConstructor.getDeclaringClass();
      if (!isRewritten) {
        return Instances.allocateRecord(type, fields, values);
      }
      creator = (RecordObject) Instances.allocate(type);
      prototype = creator;
    }
    return creator.tenure$createRecord(values);
  }

  /**
   * Returns the record that a Java client sent, or throws what the constructor throws.
   *
   * <p>The constructor validates the components and supplies the absent ones. A component that has
   * passed a constructor of the client stays as it was sent.
   *
   * @param metadata has the client's {@link ConstructorProbe} result
   * @throws InvalidValueException if the constructor changes the components, and not as the
   *     client's does
   */
  Object createFromClient(
      @Nullable Object[] values,
      StructMembers.Metadata metadata,
      StructMembers members,
      ContextResolver resolver) {
    if (isConstructorTrivial || metadata.probeResult == ConstructorProbe.NONE) {
      return construct(values);
    }
    ComponentChanges changes = new ComponentChanges(values, members, resolver);
    Object record = construct(values);
    @Nullable Object[] components = members.getValues(record);
    SortedMap<Integer, byte[]> reverted =
        changes.revertChanges(components, metadata.presentIndexes::get);
    if (reverted.isEmpty()) {
      return record;
    } else if (ConstructorProbe.hashChanges(reverted) == metadata.probeResult) {
      return createExact(components);
    }
    throw new InvalidValueException(
        "the constructor of %s changes %s of this argument otherwise than in the client. If a deployment has changed the constructor, update the client's classes; if its result depends on the JVM, as on a hash code or the default locale, compute that in the called method"
            .formatted(
                record.getClass().getSimpleName(),
                members.listMembers().stream()
                    .filter(member -> reverted.containsKey(member.id()))
                    .map(member -> member.field().getName())
                    .collect(Collectors.joining(", ", "'", "'"))));
  }

  /**
   * Returns a record whose encoding may lack components or their collections' modifiability. The
   * constructor supplies the components at {@code suppliedIndexes} and its equal copies, and
   * changes nothing else.
   */
  Object createCompleted(
      @Nullable Object[] values,
      BitSet suppliedIndexes,
      StructMembers members,
      ContextResolver resolver) {
    ComponentChanges changes = new ComponentChanges(values, members, resolver);
    Object record = tryConstruct(values);
    @Nullable Object[] components = record == null ? values : members.getValues(record);
    boolean isUnchanged =
        changes.revertChanges(components, index -> !suppliedIndexes.get(index)).isEmpty();
    return record != null && isUnchanged ? record : createExact(components);
  }

  /** Returns null if the constructor refuses {@code values}, which can be its own output. */
  private @Nullable Object tryConstruct(@Nullable Object[] values) {
    try {
      return construct(values);
    } catch (RuntimeException | AssertionError unused) {
      return null;
    }
  }
}
