package dev.tenure.core.hook;

/** The runtime's side of one run, apart from what concerns an existing {@link ContextState}. */
public interface RunHandler {
  /**
   * Returns the state of a context that application code is constructing. No field is assigned yet,
   * and field initializers run before the constructor assigns the id.
   */
  ContextState beginConstruction(ContextObject object);

  /** Returns whether the run has to abort. A long run polls this. */
  default boolean isAbandoned() {
    return false;
  }

  /**
   * Returns whether this is the run of a static initializer. It cannot be repeated, and a stored
   * application has to load in every release, so the limits on library calls do not apply to it.
   */
  default boolean isInitializer() {
    return false;
  }

  /** Rejects the event if the distinct operands of a {@code ==} may be copies of one object. */
  default void checkIdentityComparison(Object first, Object second) {}

  /** Returns whether an exception of {@code type} may record its stack frames now. */
  default boolean tryAcquireTrace(Class<?> type) {
    return false;
  }

  default RegionalRulesListener getRulesListener() {
    return RegionalRulesListener.NONE;
  }
}
