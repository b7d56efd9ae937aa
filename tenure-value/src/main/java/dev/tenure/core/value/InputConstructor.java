package dev.tenure.core.value;

import dev.tenure.core.codec.ByteWriter;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a record or plain object from the members that a client wrote, as a Java caller would have
 * to: by a constructor, then by setters and assignments. The class's own checks therefore see every
 * value. It uses only what is as accessible as the class, since a private constructor may rely on a
 * factory method's checks. Immutable.
 */
final class InputConstructor {
  /** How a member's value reaches the object. */
  private enum Source {
    /** A constructor parameter of the member's name, which may normalize the value. */
    NAMED_PARAMETER,
    /** A parameter that only has the member's type, so the field must end up with the value. */
    TYPED_PARAMETER,
    SETTER,
    /** See {@link ConvertingSetter}. */
    CONVERTING_SETTER,
    ASSIGNMENT,
    /** Only the class sets the field. Input may omit the member, or repeat the field's value. */
    DERIVED
  }

  private static final Object ABSENT = new Object();

  private static final ClassValue<Optional<Constructor<?>>> SOLE_CONSTRUCTORS =
      new ClassValue<>() {
        @Override
        protected Optional<Constructor<?>> computeValue(Class<?> type) {
          return findSoleConstructor(type);
        }
      };

  private final Class<?> type;
  private final StructMembers struct;
  private final List<StructMembers.Member> declaredMembers;
  private final Constructor<?> constructor;
  private final List<StructMembers.Member> parameters;

  /** By {@link StructMembers.Member#index}. */
  private final Source[] sources;

  private final @Nullable Method[] setters;
  private final @Nullable ConvertingSetter[] convertingSetters;

  private InputConstructor(
      StructMembers struct, Constructor<?> constructor, List<StructMembers.Member> parameters) {
    this.type = constructor.getDeclaringClass();
    this.struct = struct;
    this.declaredMembers = listInDeclarationOrder(type, struct);
    this.constructor = constructor;
    this.parameters = parameters;
    this.sources = new Source[struct.listMembers().size()];
    this.setters = new Method[sources.length];
    this.convertingSetters = new ConvertingSetter[sources.length];
    constructor.setAccessible(true);
    for (StructMembers.Member member : struct.listMembers()) {
      setters[member.index()] = findSetter(member.field());
      sources[member.index()] = selectSource(member);
    }
  }

  /**
   * Selects the constructor of {@code type} that leaves the fewest members derived, and among those
   * the one with most parameters.
   *
   * @throws InvalidValueException if no constructor's parameters are members
   */
  static InputConstructor of(Class<?> type, StructMembers struct) {
    List<InputConstructor> candidates = new ArrayList<>();
    for (Constructor<?> constructor : type.getDeclaredConstructors()) {
      List<StructMembers.Member> parameters =
          isAccessible(constructor, type) ? matchParameters(constructor, struct) : null;
      if (parameters != null) {
        candidates.add(new InputConstructor(struct, constructor, parameters));
      }
    }
    return candidates.stream()
        .min(
            Comparator.<InputConstructor>comparingLong(each -> each.countSources(Source.DERIVED))
                .thenComparingLong(each -> each.countSources(Source.TYPED_PARAMETER))
                .thenComparingInt(each -> -each.parameters.size())
                .thenComparing(each -> each.constructor.toString()))
        .orElseThrow(() ->
            new InvalidValueException(
                type.getSimpleName()
                    + " cannot be built from input: it needs a constructor, as accessible as the"
                    + " class, whose parameters are among its fields "
                    + struct.listNames()));
  }

  /**
   * Checks the {@code values} of an immutable plain object that a Java client built, perhaps with
   * an older class. If {@code type} has one constructor, every instance has passed its checks, so
   * this calls it where its parameters name fields, and throws what it throws.
   */
  static void validateValues(Class<?> type, StructMembers struct, @Nullable Object[] values) {
    Constructor<?> constructor = SOLE_CONSTRUCTORS.get(type).orElse(null);
    if (constructor == null) {
      return;
    }
    Parameter[] parameters = constructor.getParameters();
    @Nullable Object[] arguments = new Object[parameters.length];
    for (int index = 0; index < parameters.length; index++) {
      arguments[index] = values[struct.listNames().lastIndexOf(parameters[index].getName())];
    }
    ValueSnapshot sent = ValueSnapshot.of(arguments);
    Instances.invokeConstructor(constructor, arguments);
    sent.restoreContent();
  }

  /** Returns the {@link ConstructorProbe} result of a client's immutable plain {@code object}. */
  static long probeConstructor(Object object, StructMembers struct, ContextResolver resolver) {
    Constructor<?> constructor = SOLE_CONSTRUCTORS.get(object.getClass()).orElse(null);
    return constructor == null
        ? ConstructorProbe.NONE
        : ConstructorProbe.probeConstructor(
            object,
            constructor,
            copies -> {
              validateValues(object.getClass(), struct, copies);
              return copies;
            },
            struct,
            resolver);
  }

  private static Optional<Constructor<?>> findSoleConstructor(Class<?> type) {
    Constructor<?>[] constructors = type.getDeclaredConstructors();
    Map<String, Class<?>> fieldClasses = new HashMap<>();
    ValueType.of(type)
        .listFields()
        .keySet()
        .forEach(field -> fieldClasses.put(field.getName(), field.getType()));
    List<Constructor<?>> declared =
        Arrays.stream(constructors).filter(each -> !each.isSynthetic()).toList();
    if (declared.size() != 1
        || !Arrays.stream(declared.getFirst().getParameters())
            .allMatch(parameter -> parameter.getType() == fieldClasses.get(parameter.getName()))) {
      return Optional.empty();
    }
    declared.getFirst().setAccessible(true);
    return Optional.of(declared.getFirst());
  }

  /** Returns whether input may omit {@code member}, because the class computes it. */
  boolean isDerived(StructMembers.Member member) {
    return sources[member.index()] == Source.DERIVED;
  }

  /** Returns whether {@code member} is set after the construction. */
  boolean isSettable(StructMembers.Member member) {
    Source source = sources[member.index()];
    return source == Source.SETTER
        || source == Source.CONVERTING_SETTER
        || source == Source.ASSIGNMENT;
  }

  /**
   * Names the settable {@code members} that input cannot have, so that they keep what the class
   * gives them. It uses the list of {@link StructMembers.Metadata#probeResult}, which earlier
   * formats skip here, and returns the count of the entries that it has written.
   */
  static int writeHiddenMembers(List<StructMembers.Member> members, ByteWriter output) {
    if (members.isEmpty()) {
      return 0;
    }
    LongStream.concat(
            LongStream.of(1), members.stream().mapToLong(each -> Integer.toUnsignedLong(each.id())))
        .forEach(id ->
            output
                .writeInt(StructMembers.OBJECT_ID_MEMBER)
                .writeByte(Tag.INTEGER)
                .writeSignedVarLong(id));
    return members.size() + 1;
  }

  /** Reads what follows {@link Tag#INPUT_STRUCT}, and throws what the class's code throws. */
  Object readObject(ValueReader reader) {
    record Present(@Nullable Object value) {}
    StructMembers.Metadata metadata = new StructMembers.Metadata();
    @Nullable Object[] values =
        struct.readMembers(reader, codec -> new Present(reader.readValue(codec)), metadata);
    for (StructMembers.Member member : struct.listMembers()) {
      int index = member.index();
      if (values[index] instanceof Present present) {
        values[index] = present.value();
      } else if (isDerived(member) || (isSettable(member) && metadata.presentIndexes.get(index))) {
        values[index] = ABSENT;
      }
    }
    try {
      return buildObject(values, reader.resolver);
    } catch (InvocationTargetException e) {
      throw InputConstructor.<RuntimeException>throwUnchecked(e.getTargetException());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot build a " + type.getName(), e);
    }
  }

  @SuppressWarnings("ReferenceEquality") // ABSENT is a sentinel.
  private Object buildObject(@Nullable Object[] values, ContextResolver resolver)
      throws ReflectiveOperationException {
    // Encoded first, since the class's code may modify what it receives.
    byte[][] expectedValues = new byte[values.length][];
    for (StructMembers.Member member : struct.listMembers()) {
      int index = member.index();
      ConvertingSetter converting = convertingSetters[index];
      boolean isCompared = isDerived(member) || (converting != null && converting.isScalar());
      if (sources[index] == Source.TYPED_PARAMETER || (isCompared && values[index] != ABSENT)) {
        expectedValues[index] = encodeCanonically(member, values[index], resolver);
      }
    }
    @Nullable Object[] arguments = new Object[parameters.size()];
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] = values[parameters.get(index).index()];
    }
    Object object = constructor.newInstance(arguments);
    for (StructMembers.Member member : declaredMembers) {
      Method setter = setters[member.index()];
      Object value = values[member.index()];
      if (!isSettable(member) || value == ABSENT) {
        continue;
      }
      ConvertingSetter converting = convertingSetters[member.index()];
      if (converting != null) {
        converting.setValue(object, member.field(), value);
      } else if (setter == null) {
        member.field().set(object, value);
      } else if (value != null || !setter.getParameterTypes()[0].isPrimitive()) {
        setter.invoke(object, value);
      }
    }
    for (StructMembers.Member member : struct.listMembers()) {
      byte[] expected = expectedValues[member.index()];
      if (expected != null
          && !(convertingSetters[member.index()] != null
              && isSameDecimal(values[member.index()], member.field().get(object)))
          && !Arrays.equals(
              expected, encodeCanonically(member, member.field().get(object), resolver))) {
        throw new InvalidValueException(
            ("%s gave the field '%s' another value than the input has; omit a member that the class"
                    + " computes, or give the class a constructor parameter of that name or a setter"
                    + " whose parameter has the type %s, as accessible as the class")
                .formatted(
                    type.getSimpleName(),
                    member.field().getName(),
                    member.field().getType().getSimpleName()));
      }
    }
    return object;
  }

  /** A setter that takes a {@code double} cannot keep the scale of its input. */
  private static boolean isSameDecimal(@Nullable Object input, @Nullable Object result) {
    return input instanceof BigDecimal first
        && result instanceof BigDecimal second
        && first.compareTo(second) == 0;
  }

  private static byte[] encodeCanonically(
      StructMembers.Member member, @Nullable Object value, ContextResolver resolver) {
    return CanonicalValues.canonicalizeValues(member.codec().encode(value, resolver));
  }

  /** Returns the member for each parameter, or null if a parameter has none. */
  private static @Nullable List<StructMembers.Member> matchParameters(
      Constructor<?> constructor, StructMembers struct) {
    Class<?> type = constructor.getDeclaringClass();
    List<StructMembers.Member> unused = listInDeclarationOrder(type, struct);
    if (type.isRecord()) {
      List<Class<?>> componentTypes =
          unused.stream().<Class<?>>map(member -> member.field().getType()).toList();
      return componentTypes.equals(List.of(constructor.getParameterTypes())) ? unused : null;
    }
    Parameter[] parameters = constructor.getParameters();
    StructMembers.Member[] matches = new StructMembers.Member[parameters.length];
    for (int index = 0; index < parameters.length; index++) {
      Parameter parameter = parameters[index];
      matches[index] =
          removeFirst(
              unused,
              field ->
                  field.getName().equals(parameter.getName())
                      && parameter.getType().isAssignableFrom(field.getType()));
    }
    for (int index = 0; index < parameters.length; index++) {
      Class<?> parameterClass = parameters[index].getType();
      if (matches[index] == null) {
        matches[index] =
            removeFirst(unused, field -> parameterClass.isAssignableFrom(field.getType()));
      }
    }
    return Arrays.asList(matches).contains(null) ? null : List.of(matches);
  }

  private static StructMembers.@Nullable Member removeFirst(
      List<StructMembers.Member> members, Predicate<Field> predicate) {
    for (int index = 0; index < members.size(); index++) {
      if (predicate.test(members.get(index).field())) {
        return members.remove(index);
      }
    }
    return null;
  }

  private static List<StructMembers.Member> listInDeclarationOrder(
      Class<?> type, StructMembers struct) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      fields.addAll(0, List.of(owner.getDeclaredFields()));
    }
    List<StructMembers.Member> members = new ArrayList<>(struct.listMembers());
    members.sort(
        Comparator.comparingInt(
            member -> type.isRecord() ? member.index() : fields.indexOf(member.field())));
    return members;
  }

  private Source selectSource(StructMembers.Member member) {
    Field field = member.field();
    int parameterIndex = parameters.indexOf(member);
    if (parameterIndex >= 0) {
      return type.isRecord()
              || constructor.getParameters()[parameterIndex].getName().equals(field.getName())
          ? Source.NAMED_PARAMETER
          : Source.TYPED_PARAMETER;
    } else if (setters[member.index()] != null) {
      return Source.SETTER;
    }
    if (!isAssignable(field)) {
      return Source.DERIVED;
    } else if (isAccessible(field, type) || listSetters(field).isEmpty()) {
      return Source.ASSIGNMENT;
    }
    // A setter that cannot take the field's type may still guard the field.
    convertingSetters[member.index()] = ConvertingSetter.selectSetter(field, listSetters(field));
    return convertingSetters[member.index()] == null ? Source.DERIVED : Source.CONVERTING_SETTER;
  }

  private boolean isAssignable(Field field) {
    // Without a constructor that takes values, a class has no check for a field to bypass.
    boolean isOpen =
        !Modifier.isPrivate(field.getModifiers())
            && Arrays.stream(type.getDeclaredConstructors())
                .allMatch(other -> other.getParameterCount() == 0);
    return (isOpen || isAccessible(field, type)) && !Modifier.isFinal(field.getModifiers());
  }

  /** Even a hidden setter is used if the field would otherwise be assigned without its checks. */
  private @Nullable Method findSetter(Field field) {
    Class<?> boxedClass = box(field.getType());
    Method setter =
        listSetters(field).stream()
            .filter(method ->
                isAccessible(method, type) || (isAssignable(field) && !isAccessible(field, type)))
            .filter(method -> box(method.getParameterTypes()[0]).isAssignableFrom(boxedClass))
            .min(
                Comparator.<Method, Boolean>comparing(
                        method -> method.getParameterTypes()[0] != field.getType())
                    .thenComparing(method -> box(method.getParameterTypes()[0]) != boxedClass)
                    .thenComparing(Method::toString))
            .orElse(null);
    if (setter != null) {
      setter.setAccessible(true);
    }
    return setter;
  }

  /** Returns the methods of the class and its superclasses that are named as its setter. */
  private List<Method> listSetters(Field field) {
    String name = field.getName();
    // The setter of isGiven is setGiven, unless that belongs to another field.
    String shortName = name.replaceFirst("^is(?=\\p{Lu})", "");
    String alias =
        struct.listNames().stream().anyMatch(shortName::equalsIgnoreCase) ? name : shortName;
    List<Method> setters = new ArrayList<>();
    for (Class<?> owner = type; !ClassCatalog.isJdkClass(owner); owner = owner.getSuperclass()) {
      Arrays.stream(owner.getDeclaredMethods())
          .filter(method ->
              method.getParameterCount() == 1
                  && !Modifier.isStatic(method.getModifiers())
                  && !method.isSynthetic()
                  && (method.getName().equalsIgnoreCase("set" + name)
                      || method.getName().equalsIgnoreCase("set" + alias)))
          .forEach(setters::add);
      if (owner != field.getDeclaringClass()
          && Arrays.stream(owner.getDeclaredFields())
              .anyMatch(each -> each.getName().equals(name))) {
        // These belong to another field of that name.
        Class<?> otherOwner = owner;
        boolean isHiding = field.getDeclaringClass().isAssignableFrom(owner);
        setters.removeIf(method -> isHiding || method.getDeclaringClass() == otherOwner);
      }
    }
    return setters;
  }

  static Class<?> box(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
  }

  private long countSources(Source source) {
    return Arrays.stream(sources).filter(source::equals).count();
  }

  private static boolean isAccessible(Member member, Class<?> type) {
    int modifiers = member.getModifiers();
    return !member.isSynthetic()
        && (Modifier.isPublic(type.getModifiers())
            ? Modifier.isPublic(modifiers)
            : !Modifier.isPrivate(modifiers) || Modifier.isPrivate(type.getModifiers()));
  }

  @SuppressWarnings("unchecked")
  private static <E extends Throwable> RuntimeException throwUnchecked(Throwable thrown) throws E {
    throw (E) thrown;
  }
}
