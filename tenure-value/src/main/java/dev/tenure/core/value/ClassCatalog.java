package dev.tenure.core.value;

import dev.tenure.StoredAs;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The application's classes: the only ones, besides the built-in value classes, that input can
 * select.
 */
public sealed interface ClassCatalog {
  /** Returns the catalog of a node, which finds {@code classes} by id and never by name. */
  static ClassCatalog ofClasses(Collection<Class<?>> classes) {
    Map<Integer, Class<?>> classesById = new LinkedHashMap<>();
    classes.forEach(type -> classesById.put(StoredNames.getClassId(type), type));
    return new Listed(classesById);
  }

  /**
   * Returns the catalog of a client, which finds classes by name in the loader of {@code
   * contextClass}.
   *
   * @param renamedClasses returns the class with a {@code @StoredAs} name in the jar of the given
   *     class, or null
   */
  static ClassCatalog ofCodeSource(
      Class<?> contextClass, BiFunction<Class<?>, String, @Nullable Class<?>> renamedClasses) {
    return new ClassPath(contextClass, renamedClasses);
  }

  /** Returns the catalog of a caller that only encodes. */
  static ClassCatalog ofCodeSource(Class<?> contextClass) {
    return ofCodeSource(contextClass, (unused, unused2) -> null);
  }

  public static boolean isJdkClass(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
  }

  @Nullable Class<?> findClass(int id);

  /** Returns the class with the stored {@code name}, which should be a {@code declaredClass}. */
  @Nullable Class<?> findClass(String name, Class<?> declaredClass);

  /** Returns false if a value of {@code type} could not be decoded by the application's nodes. */
  boolean allowsClass(Class<?> type);

  /** Returns the classes, as far as they are known in advance. */
  Collection<Class<?>> listClasses();

  /** See {@link #ofClasses}. */
  record Listed(Map<Integer, Class<?>> classesById) implements ClassCatalog {
    @Override
    public @Nullable Class<?> findClass(int id) {
      return classesById.get(id);
    }

    @Override
    public @Nullable Class<?> findClass(String name, Class<?> declaredClass) {
      return null;
    }

    @Override
    public boolean allowsClass(Class<?> type) {
      return findClass(StoredNames.getClassId(type)) == type;
    }

    @Override
    public Collection<Class<?>> listClasses() {
      return classesById.values();
    }
  }

  /** See {@link #ofCodeSource}. */
  record ClassPath(
      Class<?> contextClass, BiFunction<Class<?>, String, @Nullable Class<?>> renamedClasses)
      implements ClassCatalog {
    @Override
    public @Nullable Class<?> findClass(int id) {
      return null;
    }

    @Override
    public @Nullable Class<?> findClass(String name, Class<?> declaredClass) {
      try {
        Class<?> type = Class.forName(name, false, contextClass.getClassLoader());
        boolean isNamed = allowsClass(type);
        // A class that is stored under another name may have taken the name of a renamed one.
        return isNamed && type.getAnnotation(StoredAs.class) == null
            ? type
            : findRenamedClass(name, declaredClass, isNamed ? type : null);
      } catch (ClassNotFoundException e) {
        return findRenamedClass(name, declaredClass, null);
      }
    }

    private @Nullable Class<?> findRenamedClass(
        String storedName, Class<?> declaredClass, @Nullable Class<?> fallback) {
      Class<?> renamed = renamedClasses.apply(contextClass, storedName);
      if (renamed == null && allowsClass(declaredClass)) {
        renamed = renamedClasses.apply(declaredClass, storedName);
      }
      return renamed != null ? renamed : fallback;
    }

    @Override
    public boolean allowsClass(Class<?> type) {
      return !isJdkClass(type);
    }

    @Override
    public Collection<Class<?>> listClasses() {
      return List.of();
    }
  }
}
