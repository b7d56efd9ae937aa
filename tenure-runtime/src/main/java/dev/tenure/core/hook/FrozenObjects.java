package dev.tenure.core.hook;

import java.util.IdentityHashMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The arrays, and the objects with non-final fields, that the static fields of an application's
 * libraries refer to. All events of a node share them, so {@link LibraryHooks} rejects a write to
 * one. Immutable.
 */
public final class FrozenObjects {
  /** Static initializers run before anything is frozen. */
  public static final FrozenObjects NONE = new FrozenObjects(new IdentityHashMap<>());

  /** Implemented by the class loader of an application. */
  public interface Owner {
    FrozenObjects getFrozenObjects();
  }

  private final IdentityHashMap<Object, String> pathsByObject;

  /** Spares most objects their first identity hash, which is a call into the JVM. */
  private final Set<Class<?>> classes;

  /** Each value of {@code pathsByObject} is the path from a static field to its key. */
  public FrozenObjects(IdentityHashMap<Object, String> pathsByObject) {
    this.pathsByObject = new IdentityHashMap<>(pathsByObject);
    this.classes =
        pathsByObject.keySet().stream()
            .map(Object::getClass)
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the path to {@code object}, or null if it is not frozen. */
  @Nullable String findPath(@Nullable Object object) {
    return object != null && classes.contains(object.getClass()) ? pathsByObject.get(object) : null;
  }
}
