package dev.tenure.client;

import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.Instances;
import dev.tenure.core.value.StoredNames;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;

/**
 * The objects that stand for contexts in a client. A placeholder is an instance of a context class
 * whose constructor never ran, and in which only the {@link Id} field is set. Thread-safe.
 */
final class Placeholders implements ContextResolver {
  static final Placeholders RESOLVER = new Placeholders();

  private record Layout(Class<?> instantiableClass, Field idField) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          Field idField = findIdField(type);
          return new Layout(findInstantiableClass(type), idField);
        }
      };

  private Placeholders() {}

  static Object createPlaceholder(Class<?> type, String id) {
    Layout layout = LAYOUTS.get(type);
    Object placeholder = Instances.allocate(layout.instantiableClass());
    try {
      layout.idField().set(placeholder, id);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot set " + layout.idField(), e);
    }
    return placeholder;
  }

  @Override
  public Object resolveContext(ContextKey key, Class<?> declaredType) {
    return createPlaceholder(declaredType, key.getId());
  }

  @Override
  public ContextKey getContextKey(Object context) {
    Field idField = LAYOUTS.get(context.getClass()).idField();
    try {
      return StoredNames.getContextKey(Ref.of(context.getClass(), (String) idField.get(context)));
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
    throw new IllegalArgumentException(
        type.getName()
            + " has no @Id field, so it cannot stand for a context in a client; declare the result as a Ref or a @Context class");
  }

  /** Any concrete subclass serves, since all classes of a hierarchy share one id space. */
  private static Class<?> findInstantiableClass(Class<?> type) {
    if (!Modifier.isAbstract(type.getModifiers())) {
      return type;
    }
    return type.isSealed()
        ? LAYOUTS.get(type.getPermittedSubclasses()[0]).instantiableClass()
        : defineEmptySubclass(type);
  }

  private static Class<?> defineEmptySubclass(Class<?> type) {
    // Racing threads may each define one, so the name is unique.
    String name = type.getName() + "$Placeholder" + Thread.currentThread().threadId();
    byte[] classFile =
        ClassFile.of()
            .build(
                ClassDesc.of(name),
                builder -> builder.withSuperclass(ClassDesc.of(type.getName())));
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup()).defineClass(classFile);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot define a subclass of " + type.getName(), e);
    }
  }
}
