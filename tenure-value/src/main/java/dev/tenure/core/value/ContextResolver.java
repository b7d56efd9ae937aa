package dev.tenure.core.value;

import dev.tenure.core.unit.ContextKey;

/** Converts between the context objects of a run or a client and the keys that values store. */
public interface ContextResolver {
  /** Returns the object that stands for the context with {@code key} at a {@code declaredType}. */
  Object resolveContext(ContextKey key, Class<?> declaredType);

  /** Returns the key of {@code context}, an instance of a context class. */
  ContextKey getContextKey(Object context);

  /** Returns false if this resolver's objects are placeholders, which have only an id. */
  default boolean hasContextState() {
    return true;
  }

  /**
   * Returns whether the constructor of {@code recordClass} supplies the component {@code memberId}
   * where an encoding lacks it. Otherwise the component has its type's default value.
   */
  default boolean isSuppliedComponent(Class<?> recordClass, int memberId) {
    return false;
  }

  /**
   * Returns whether an encoding for a client has the record components that are 0, false or null.
   */
  default boolean writesDefaultComponents() {
    return false;
  }

  /** Returns false if the arguments that are decoded with this resolver were encoded by a run. */
  default boolean isClientInput() {
    return true;
  }
}
