package dev.tenure.core.schema;

import dev.tenure.core.refusal.RequiredRoles;
import java.lang.reflect.Executable;
import org.jspecify.annotations.Nullable;

/**
 * Which clients may start an event at a method or constructor of one context class.
 *
 * @param isInternal whether none may
 */
public record AccessRule(boolean isInternal, RequiredRoles roles) {
  public static final AccessRule OPEN = new AccessRule(false, RequiredRoles.NONE);

  /** Finds the rules of an application. */
  @FunctionalInterface
  public interface Source {
    /**
     * Returns the rule of the code that runs if {@code member} is called on a {@code contextClass}.
     * For a null {@code member}, returns that of the class itself.
     */
    AccessRule getRule(Class<?> contextClass, @Nullable Executable member);
  }
}
