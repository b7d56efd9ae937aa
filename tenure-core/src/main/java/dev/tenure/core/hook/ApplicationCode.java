package dev.tenure.core.hook;

import dev.tenure.core.schema.Schema;
import java.util.List;
import java.util.function.Function;

/**
 * The validated, rewritten and initialized classes of one application. It holds no state of any
 * run, so any number of nodes and threads may share it.
 */
public interface ApplicationCode {
  ClassLoader getClassLoader();

  Schema getSchema();

  /** Returns every class of the application, sorted by name. */
  List<Class<?>> getClasses();

  /**
   * Returns a function that makes an object of the concrete {@code contextClass} for a state,
   * without running application code. Callers keep the function, which is slow to create and fast
   * to call.
   */
  Function<ContextState, ContextObject> createInstantiator(Class<?> contextClass);
}
