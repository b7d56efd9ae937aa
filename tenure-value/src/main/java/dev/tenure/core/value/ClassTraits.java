package dev.tenure.core.value;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** What only the bytecode says about a value class. Rewriting adds it, so a client has none. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface ClassTraits {
  /** Whether an instance can be an operand of {@code ==} or of {@code Object.equals}. */
  boolean isComparedByIdentity();

  /**
   * Whether this class belongs to a library whose {@code ==} is not analyzed. Such code can still
   * compare an instance with a constant of the class, such as its singleton.
   */
  boolean hasUntracedIdentity() default false;

  /** The library types of the operands of {@code ==}, anywhere in the application. */
  Class<?>[] comparedLibraryClasses() default {};

  /** False for a class of a library that no stored or sent type names. No supertype admits it. */
  boolean isSelectable() default true;

  /** Whether the source code declares {@code equals}. */
  boolean hasExplicitEquals();

  /** Whether this is a record whose source code does not declare {@code hashCode}. */
  boolean hasImplicitHashCode();

  /** The record components to which the constructor may assign other values than its arguments. */
  String[] computedComponents();

  /** Whether a constructor of a record may modify an argument in place. */
  boolean mayModifyArguments();
}
