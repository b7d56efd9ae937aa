package dev.tenure;

import java.util.Objects;

/**
 * A non-owning reference to a context, which need not exist. An event can store it, compare it and
 * send it a follow-up event. Immutable.
 *
 * @param <T> the type of the context
 */
@SuppressWarnings("UnusedTypeParameter") // T types the calls that are made through the reference.
public final class Ref<T> {
  private static final ClassValue<Class<?>> ROOT_CLASSES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
          if (type.isInterface() || !type.isAnnotationPresent(Context.class)) {
            throw new IllegalArgumentException(type.getName() + " is not a @Context class");
          }
          Class<?> superclass = type.getSuperclass();
          return superclass != null && superclass.isAnnotationPresent(Context.class)
              ? get(superclass)
              : type;
        }
      };

  private final Class<? extends T> type;
  private final Class<?> rootClass;
  private final String id;

  private Ref(Class<? extends T> type, String id) {
    this.type = type;
    this.rootClass = ROOT_CLASSES.get(type);
    this.id = id;
  }

  /**
   * Returns the reference to the context of class {@code type} with {@code id}.
   *
   * @throws IllegalArgumentException if {@code type} is not a {@link Context} class
   */
  public static <T> Ref<T> of(Class<? extends T> type, String id) {
    return new Ref<>(type, Objects.requireNonNull(id, "id"));
  }

  /**
   * Returns the class that was passed to {@link #of} or, for a reference that was stored or sent,
   * the class that its field or parameter declares. It has no influence on equality.
   */
  public Class<? extends T> getType() {
    return type;
  }

  /** Returns the topmost {@link Context} class of the context's hierarchy. */
  public Class<?> getRootClass() {
    return rootClass;
  }

  /** Returns the value of the context's {@link Id} field. */
  public String getId() {
    return id;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Ref<?> ref && rootClass == ref.rootClass && id.equals(ref.id);
  }

  /** Returns a hash code that is the same in every process. */
  @Override
  public int hashCode() {
    return id.hashCode();
  }

  @Override
  public String toString() {
    return rootClass.getSimpleName() + "/" + id;
  }
}
