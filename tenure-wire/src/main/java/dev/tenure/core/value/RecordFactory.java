package dev.tenure.core.value;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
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

  /** Computed on first use, unless the class is rewritten. A race computes it twice. */
  private @Nullable Long constructorHash;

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
    constructorHash = traits == null ? null : traits.constructorHash();
    isRewritten = RecordObject.class.isAssignableFrom(type);
  }

  boolean isConstructorTrivial() {
    return isConstructorTrivial;
  }

  boolean mayConvertArguments() {
    return ConversionAnalysis.mayConvertArguments(canonicalConstructor);
  }

  long getConstructorHash() {
    Long hash = constructorHash;
    if (hash == null) {
      hash = ConstructorHash.computeHash(canonicalConstructor);
      constructorHash = hash;
    }
    return hash;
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
   * <p>A change that the client's constructor has made is not made again. A normalization that the
   * client's constructor lacks applies.
   *
   * @param metadata has the client's {@link ConstructorProbe} result
   * @throws InvalidValueException if the result could be that of neither constructor
   */
  Object createFromClient(
      @Nullable Object[] values,
      StructMembers.Metadata metadata,
      StructMembers members,
      ContextResolver resolver) {
    if (isConstructorTrivial) {
      return construct(values);
    }
    ValueSnapshot sent = ValueSnapshot.of(values);
    Object record = construct(values);
    @Nullable Object[] normalized = members.getValues(record);
    if (!sent.isModified() && ValueSnapshot.hasEqualContent(normalized, values)) {
      return record;
    }
    long clientHash = ConstructorProbe.getConstructorHash(metadata.probeResult);
    if (clientHash == getConstructorHash()) {
      sent.restoreContent();
      return revertComponents(record, values, _ -> true, members);
    } else if (clientHash == ConstructorHash.NONE) {
      return record;
    }
    long clientChangeHash = ConstructorProbe.getChangeHash(metadata.probeResult);
    byte[][] after = ConstructorProbe.encodeValues(normalized, members, resolver);
    if (clientChangeHash == ConstructorProbe.NO_CHANGES) {
      Object repeated = tryConstruct(normalized);
      if (repeated != null
          && Arrays.deepEquals(
              ConstructorProbe.encodeValues(members.getValues(repeated), members, resolver),
              after)) {
        return record;
      }
    }
    sent.restoreContent();
    byte[][] before = ConstructorProbe.encodeValues(values, members, resolver);
    long changeHash =
        ConstructorProbe.hashChanges(before, after, members, metadata.presentIndexes::get);
    if (changeHash == ConstructorProbe.NO_CHANGES) {
      return record;
    } else if (changeHash == clientChangeHash) {
      return revertComponents(record, values, metadata.presentIndexes::get, members);
    }
    throw new InvalidValueException(
        "the client has another constructor of "
            + record.getClass().getSimpleName()
            + " than the cluster, and the argument could be changed twice; update the client's classes");
  }

  /**
   * Returns a record whose encoding may lack components or their collections' modifiability. The
   * constructor supplies the absent components and its equal copies, and changes nothing else.
   */
  Object createCompleted(@Nullable Object[] values, BitSet presentIndexes, StructMembers members) {
    ValueSnapshot decoded = ValueSnapshot.of(values);
    Object record = tryConstruct(values);
    decoded.restoreContent();
    return record == null
        ? createExact(values)
        : revertComponents(record, values, presentIndexes::get, members);
  }

  /**
   * Returns {@code record} with each component that {@code isPresent} equal to that in {@code
   * values}.
   */
  private Object revertComponents(
      Object record, @Nullable Object[] values, IntPredicate isPresent, StructMembers members) {
    @Nullable Object[] completed = members.getValues(record);
    boolean isChanged = false;
    for (int index = 0; index < values.length; index++) {
      if (isPresent.test(index)
          && !ValueSnapshot.hasEqualContent(completed[index], values[index])) {
        completed[index] = values[index];
        isChanged = true;
      }
    }
    return isChanged ? createExact(completed) : record;
  }

  /** Returns null if the constructor refuses {@code values}, which can be its own output. */
  private @Nullable Object tryConstruct(@Nullable Object[] values) {
    try {
      return construct(values);
    } catch (RuntimeException | AssertionError _) {
      return null;
    }
  }
}
