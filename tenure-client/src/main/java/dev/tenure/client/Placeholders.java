package dev.tenure.client;

import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.Instances;
import dev.tenure.core.value.StoredNames;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that stand for contexts in a client. A placeholder is an instance of a context class
 * whose constructor never ran, and in which only the {@link Id} field is set. Where the class can
 * be extended, {@link PlaceholderClasses} makes its methods throw. Thread-safe.
 */
final class Placeholders implements ContextResolver {
  static final Placeholders RESOLVER = new Placeholders(/* suppliesComponents= */ false);

  /** Unlike a result, a message in a backlog can be older than a component of its record. */
  static final Placeholders MESSAGE_RESOLVER = new Placeholders(/* suppliesComponents= */ true);

  /**
   * How the placeholders of one context class are made.
   *
   * @param unguardedMember how a caller could read an unset field without an exception, if at all
   */
  private record Layout(
      Class<?> instantiableClass,
      Field idField,
      @Nullable Field identityField,
      @Nullable String unguardedMember) {}

  /** Gives a placeholder the equality and text of its reference. */
  private record Identity(Ref<?> ref) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other != null && isContext(other) && ref.equals(getRef(other));
    }

    @Override
    public int hashCode() {
      return ref.hashCode();
    }

    @Override
    public String toString() {
      return ref.toString();
    }
  }

  private static final ClassValue<Field> ID_FIELDS =
      new ClassValue<>() {
        @Override
        protected Field computeValue(Class<?> type) {
          return findIdField(type);
        }
      };

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return createLayout(type);
        }
      };

  private final boolean suppliesComponents;

  private Placeholders(boolean suppliesComponents) {
    this.suppliesComponents = suppliesComponents;
  }

  @Override
  public boolean isSuppliedComponent(Class<?> recordClass, int memberId) {
    return suppliesComponents;
  }

  static Object createPlaceholder(Ref<?> ref) {
    Layout layout = LAYOUTS.get(ref.getType());
    Object placeholder = Instances.allocate(layout.instantiableClass());
    try {
      layout.idField().set(placeholder, ref.getId());
      Field identityField = layout.identityField();
      if (identityField != null) {
        identityField.set(placeholder, new Identity(ref));
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot set " + layout.idField(), e);
    }
    return placeholder;
  }

  /** Throws if the result of {@code method} can hold a context whose getters would not throw. */
  static void requireGuardedResult(MethodModel method) {
    for (Class<?> type : method.getResultContextClasses()) {
      String unguardedMember = LAYOUTS.get(type).unguardedMember();
      if (unguardedMember != null) {
        throw new IllegalArgumentException(
            method + " returns " + describeUnguardedClass(type, unguardedMember));
      }
    }
  }

  private static String describeUnguardedClass(Class<?> type, String unguardedMember) {
    return "a %s, which a client receives without state, and reading it could not throw because %s; return a Ref or a record instead"
        .formatted(type.getSimpleName(), unguardedMember);
  }

  /** Checks {@code declaredType} again, since it can be a subclass or an exception's field. */
  @Override
  public Object resolveContext(ContextKey key, Class<?> declaredType) {
    if (!StoredNames.isContextClass(declaredType)) {
      throw new IllegalArgumentException(
          declaredType.getName()
              + " cannot stand for a context in a client; declare the result as a Ref or a @Context class");
    }
    String unguardedMember = LAYOUTS.get(declaredType).unguardedMember();
    if (unguardedMember != null) {
      throw new MalformedDataException(
          "the value holds " + describeUnguardedClass(declaredType, unguardedMember));
    }
    return createPlaceholder(Ref.of(declaredType, key.getId()));
  }

  @Override
  public ContextKey getContextKey(Object context) {
    return StoredNames.getContextKey(getRef(context));
  }

  @Override
  public boolean hasContextState() {
    return false;
  }

  private static boolean isContext(Object object) {
    return StoredNames.isContextClass(object.getClass());
  }

  private static Ref<?> getRef(Object context) {
    Field idField = ID_FIELDS.get(context.getClass());
    try {
      return Ref.of(context.getClass(), (String) idField.get(context));
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read " + idField, e);
    }
  }

  private static Field findIdField(Class<?> type) {
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        if (field.isAnnotationPresent(Id.class)) {
          field.setAccessible(true);
          return field;
        }
      }
    }
    throw new IllegalArgumentException(type.getName() + " has no @Id field");
  }

  /**
   * Any subclass serves as an argument, since all classes of a hierarchy share one id space. A
   * result can be any subclass, so each must be guarded.
   */
  private static Layout createSealedLayout(Class<?> type) {
    List<Layout> layouts =
        Arrays.stream(type.getPermittedSubclasses())
            .map(LAYOUTS::get)
            .sorted(Comparator.comparing(layout -> layout.identityField() == null))
            .toList();
    String unguardedMember =
        Modifier.isAbstract(type.getModifiers())
            ? layouts.stream()
                .flatMap(layout -> Stream.ofNullable(layout.unguardedMember()))
                .findFirst()
                .orElse(null)
            : "the class is sealed and not abstract";
    Layout first = layouts.getFirst();
    return new Layout(
        first.instantiableClass(), first.idField(), first.identityField(), unguardedMember);
  }

  private static Layout createLayout(Class<?> type) {
    Field idField = ID_FIELDS.get(type);
    if (type.isSealed()) {
      return createSealedLayout(type);
    }
    String unguardedMember = PlaceholderClasses.findUnguardedMember(type, idField);
    if (Modifier.isFinal(type.getModifiers())) {
      return new Layout(type, idField, null, unguardedMember);
    }
    Class<?> subclass = PlaceholderClasses.defineSubclass(type, idField);
    try {
      Field identityField = subclass.getDeclaredField(PlaceholderClasses.IDENTITY_FIELD);
      identityField.setAccessible(true);
      return new Layout(subclass, idField, identityField, unguardedMember);
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(subclass.getName() + " lacks its identity field", e);
    }
  }
}
