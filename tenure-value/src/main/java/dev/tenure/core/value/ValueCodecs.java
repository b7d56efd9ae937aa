package dev.tenure.core.value;

import dev.tenure.Ref;
import dev.tenure.Timer;
import java.io.Serializable;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which types are values, and creates and caches their codecs for one application.
 * Thread-safe.
 */
public final class ValueCodecs {
  /** The JDK's supertypes of values that can be declared, chiefly as bounds of type variables. */
  private static final Set<Class<?>> JDK_SUPERTYPES =
      Set.of(
          Object.class,
          Comparable.class,
          Serializable.class,
          Number.class,
          CharSequence.class,
          Record.class,
          Enum.class,
          Void.class);

  private final ClassCatalog catalog;
  private final Set<Class<?>> unselectableClasses = new HashSet<>();
  private final Map<ValueType, ValueCodec> declaredCodecs = new ConcurrentHashMap<>();
  private final Map<ValueType, ValueCodec> exactCodecs = new ConcurrentHashMap<>();

  /** Found on first use. A race finds them twice. */
  private volatile @Nullable IdentityHashMap<Object, String> constantPaths;

  public ValueCodecs(ClassCatalog catalog) {
    this.catalog = catalog;
    for (Class<?> type : catalog.listClasses()) {
      ClassTraits traits = type.getAnnotation(ClassTraits.class);
      if (traits != null && !traits.isSelectable()) {
        unselectableClasses.add(type);
      }
    }
  }

  /**
   * Returns the codec of a declared type. The members of classes are checked on first use, or by
   * {@link TypeSurvey#of}.
   *
   * @throws InvalidValueException if {@code type} is not a value type
   */
  public ValueCodec getCodec(ValueType type) {
    return getOrCreateCodec(declaredCodecs, type, this::createCodec);
  }

  /** Returns the codec of values whose stored class is exactly that of {@code type}. */
  ValueCodec getExactCodec(ValueType type) {
    return getOrCreateCodec(exactCodecs, type, this::createExactCodec);
  }

  ClassCatalog getCatalog() {
    return catalog;
  }

  StaticConstants findConstants(Class<?> type, StructMembers members) {
    return new StaticConstants(type, members, getConstantPaths());
  }

  IdentityHashMap<Object, String> getConstantPaths() {
    IdentityHashMap<Object, String> paths = constantPaths;
    if (paths == null) {
      paths = StaticConstants.findPaths(catalog.listClasses());
      constantPaths = paths;
    }
    return paths;
  }

  /**
   * Returns whether the application can compare instances of the library class {@code type} with
   * {@code ==}.
   */
  boolean isComparedByIdentity(Class<?> type) {
    return streamComparedClasses()
        .anyMatch(compared -> compared.isAssignableFrom(type) || type.isAssignableFrom(compared));
  }

  private Stream<Class<?>> streamComparedClasses() {
    return catalog.listClasses().stream()
        .map(other -> other.getAnnotation(ClassTraits.class))
        .filter(Objects::nonNull)
        .limit(1)
        .flatMap(traits -> Arrays.stream(traits.comparedLibraryClasses()));
  }

  /**
   * Returns whether a value that {@code survey} describes can hold a scalar or {@code Ref} that is
   * an operand of {@code ==}.
   */
  public boolean hasComparedScalars(TypeSurvey survey) {
    return survey.listTypes().stream()
        .map(ValueType::rawClass)
        .filter(type ->
            Scalars.listClasses().contains(type)
                || type == Ref.class
                || JDK_SUPERTYPES.contains(type))
        .anyMatch(this::isComparedByIdentity);
  }

  /** Returns the built-in or application class with {@code id}, if any. */
  public @Nullable Class<?> findClass(int id) {
    Class<?> builtIn = BuiltInClasses.findClass(id);
    return builtIn != null ? builtIn : catalog.findClass(id);
  }

  /** Returns whether {@code type} may be stored by its id, by which a node finds it. */
  boolean isSelectable(Class<?> type) {
    Class<?> builtIn = BuiltInClasses.findClass(StoredNames.getClassId(type));
    return builtIn != null
        ? builtIn == type
        : !type.isArray() && catalog.allowsClass(type) && !unselectableClasses.contains(type);
  }

  /** Returns the application's classes that a value of a supertype can have. */
  List<Class<?>> listSelectableClasses() {
    return catalog.listClasses().stream()
        .filter(type -> !unselectableClasses.contains(type))
        .toList();
  }

  /** Unlike {@code computeIfAbsent}, this lets {@code factory} add the codecs of element types. */
  private static ValueCodec getOrCreateCodec(
      Map<ValueType, ValueCodec> cache, ValueType type, Function<ValueType, ValueCodec> factory) {
    ValueCodec codec = cache.get(type);
    if (codec != null) {
      return codec;
    }
    ValueCodec created = factory.apply(type);
    return Objects.requireNonNullElse(cache.putIfAbsent(type, created), created);
  }

  private ValueCodec createCodec(ValueType type) {
    Class<?> rawClass = type.rawClass();
    if (StoredNames.isContextClass(rawClass)) {
      return new ContextCodec(type, catalog);
    }
    boolean isExtensible = !rawClass.isEnum() && !Modifier.isFinal(rawClass.getModifiers());
    return JDK_SUPERTYPES.contains(rawClass) || (isExtensible && catalog.allowsClass(rawClass))
        ? new PolymorphicCodec(type, this)
        : getExactCodec(type);
  }

  private ValueCodec createExactCodec(ValueType type) {
    Class<?> rawClass = type.rawClass();
    Scalar scalar = Scalars.findScalar(rawClass);
    if (scalar != null) {
      return new ScalarCodec(type, scalar, this);
    } else if ((rawClass == EnumSet.class || rawClass == EnumMap.class)
        && !type.getArgument(0).rawClass().isEnum()) {
      throw new InvalidValueException(type + " is not a value type: it does not name its enum");
    } else if (rawClass.isEnum()) {
      return new EnumCodec(type);
    } else if (rawClass.isArray()) {
      return new ArrayCodec(type, getCodec(type.getArgument(0)), this);
    } else if (rawClass == Ref.class) {
      return new RefCodec(type, this);
    } else if (rawClass == Optional.class) {
      return new OptionalCodec(type, getCodec(type.getArgument(0)));
    } else if (CollectionCodec.CLASSES.contains(rawClass)) {
      return new CollectionCodec(type, getCodec(type.getArgument(0)), this);
    } else if (MapCodec.CLASSES.contains(rawClass)) {
      return new MapCodec(type, getCodec(type.getArgument(0)), getCodec(type.getArgument(1)), this);
    }
    String problem = rawClass == Timer.class ? null : findStructProblem(rawClass);
    if (problem != null) {
      throw new InvalidValueException(rawClass.getName() + " is not a value type: " + problem);
    }
    return new StructCodec(type, this);
  }

  /**
   * Returns why the instances of {@code type} cannot be stored field by field, or null if they can.
   */
  @Nullable String findStructProblem(Class<?> type) {
    if (type.isHidden()) {
      return "a lambda cannot be stored; use a record or an enum";
    } else if (!catalog.allowsClass(type)) {
      return "use a primitive, String, record, enum, java.time class, BigDecimal, UUID, array, collection or class of the application";
    } else if (Modifier.isAbstract(type.getModifiers()) || StoredNames.isContextClass(type)) {
      return "it is abstract or a context class";
    } else if (type.getEnclosingClass() != null && !Modifier.isStatic(type.getModifiers())) {
      return "an inner, local or anonymous class captures hidden state; declare a static nested class";
    } else if (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type)) {
      return "it implements a collection interface; keep a java.util collection in one of its fields instead";
    }
    Class<?> superclass = type.getSuperclass();
    while (catalog.allowsClass(superclass)) {
      superclass = superclass.getSuperclass();
    }
    return superclass == Object.class || superclass == Record.class
        ? null
        : "the state of its superclass " + superclass.getName() + " cannot be stored";
  }
}
