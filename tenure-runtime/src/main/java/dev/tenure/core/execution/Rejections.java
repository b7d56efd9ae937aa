package dev.tenure.core.execution;

import dev.tenure.ContextNotFoundException;
import dev.tenure.DuplicateContextException;
import dev.tenure.core.environment.TokenBucket;
import dev.tenure.core.run.RunReport;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.value.StackTraces;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Decides which of an application's exceptions get stack frames, and which are bugs. Thread-safe.
 *
 * <p>Recording and encoding frames takes several times as long as the rest of a run, and rejections
 * can be most of a workload. So each pair of an exception class and an event's method has a budget,
 * which a rare exception never exhausts.
 */
final class Rejections {
  private static final int BURST_TRACE_COUNT = 100;
  private static final long TRACE_INTERVAL_US = 100_000;

  /** Methods whose ids are equal modulo this share their budgets. */
  private static final int BUDGETS_PER_CLASS = 64;

  private final ClassLoader applicationLoader;
  private final Map<Class<?>, TokenBucket[]> budgetsByClass = new ConcurrentHashMap<>();

  Rejections(ClassLoader applicationLoader) {
    this.applicationLoader = applicationLoader;
  }

  /** Returns whether an exception of {@code type} in an event of {@code methodId} gets frames. */
  boolean tryAcquireTrace(Class<?> type, int methodId, long timeUs) {
    TokenBucket[] budgets = budgetsByClass.get(type);
    if (budgets == null) {
      budgets = budgetsByClass.computeIfAbsent(type, _ -> createBudgets());
    }
    return budgets[Math.floorMod(methodId, BUDGETS_PER_CLASS)].tryAcquireToken(timeUs);
  }

  /** Such a class asks for its budget when it is constructed; the JDK's always record frames. */
  boolean hasApplicationClass(Throwable exception) {
    return applicationLoader.equals(exception.getClass().getClassLoader());
  }

  /**
   * Returns whether {@code exception} is an expected way for {@code method} to reject an event.
   *
   * @param hasFrames whether its frames may be read
   */
  boolean isDeclared(Throwable exception, boolean hasFrames, MethodModel method) {
    if (hasApplicationClass(exception)
        || exception instanceof ContextNotFoundException
        || exception instanceof DuplicateContextException) {
      return true;
    }
    // Applications reject with these two by design. One that is too frequent for frames is taken
    // for
    // such a rejection.
    Class<?> exceptionClass = exception.getClass();
    if ((exceptionClass == IllegalStateException.class
            || exceptionClass == IllegalArgumentException.class)
        && (!hasFrames || StackTraces.isCreatedByApplication(exception))) {
      return true;
    }
    for (Class<?> type : method.getExecutable().getExceptionTypes()) {
      // A clause such as "throws Exception" names nothing in particular.
      if (type.isInstance(exception) && !type.isAssignableFrom(RuntimeException.class)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Describes an exception by its {@code encoding} for a client, or by the {@code stackTrace} of a
   * follow-up, which is otherwise empty.
   */
  static RunReport.UndeclaredException describeUndeclared(
      Throwable exception, boolean hasFrames, byte[] encoding, String stackTrace) {
    Supplier<String> text =
        () -> stackTrace.isEmpty() ? StackTraces.formatEncodedChain(encoding) : stackTrace;
    return new RunReport.UndeclaredException(
        exception.getClass().getName(), hasFrames ? text : null);
  }

  private static TokenBucket[] createBudgets() {
    return Stream.generate(() -> new TokenBucket(BURST_TRACE_COUNT, TRACE_INTERVAL_US))
        .limit(BUDGETS_PER_CLASS)
        .toArray(TokenBucket[]::new);
  }
}
