package dev.tenure.core.value;

import dev.tenure.StoredAs;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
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
   * Returns the catalog of a client, which finds the classes in the jar of {@code contextClass} by
   * name.
   *
   * @param renamedClasses returns the class in that jar with a {@code @StoredAs} name, or null
   */
  static ClassCatalog ofCodeSource(
      Class<?> contextClass, Function<String, @Nullable Class<?>> renamedClasses) {
    return new SameCodeSource(contextClass, renamedClasses);
  }

  /** Returns the catalog of a caller that only encodes. */
  static ClassCatalog ofCodeSource(Class<?> contextClass) {
    return ofCodeSource(contextClass, _ -> null);
  }

  public static boolean isJdkClass(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
  }

  @Nullable Class<?> findClass(int id);

  @Nullable Class<?> findClass(String name);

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
    public @Nullable Class<?> findClass(String name) {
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
  record SameCodeSource(Class<?> contextClass, Function<String, @Nullable Class<?>> renamedClasses)
      implements ClassCatalog {
    @Override
    public @Nullable Class<?> findClass(int id) {
      return null;
    }

    @Override
    public @Nullable Class<?> findClass(String name) {
      try {
        Class<?> type = Class.forName(name, false, contextClass.getClassLoader());
        boolean isSameSource =
            Objects.equals(
                type.getProtectionDomain().getCodeSource(),
                contextClass.getProtectionDomain().getCodeSource());
        boolean isNamed = isSameSource && allowsClass(type);
        // A class that is stored under another name may have taken the name of a renamed one.
        return isNamed && type.getAnnotation(StoredAs.class) == null
            ? type
            : findRenamedClass(name, isNamed ? type : null);
      } catch (ClassNotFoundException e) {
        return renamedClasses.apply(name);
      }
    }

    private @Nullable Class<?> findRenamedClass(String storedName, @Nullable Class<?> fallback) {
      Class<?> renamed = renamedClasses.apply(storedName);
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
