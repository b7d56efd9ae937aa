package dev.tenure.core.hook;

import dev.tenure.core.escrow.Counter;
import org.jspecify.annotations.Nullable;

/**
 * One context as one run sees it. A rewritten context object keeps nothing in its own fields: every
 * field access, from any class, arrives here.
 *
 * <p>A {@code fieldIndex} is a {@link dev.tenure.core.schema.FieldModel#getIndex}. Unless the
 * context class overrides them, its {@code hashCode} and {@code toString} are those of its state,
 * which must therefore be the same in every run.
 *
 * <p>It is a class with one subclass, so that the compiler inlines its calls without a type
 * profile.
 */
public abstract class ContextState {
  private final RunScope scope;

  protected ContextState(RunScope scope) {
    this.scope = scope;
  }

  /** Returns {@link RunScope#getCurrent}, without a look-up by thread. */
  public final RunScope getScope() {
    return scope;
  }

  /** Returns the value of a field that is not a counter. A primitive is boxed and never null. */
  public abstract @Nullable Object readField(int fieldIndex);

  /**
   * Assigns a field that is not a counter. Constructors assign final fields and the id this way.
   */
  public abstract void writeField(int fieldIndex, @Nullable Object value);

  /**
   * Returns the run's one counter for a non-final {@code int} or {@code long} field. Every read and
   * write of such a field goes through it, in constructors too.
   */
  public abstract Counter getCounter(int fieldIndex);

  /**
   * Called before the body of each instance method that is not private, a constructor or a lambda.
   *
   * @param methodName a constant such as {@code "Course.enroll"}
   */
  public final void enterMethod(String methodName) {
    scope.getCallChain().enterMethod(methodName);
  }

  /** Called when a method whose {@link #enterMethod} returned ends, normally or by an exception. */
  public final void exitMethod() {
    scope.getCallChain().exitMethod();
  }

  /** Called for each constructor of the context that an exception leaves. */
  public abstract void failConstruction();
}
