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
 */
public interface ContextState {
  /** Returns the value of a field that is not a counter. A primitive is boxed and never null. */
  @Nullable Object readField(int fieldIndex);

  /**
   * Assigns a field that is not a counter. Constructors assign final fields and the id this way.
   */
  void writeField(int fieldIndex, @Nullable Object value);

  /**
   * Returns the run's one counter for a non-final {@code int} or {@code long} field. Every read and
   * write of such a field goes through it, in constructors too.
   */
  Counter getCounter(int fieldIndex);

  /**
   * Called before the body of each instance method, but not of constructors or lambdas.
   *
   * @param methodName a constant such as {@code "Course.enroll"}
   */
  void enterMethod(String methodName);

  /** Called when a method whose {@link #enterMethod} returned ends, normally or by an exception. */
  void exitMethod();

  /** Called when the outermost constructor has returned; never if it threw. */
  void finishConstruction();
}
