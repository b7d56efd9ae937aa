package dev.tenure.core.value;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
   */
  static ClassCatalog ofCodeSource(Class<?> contextClass) {
    return new SameCodeSource(contextClass);
  }

  static boolean isJdkClass(Class<?> type) {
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
  record SameCodeSource(Class<?> contextClass) implements ClassCatalog {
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
        return isSameSource && allowsClass(type) ? type : null;
      } catch (ClassNotFoundException e) {
        return null;
      }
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
