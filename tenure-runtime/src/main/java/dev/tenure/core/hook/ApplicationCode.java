package dev.tenure.core.hook;

import dev.tenure.core.schema.Schema;
import java.util.List;
import java.util.Set;

/**
 * The validated, rewritten and initialized classes of one application. It holds no state of any
 * run, so any number of nodes and threads may share it.
 */
public interface ApplicationCode {
  ClassLoader getClassLoader();

  Schema getSchema();

  /** Returns every class of the application, sorted by name. */
  List<Class<?>> getClasses();

  /** Returns what a new version must not have although a stored one may, as messages. */
  List<String> listDeploymentProblems();

  /** Returns the ids of the regional rules that the static initializers used. */
  Set<String> getInitializerRuleIds();
}
