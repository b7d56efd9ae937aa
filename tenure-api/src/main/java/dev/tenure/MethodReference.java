package dev.tenure;

import java.io.Serializable;

/**
 * A reference to a public method or constructor of a context class, such as {@code Course::enroll}
 * or {@code Course::new}. It names the method and lets the compiler check the arguments. Tenure
 * never invokes it, so a lambda expression is refused.
 *
 * <p>If the compiler reports that a call is ambiguous, the method is overloaded or its class is
 * generic. Cast it, as in {@code (MethodReference.Procedure1<Course, String>) Course::drop}, or
 * give the class its type arguments.
 */
public interface MethodReference extends Serializable {
  /** A method with a result and no parameters. */
  @FunctionalInterface
  interface Function0<T, R> extends MethodReference {
    R invoke(T target) throws Exception;
  }

  /** A method with no parameters whose result, if any, is discarded. */
  @FunctionalInterface
  interface Procedure0<T> extends MethodReference {
    void invoke(T target) throws Exception;
  }

  /** A constructor with no parameters. */
  @FunctionalInterface
  interface Constructor0<T> extends MethodReference {
    T invoke() throws Exception;
  }

  /** A method with a result and one parameter. */
  @FunctionalInterface
  interface Function1<T, A, R> extends MethodReference {
    R invoke(T target, A first) throws Exception;
  }

  /** A method with one parameter whose result, if any, is discarded. */
  @FunctionalInterface
  interface Procedure1<T, A> extends MethodReference {
    void invoke(T target, A first) throws Exception;
  }

  /** A constructor with one parameter. */
  @FunctionalInterface
  interface Constructor1<T, A> extends MethodReference {
    T invoke(A first) throws Exception;
  }

  /** A method with a result and two parameters. */
  @FunctionalInterface
  interface Function2<T, A, B, R> extends MethodReference {
    R invoke(T target, A first, B second) throws Exception;
  }

  /** A method with two parameters whose result, if any, is discarded. */
  @FunctionalInterface
  interface Procedure2<T, A, B> extends MethodReference {
    void invoke(T target, A first, B second) throws Exception;
  }

  /** A constructor with two parameters. */
  @FunctionalInterface
  interface Constructor2<T, A, B> extends MethodReference {
    T invoke(A first, B second) throws Exception;
  }

  /** A method with a result and three parameters. */
  @FunctionalInterface
  interface Function3<T, A, B, C, R> extends MethodReference {
    R invoke(T target, A first, B second, C third) throws Exception;
  }

  /** A method with three parameters whose result, if any, is discarded. */
  @FunctionalInterface
  interface Procedure3<T, A, B, C> extends MethodReference {
    void invoke(T target, A first, B second, C third) throws Exception;
  }

  /** A constructor with three parameters. */
  @FunctionalInterface
  interface Constructor3<T, A, B, C> extends MethodReference {
    T invoke(A first, B second, C third) throws Exception;
  }

  /** A method with a result and four parameters. */
  @FunctionalInterface
  interface Function4<T, A, B, C, D, R> extends MethodReference {
    R invoke(T target, A first, B second, C third, D fourth) throws Exception;
  }

  /** A method with four parameters whose result, if any, is discarded. */
  @FunctionalInterface
  interface Procedure4<T, A, B, C, D> extends MethodReference {
    void invoke(T target, A first, B second, C third, D fourth) throws Exception;
  }

  /** A constructor with four parameters. */
  @FunctionalInterface
  interface Constructor4<T, A, B, C, D> extends MethodReference {
    T invoke(A first, B second, C third, D fourth) throws Exception;
  }

  /** A method with a result and five parameters. */
  @FunctionalInterface
  interface Function5<T, A, B, C, D, E, R> extends MethodReference {
    R invoke(T target, A first, B second, C third, D fourth, E fifth) throws Exception;
  }

  /** A method with five parameters whose result, if any, is discarded. */
  @FunctionalInterface
  interface Procedure5<T, A, B, C, D, E> extends MethodReference {
    void invoke(T target, A first, B second, C third, D fourth, E fifth) throws Exception;
  }

  /** A constructor with five parameters. */
  @FunctionalInterface
  interface Constructor5<T, A, B, C, D, E> extends MethodReference {
    T invoke(A first, B second, C third, D fourth, E fifth) throws Exception;
  }
}
