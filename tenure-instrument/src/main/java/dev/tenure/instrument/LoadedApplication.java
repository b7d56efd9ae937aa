package dev.tenure.instrument;

import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.hook.RunAbortedError;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.SchemaException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Defines and initializes rewritten classes, and applies the rules that need loaded classes. */
final class LoadedApplication implements ApplicationCode {
  private static final long INITIALIZER_STEP_BUDGET = 100_000_000;

  private final ApplicationClassLoader classLoader;
  private final List<Class<?>> classes;
  private final Schema schema;
  private final List<String> accessProblems;
  private final Set<String> initializerRuleIds = new TreeSet<>();

  LoadedApplication(
      NavigableMap<String, byte[]> classFiles,
      List<String> initializationOrder,
      Reachability reachability,
      AccessAnalysis access) {
    accessProblems = access.listProblems();
    classLoader = new ApplicationClassLoader(classFiles);
    classes =
        initializationOrder.stream()
            .<Class<?>>map(name -> initializeClass(name, classLoader))
            .filter(type -> !type.isSynthetic())
            .sorted(Comparator.comparing(Class::getName))
            .toList();
    StaticStateValidator validator = new StaticStateValidator(classLoader, reachability);
    List<String> violations = new ArrayList<>(validator.findViolations(classes));
    classLoader.setFrozenObjects(validator.getFrozenObjects());
    try {
      schema = Schema.of(classes, access);
    } catch (SchemaException e) {
      violations.addAll(e.getProblems());
      throw new InvalidApplicationException(violations);
    }
    InvalidApplicationException.throwIfAny(violations);
  }

  @Override
  public ClassLoader getClassLoader() {
    return classLoader;
  }

  @Override
  public Schema getSchema() {
    return schema;
  }

  @Override
  public List<Class<?>> getClasses() {
    return classes;
  }

  @Override
  public List<String> listDeploymentProblems() {
    return Stream.concat(accessProblems.stream(), HiddenStateCheck.listProblems(schema).stream())
        .toList();
  }

  @Override
  public Set<String> getInitializerRuleIds() {
    return Collections.unmodifiableSet(initializerRuleIds);
  }

  private Class<?> initializeClass(String name, ClassLoader classLoader) {
    RunScope scope = RunScope.openInitializer(INITIALIZER_STEP_BUDGET, initializerRuleIds::add);
    try (scope) {
      Class<?> type = Class.forName(name, true, classLoader);
      // Resolving the signatures reports a missing class now, and not during an event.
      var _ = type.getDeclaredFields();
      var _ = type.getDeclaredMethods();
      var _ = type.getDeclaredConstructors();
      return type;
    } catch (RunAbortedError e) {
      throw new InvalidApplicationException(
          "the static initializer of "
              + name
              + " exceeded its stack, its memory or "
              + INITIALIZER_STEP_BUDGET
              + " steps; compute less at load",
          e);
    } catch (ExceptionInInitializerError e) {
      throw new InvalidApplicationException(
          "the static initializer of " + name + " threw " + e.getCause(), e);
    } catch (ClassNotFoundException | Error e) {
      throw new InvalidApplicationException(name + " cannot be loaded: " + e, e);
    }
  }
}
