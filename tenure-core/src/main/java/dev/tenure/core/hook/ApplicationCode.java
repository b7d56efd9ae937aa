package dev.tenure.core.hook;

import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The validated, rewritten and initialized classes of one application. It holds no state of any
 * run, so any number of nodes and threads may share it.
 */
public interface ApplicationCode {
  /** Calls one method or constructor. */
  interface Invoker {
    /**
     * Returns the boxed result, null for a void method, or the new object for a constructor, which
     * ignores {@code target}. Exceptions of the application are not wrapped.
     */
    @Nullable Object invoke(@Nullable Object target, @Nullable Object[] arguments) throws Throwable;
  }

  ClassLoader getClassLoader();

  /** Returns every class of the application, sorted by name. */
  List<Class<?>> getClasses();

  /** Returns the classes that have or inherit {@code @Context}, sorted by name. */
  List<Class<?>> getContextClasses();

  /**
   * Returns the instance fields of {@code contextClass}, inherited ones first. An index in this
   * list is the {@code fieldIndex} of {@link ContextState}.
   */
  List<Field> getContextFields(Class<?> contextClass);

  /**
   * Returns a function that makes an object of the concrete {@code contextClass} for a state,
   * without running application code. Callers keep the function, which is slow to create and fast
   * to call.
   */
  Function<ContextState, ContextObject> createInstantiator(Class<?> contextClass);

  /** Returns an invoker of {@code executable}. Callers keep it, like an instantiator. */
  Invoker createInvoker(Executable executable);
}
