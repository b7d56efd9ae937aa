package dev.tenure;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Lets a client start an event at a method or constructor only if its token has one of the roles.
 * The admin token has every role. Calls between contexts, follow-ups and timers are not checked.
 *
 * <p>On a class, it applies to the constructors and methods that have none of their own, inherited
 * methods too. A method and its overrides must all have the same roles, or none.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.METHOD, ElementType.CONSTRUCTOR})
public @interface RolesAllowed {
  /** Returns the roles. Without any, only the admin token is allowed. */
  String[] value();
}
